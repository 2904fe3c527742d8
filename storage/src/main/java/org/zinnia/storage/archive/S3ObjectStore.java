package org.zinnia.storage.archive;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * An {@link ObjectStore} over the S3 API. An error has the status and the error code, but no other
 * text of the server, which may quote the request's credentials.
 */
public final class S3ObjectStore implements ObjectStore {
  /** The timeout of a call, with its retries, is this plus the time of its bytes at 1 MB/s. */
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(2);

  private static final int MINIMUM_BYTES_PER_MILLI = 1000;

  private static final Set<String> MISSING_OBJECT_CODES = Set.of("NoSuchKey", "NoSuchVersion");

  /** The library opens the content for its signature and for each attempt, and closes none. */
  private static final class UploadStreams implements ContentStreamProvider, Closeable {
    private final Content content;
    private InputStream stream = InputStream.nullInputStream();

    UploadStreams(Content content) {
      this.content = content;
    }

    @Override
    public InputStream newStream() {
      try {
        stream.close();
        stream = content.openStream();
        return stream;
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }

  private final S3Bucket bucket;

  /** Created on first use, because that takes about half a second. */
  private @Nullable S3Client client;

  public S3ObjectStore(S3Bucket bucket) {
    this.bucket = bucket;
  }

  /** A bucket with a default retention period refuses an upload without {@code Content-MD5}. */
  @Override
  public void putObject(String name, Content content) throws IOException {
    AwsRequestOverrideConfiguration options = createCallOptions(content.getLength());
    try (UploadStreams streams = new UploadStreams(content)) {
      getClient()
          .putObject(
              PutObjectRequest.builder()
                  .bucket(bucket.name())
                  .key(bucket.prefix() + name)
                  .contentMD5(computeMd5(content))
                  .overrideConfiguration(options)
                  .build(),
              RequestBody.fromContentProvider(
                  streams, content.getLength(), "application/octet-stream"));
    } catch (RuntimeException exception) {
      throw convertFailure("write", name, exception);
    }
  }

  @Override
  public String readRange(String name, String version, long offset, byte[] bytes)
      throws IOException {
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(bucket.name())
            .key(bucket.prefix() + name)
            .versionId(version.equals(NEWEST_VERSION) ? null : version)
            .range("bytes=" + offset + "-" + (offset + bytes.length - 1))
            .overrideConfiguration(createCallOptions(bytes.length))
            .build();
    Optional<String> readVersion;
    try {
      readVersion =
          getClient()
              .getObject(
                  request,
                  (response, body) -> {
                    if (body.readNBytes(bytes, 0, bytes.length) < bytes.length
                        || body.read() >= 0) {
                      // Closing would read the rest.
                      body.abort();
                      return Optional.empty();
                    }
                    return Optional.of(
                        Objects.requireNonNullElse(response.versionId(), NEWEST_VERSION));
                  });
    } catch (RuntimeException exception) {
      throw convertFailure("read", name, exception);
    }
    return readVersion.orElseThrow(
        () ->
            new MissingObjectException(
                "%s%s did not return %d bytes from offset %d"
                    .formatted(bucket, name, bytes.length, offset)));
  }

  @Override
  public String toString() {
    return bucket.toString();
  }

  private synchronized S3Client getClient() {
    if (client == null) {
      client = S3Clients.createClient(bucket);
    }
    return client;
  }

  /** Reads the file for each call, so that credentials can be replaced without a restart. */
  private AwsRequestOverrideConfiguration createCallOptions(int byteCount) throws IOException {
    return AwsRequestOverrideConfiguration.builder()
        .credentialsProvider(
            StaticCredentialsProvider.create(
                CredentialsFile.readCredentials(bucket.credentialsFile())))
        .apiCallTimeout(BASE_TIMEOUT.plusMillis(byteCount / MINIMUM_BYTES_PER_MILLI))
        .build();
  }

  private IOException convertFailure(String action, String name, RuntimeException failure) {
    String prefix = "cannot " + action + " " + bucket + name + ": ";
    if (!(failure instanceof AwsServiceException refusal)) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      return new IOException(
          prefix
              + (failure instanceof ApiCallTimeoutException
                  ? "no complete answer in time"
                  : cause.getClass().getSimpleName()));
    }
    String code = refusal.awsErrorDetails() == null ? null : refusal.awsErrorDetails().errorCode();
    boolean isErrorCode = code != null && code.matches("([A-Z][a-z]{1,15}){1,8}(Id|MD5)?");
    String message =
        prefix + "HTTP status " + refusal.statusCode() + (isErrorCode ? " " + code : "");
    return switch (refusal.statusCode()) {
      // S3 denies a missing key unless the caller may list the bucket. Other codes name a fault of
      // the credentials, the clock or the storage class.
      case 403 ->
          !isErrorCode || "AccessDenied".equals(code)
              ? new AmbiguousRefusalException(message)
              : new IOException(message);
      case 404 ->
          isErrorCode && MISSING_OBJECT_CODES.contains(code)
              ? new MissingObjectException(message)
              : new AmbiguousRefusalException(message);
      // A deletion as the requested version, or a range beyond the end.
      case 405, 416 -> new MissingObjectException(message);
      default -> new IOException(message);
    };
  }

  private static String computeMd5(Content content) throws IOException {
    try (InputStream input = content.openStream()) {
      MessageDigest hasher = MessageDigest.getInstance("MD5");
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), hasher));
      return Base64.getEncoder().encodeToString(hasher.digest());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Java runtime has no MD5", exception);
    }
  }
}
