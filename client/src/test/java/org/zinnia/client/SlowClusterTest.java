package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.entry.Ids;

/** The client's own replica is slow, and so are all others but the last few. */
class SlowClusterTest {
  private static final int REPLICA_COUNT = 7;

  @RegisterExtension final MockCluster cluster = new MockCluster(REPLICA_COUNT);

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void leavesItsReplicaOnlyIfHalfOfTheOthersAreFast(int fastCount, boolean expectsFailover) {
    cluster.setBehavior(MockReplica.Behavior.SILENT, IntStream.range(0, REPLICA_COUNT).toArray());
    for (int bank = 0; bank < REPLICA_COUNT; bank++) {
      cluster.replicas.get(bank).latencyMillis = bank < REPLICA_COUNT - fastCount ? 2_000 : 400;
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();

      client.submit(MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(2_000);

      assertThat(client.getStatus().bank() != 0).isEqualTo(expectsFailover);
    }
  }

  @Test
  void failsOverOnlyOnceInEightSecondsWhileNoReplicaDeliversReceipts() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      cluster.replicas.forEach(replica -> replica.omittedIndex = 0);

      client.submit(MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(8_000);

      assertThat(cluster.replicas.stream().mapToInt(replica -> replica.entryCount.get()).sum())
          .isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"5000, 0", "0, 5000"})
  void staysAtOneReplicaOnceItHasSeenThatAllTakeLongerThanItsTimeout(
      int latencyMillis, int oldestWaitMillis) {
    cluster.replicas.forEach(replica -> replica.latencyMillis = latencyMillis);
    cluster.replicas.forEach(replica -> replica.oldestWaitMillis = oldestWaitMillis);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      process.receiptDelayMillis = 5_000;
      var submissions = new ArrayList<Submission>();

      for (int second = 0; second < 60; second++) {
        submissions.add(
            client.submit(
                MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH));
        process.runFor(1_000);
      }

      assertThat(submissions.subList(0, 50)).allMatch(Submission::isSavedResultDone);
      assertThat(cluster.replicas.stream().mapToInt(replica -> replica.streamCount.get()).sum())
          .as("streams, including the return to its own replica")
          .isLessThanOrEqualTo(4);
    }
  }

  @Test
  void keepsMostGatewaysOffTheTwoFastReplicasAfterTheReceiptTimeout() {
    cluster.setBehavior(MockReplica.Behavior.SILENT, IntStream.range(0, REPLICA_COUNT).toArray());
    for (int bank = 0; bank < REPLICA_COUNT; bank++) {
      cluster.replicas.get(bank).latencyMillis = bank < 5 ? 5_000 : 400;
    }
    try (var process = new SimulatedProcess(cluster)) {
      var clients =
          IntStream.range(0, 20)
              .mapToObj(
                  index ->
                      GatewayClient.builder(
                              process.runtime,
                              new Credentials(
                                  Ids.createGatewayId(index % 5, 1 + index),
                                  MockChain.createKey("any")))
                          .open())
              .toList();

      clients.forEach(
          client ->
              client.submit(
                  MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH));
      process.runFor(8_000);

      assertThat(clients.stream().filter(client -> client.getStatus().bank() >= 5).count())
          .as("gateways at the two fast replicas")
          .isLessThanOrEqualTo(10);
    }
  }
}
