package org.zinnia.storage.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Creates S3 clients that use nothing but their bucket's settings. */
public final class S3Clients {
  private static final int MAXIMUM_DOCUMENT_BYTES = 64 << 10;

  /** The library would parse a document of any length in memory. */
  private static final class DocumentLimit implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
        Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
      boolean isObject =
          context.httpResponse().isSuccessful()
              && context.httpRequest().method() == SdkHttpMethod.GET;
      return isObject
          ? context.responseBody()
          : context.responseBody().map(S3Clients::readDocument);
    }
  }

  private S3Clients() {}

  /**
   * Sets every value for which the library would search the environment, the user's profiles or an
   * instance's metadata service. Each request must carry its credentials. Redirects are not
   * followed.
   */
  public static S3Client createClient(S3Bucket bucket) {
    return S3Client.builder()
        .endpointOverride(bucket.endpoint())
        .region(Region.of(bucket.region()))
        .credentialsProvider(AnonymousCredentialsProvider.create())
        .defaultsMode(DefaultsMode.LEGACY)
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .crossRegionAccessEnabled(false)
        .disableS3ExpressSessionAuth(true)
        .serviceConfiguration(s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
        // Several compatible stores mishandle the trailing checksums that are the default.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .overrideConfiguration(
            options ->
                options
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(RetryMode.STANDARD)
                    .addExecutionInterceptor(new DocumentLimit()))
        .httpClientBuilder(
            Apache5HttpClient.builder()
                .proxyConfiguration(
                    ProxyConfiguration.builder()
                        .useSystemPropertyValues(false)
                        .useEnvironmentVariableValues(false)
                        .build()))
        .build();
  }

  private static InputStream readDocument(InputStream body) {
    try (body) {
      byte[] document = body.readNBytes(MAXIMUM_DOCUMENT_BYTES);
      if (document.length == MAXIMUM_DOCUMENT_BYTES && body instanceof Abortable connection) {
        connection.abort();
      }
      return new ByteArrayInputStream(document);
    } catch (IOException _) {
      return InputStream.nullInputStream();
    }
  }
}
