package org.zinnia.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.zinnia.testbed.TestbedRuns.runCommand;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.storage.LogPart;
import org.zinnia.storage.archive.S3Bucket;
import org.zinnia.storage.archive.S3Clients;
import org.zinnia.storage.archive.S3ObjectStore;
import org.zinnia.testbed.TestbedCommand;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Order;
import org.zinnia.testbed.scenario.WanProfile;
import org.zinnia.testbed.store.TestObjectStore;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Runs a cluster whose history is in a real object store. */
@Timeout(600)
class ArchivedHistoryTest {
  /** Two parts, with one block in each segment. */
  private static final int SEGMENT_COUNT = LogPart.SEGMENT_COUNT + 2;

  private static final ClusterShape SHAPE = new ClusterShape(4, 8, 100, 2000, 25_352_800);

  @TempDir Path directory;
  private ClusterDirectory cluster;
  private TestObjectStore objectStore;

  @BeforeEach
  void startObjectStore() throws Exception {
    boolean isInstalled =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(path -> Files.isExecutable(Path.of(path, TestObjectStore.PROGRAM)));
    assumeTrue(isInstalled || "true".equals(System.getenv("CI")), "needs SeaweedFS");
    cluster = new ClusterDirectory(directory.resolve("cluster"));
    objectStore =
        new TestObjectStore(
            List.of(directory.resolve("store")),
            List.of(),
            null,
            ClusterSpecification.reserveBasePort(3));
    objectStore.startProcesses();
  }

  @AfterEach
  void stopObjectStore() {
    if (objectStore != null) {
      objectStore.close();
    }
  }

  @Test
  void servesTheHistoryFromAWriteOnceBucketAndCommitsWithoutIt() throws Exception {
    createCluster();
    deleteEveryObject();
    String config = "--config=" + cluster.getConfigFile(0);
    String dir = "--dir=" + cluster.directory();
    long entryCount = SHAPE.getHistoryOrderCount() * SHAPE.gatewayCount();

    var verdict = runCommand(new ZinniaCommand(), 0, "log", "verify", config);
    assertThat(verdict.get("entry_count").asLong()).isEqualTo(entryCount);
    runCommand(new ZinniaCommand(), 0, "backup", "create", directory + "/backup", config);
    try {
      runCommand(new TestbedCommand(), 0, "cluster", "start", dir);
      readOldestTransfer();
      assertThat(runCommand(new TestbedCommand(), 0, "repeat", dir).get("height").asLong()).isOne();
      runCommand(new TestbedCommand(), 0, "cluster", "stop", dir, "--replica=0");
      objectStore.close();
      runCommand(new TestbedCommand(), 0, "cluster", "start", dir);
      var load = runCommand(new TestbedCommand(), 0, "load", dir, "--rate=100", "--duration=1");
      assertThat(load.get("saved_count").asLong()).isPositive();
    } finally {
      runCommand(new TestbedCommand(), 0, "cluster", "stop", dir);
    }
    assertThat(runCommand(new ZinniaCommand(), 3, "log", "verify", config).get("error").asString())
        .contains("archive");
  }

  /** Reads the oldest events of a bank's feed, and the receipt of the first. */
  private void readOldestTransfer() throws Exception {
    var credentials =
        new Credentials(SHAPE.toGatewayId(0), new TestKeys(1).deriveKey(TestKeys.Role.GATEWAY, 0));
    try (var runtime = new ClientRuntime(cluster.readGenesis())) {
      var queries = new QueryClient(runtime, credentials);
      try (var feed = queries.watchEvents(Wire.EventCursor.getDefaultInstance(), true)) {
        List<Receipt> events = List.of();
        while (events.isEmpty()) {
          events = callUntilAvailable(feed::readBatch).transfers();
        }
        assertThat(events.getFirst().blockProof().header().height()).isOne();
      }
      var reading = callUntilAvailable(() -> queries.findPayment(new Order(0, 0).computeId()));
      assertThat(reading.receipt().blockProof().header().height()).isOne();
    }
  }

  /** On a loaded machine, a node's read of the store can time out. */
  private static <T> T callUntilAvailable(Callable<T> call) throws Exception {
    while (true) {
      try {
        return call.call();
      } catch (UnavailableException _) {
        Thread.sleep(100);
      }
    }
  }

  private void createCluster() throws IOException {
    var specification =
        new ClusterSpecification(
            ClusterSpecification.FORMAT_VERSION,
            SHAPE,
            WanProfile.load("none", directory),
            List.of(),
            ClusterSpecification.reserveBasePort(SHAPE.replicaCount()),
            1);
    S3Bucket bucket = objectStore.getBucket();
    new ClusterInitializer(specification)
        .createFiles(
            cluster,
            Map.of(
                "archive_url",
                objectStore.getUrl(),
                "archive_credentials_file",
                bucket.credentialsFile().toString()));
    var parts =
        new HistoryParts(
            new HistoryBlocks(cluster, SHAPE.getHistoryHeight()),
            new S3ObjectStore(bucket),
            directory,
            1,
            SEGMENT_COUNT);
    assertThat(parts.generateParts(0, 1, _ -> {})).isEqualTo(2);
    HistoryGenerator.installHistory(
        cluster, SHAPE.getAllBanks(), parts.getBlocks(), parts, _ -> {});
  }

  /** Retention lets a deletion hide an object, but not remove its version. */
  private void deleteEveryObject() {
    String bucketName = objectStore.getBucket().name();
    try (var client = S3Clients.createClient(objectStore.getBucket())) {
      var versions =
          client
              .listObjectVersions(
                  request ->
                      request
                          .bucket(bucketName)
                          .prefix("0")
                          .overrideConfiguration(TestObjectStore.CALL_OPTIONS))
              .versions();
      assertThat(versions).hasSize(SEGMENT_COUNT);
      var deletion =
          DeleteObjectRequest.builder()
              .bucket(bucketName)
              .overrideConfiguration(TestObjectStore.CALL_OPTIONS);
      versions.forEach(version -> client.deleteObject(deletion.key(version.key()).build()));
      var removal = deletion.versionId(versions.getLast().versionId()).build();
      assertThatThrownBy(() -> client.deleteObject(removal)).isInstanceOf(S3Exception.class);
    }
  }
}
