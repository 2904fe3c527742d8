package org.zinnia.testbed.store;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.archive.S3Bucket;
import org.zinnia.storage.archive.S3Clients;
import org.zinnia.storage.archive.S3ObjectStore;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketAlreadyExistsException;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;
import software.amazon.awssdk.services.s3.model.DefaultRetention;
import software.amazon.awssdk.services.s3.model.ObjectLockConfiguration;
import software.amazon.awssdk.services.s3.model.ObjectLockEnabled;
import software.amazon.awssdk.services.s3.model.ObjectLockRetentionMode;

/**
 * One machine's processes of a SeaweedFS store with a write-once bucket. Each machine has a volume
 * server, and an S3 gateway that prefers it. The first also has the master and the metadata. The
 * credentials are public, so they protect nothing.
 */
public final class TestObjectStore implements Closeable {
  public static final String PROGRAM = "weed";
  public static final String ACCESS_KEY_ID = "zinnia-test-key";
  public static final String SECRET_ACCESS_KEY = "zinnia-test-secret";
  public static final AwsRequestOverrideConfiguration CALL_OPTIONS =
      AwsRequestOverrideConfiguration.builder()
          .credentialsProvider(
              StaticCredentialsProvider.create(
                  AwsBasicCredentials.create(ACCESS_KEY_ID, SECRET_ACCESS_KEY)))
          .apiCallTimeout(Duration.ofSeconds(60))
          .build();

  private static final String LOOPBACK = "127.0.0.1";
  private static final String BUCKET_NAME = "zinnia";
  private static final int VOLUME_MEBIBYTES = 256;
  private static final int MAXIMUM_VOLUME_COUNT = 1000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
      """
          .formatted(ACCESS_KEY_ID, SECRET_ACCESS_KEY);

  /** Each has the ports from the base plus twice its ordinal: one for HTTP, and one for gRPC. */
  private enum Service {
    GATEWAY,
    VOLUME,
    MASTER,
    FILER
  }

  private final List<Path> directories;
  private final String host;
  private final String firstHost;
  private final String bindAddress;
  private final int basePort;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  /**
   * @param directories for the objects, each on another disk
   * @param hosts all machines of the store; empty for one that only this machine can reach
   */
  public TestObjectStore(
      List<Path> directories, List<String> hosts, @Nullable String host, int basePort) {
    InvalidDataException.require(
        host == null ? hosts.isEmpty() : hosts.contains(host), "--host must be one of %s", hosts);
    this.directories = directories.stream().map(Path::toAbsolutePath).toList();
    this.host = Objects.requireNonNullElse(host, LOOPBACK);
    this.basePort = basePort;
    firstHost = hosts.isEmpty() ? LOOPBACK : hosts.getFirst();
    bindAddress = hosts.isEmpty() ? LOOPBACK : "0.0.0.0";
  }

  public static void writeCredentials(Path file) throws IOException {
    Files.writeString(
        file,
        "aws_access_key_id = %s\naws_secret_access_key = %s\n"
            .formatted(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
  }

  public String getUrl() {
    return "http://" + host + ":" + basePort + "/" + BUCKET_NAME;
  }

  public S3Bucket getBucket() {
    return S3Bucket.parseUrl(getUrl(), "us-east-1", directories.getFirst().resolve("credentials"));
  }

  /** Returns once this machine's gateway has stored an object. */
  public void startProcesses() throws IOException, InterruptedException {
    for (Path directory : directories) {
      Files.createDirectories(directory);
    }
    Path directory = directories.getFirst();
    boolean isFirstStart = Files.notExists(getBucket().credentialsFile());
    writeCredentials(getBucket().credentialsFile());
    Files.writeString(directory.resolve("identities.json"), IDENTITIES);
    // A server with volumes would send each call for their port to itself, whatever the host.
    if (host.equals(firstHost)) {
      startProcess(
          "server",
          List.of("-dir=" + directory, "-ip=" + host, "-volume=false"),
          createPortOptions("master.", Service.MASTER),
          createPortOptions("filer.", Service.FILER),
          List.of("-master.volumeSizeLimitMB=" + VOLUME_MEBIBYTES, "-master.telemetry=false"),
          List.of("-master.peers=none", "-filer", "-filer.localSocket=filer.socket"));
    }
    startProcess(
        "volume",
        List.of(
            "-dir=" + String.join(",", directories.stream().map(Path::toString).toList()),
            "-dataCenter=" + host,
            "-ip=" + host),
        createPortOptions("", Service.VOLUME),
        List.of("-max=0", "-master=" + formatAddress(Service.MASTER)));
    startProcess(
        "s3",
        createPortOptions("", Service.GATEWAY),
        List.of("-filer=" + formatAddress(Service.FILER), "-dataCenter=" + host),
        List.of("-config=identities.json", "-localSocket=s3.socket", "-port.iceberg=0"));
    waitUntilWritable();
    if (isFirstStart && !bindAddress.equals(LOOPBACK)) {
      createVolumes();
    }
  }

  /** Returns when a process has ended. */
  public void waitForExit() {
    CompletableFuture.anyOf(
            processes.stream().map(Process::onExit).toArray(CompletableFuture[]::new))
        .join();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @SafeVarargs
  private void startProcess(String name, List<String>... optionGroups) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(PROGRAM, "-logtostderr", name, "-ip.bind=" + bindAddress));
    for (List<String> options : optionGroups) {
      command.addAll(options);
    }
    try {
      processes.add(
          new ProcessBuilder(command)
              .directory(directories.getFirst().toFile())
              .redirectErrorStream(true)
              .redirectOutput(directories.getFirst().resolve(name + ".log").toFile())
              .start());
    } catch (IOException exception) {
      throw new IOException(
          "cannot run " + PROGRAM + "; install conda-forge's package seaweedfs", exception);
    }
  }

  private void waitUntilWritable() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    ObjectStore objects = new S3ObjectStore(getBucket());
    try (S3Client client = S3Clients.createClient(getBucket())) {
      while (true) {
        try {
          if (host.equals(firstHost)) {
            createBucket(client);
          }
          // An upload would create the bucket without retention.
          client.getObjectLockConfiguration(
              request -> request.bucket(BUCKET_NAME).overrideConfiguration(CALL_OPTIONS));
          objects.putObject("started-" + host, ObjectStore.Content.wrapBytes(new byte[4096]));
          return;
        } catch (SdkException | IOException exception) {
          if (System.nanoTime() > deadlineNanos || !processes.stream().allMatch(Process::isAlive)) {
            throw new IOException(
                "the store did not start; see the logs in " + directories.getFirst(), exception);
          }
          Thread.sleep(200);
        }
      }
    }
  }

  /** A gateway prefers only existing volumes. Without them, one machine would get all writes. */
  private void createVolumes() throws IOException {
    long freeBytes = 0;
    for (Path directory : directories) {
      freeBytes += Files.getFileStore(directory).getUsableSpace();
    }
    long count = Math.clamp(freeBytes * 3 / 4 / (VOLUME_MEBIBYTES << 20), 1, MAXIMUM_VOLUME_COUNT);
    URI.create(
            "http://%s:%d/vol/grow?collection=%s&dataCenter=%s&count=%d"
                .formatted(firstHost, getPort(Service.MASTER), BUCKET_NAME, host, count))
        .toURL()
        .openStream()
        .close();
  }

  private static void createBucket(S3Client client) {
    try {
      client.createBucket(
          request ->
              request
                  .bucket(BUCKET_NAME)
                  .objectLockEnabledForBucket(true)
                  .overrideConfiguration(CALL_OPTIONS));
    } catch (BucketAlreadyOwnedByYouException | BucketAlreadyExistsException expected) {
      // An earlier attempt has created it.
    }
    DefaultRetention retention =
        DefaultRetention.builder().mode(ObjectLockRetentionMode.COMPLIANCE).days(1).build();
    ObjectLockConfiguration configuration =
        ObjectLockConfiguration.builder()
            .objectLockEnabled(ObjectLockEnabled.ENABLED)
            .rule(rule -> rule.defaultRetention(retention))
            .build();
    client.putObjectLockConfiguration(
        request ->
            request
                .bucket(BUCKET_NAME)
                .objectLockConfiguration(configuration)
                .overrideConfiguration(CALL_OPTIONS));
  }

  private List<String> createPortOptions(String prefix, Service service) {
    int port = getPort(service);
    return List.of("-" + prefix + "port=" + port, "-" + prefix + "port.grpc=" + (port + 1));
  }

  private String formatAddress(Service service) {
    return firstHost + ":" + getPort(service) + "." + (getPort(service) + 1);
  }

  private int getPort(Service service) {
    return basePort + 2 * service.ordinal();
  }
}
