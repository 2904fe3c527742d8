package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.entry.Operation;

/** The replicas at the two nearest distances omit one entry, and deliver the other receipts. */
class OmittingNeighborsTest {
  private static final int NEAREST_COUNT = 6;
  private static final int FAULTY_COUNT = 10;
  private static final int REPLICA_COUNT = 31;

  @RegisterExtension final MockCluster cluster = new MockCluster(REPLICA_COUNT);

  /** The faulty ones report a high, no or a false low latency. Some correct ones can be idle. */
  @ParameterizedTest
  @CsvSource({"5000, 1", "5000, 2", "0, 1", "100, 1"})
  void leavesThemBeforeTheOmissionTimeout(int faultyLatencyMillis, int busyInterval) {
    cluster.shaper = (_, bank, _) -> bank < NEAREST_COUNT ? 0 : bank < FAULTY_COUNT ? 20 : 60;
    for (int bank = 0; bank < REPLICA_COUNT; bank++) {
      MockReplica replica = cluster.replicas.get(bank);
      replica.omittedIndex = bank < FAULTY_COUNT ? 0 : -1;
      replica.latencyMillis =
          bank < FAULTY_COUNT ? faultyLatencyMillis : bank % busyInterval == 0 ? 400 : 0;
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      process.runFor(3_000);

      var omitted =
          client.submit(
              MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      for (int amount = 2; amount < 18; amount++) {
        client.submit(
            MockChain.createIdempotencyKey(), MockChain.createTransfer(amount), Instant.EPOCH);
        process.runFor(500);
      }

      assertThat(omitted.getSaved()).isDone();
    }
  }

  /** No comparison helps here: the correct replicas are slow or idle. */
  @ParameterizedTest
  @CsvSource({"0, 4500", "100, 4500", "100, 0"})
  void returnsToNoFaultySiteBeforeItHasTriedTheOthers(
      int faultyLatencyMillis, int correctLatencyMillis) {
    configureFaultySites(faultyLatencyMillis, correctLatencyMillis);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      process.runFor(3_000);

      var omitted =
          client.submit(
              MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(60_000);

      assertThat(omitted.getSaved()).isDone();
      assertThat(
              cluster.replicas.subList(0, FAULTY_COUNT).stream()
                  .mapToInt(replica -> replica.entryCount.get())
                  .sum())
          .as("sends to the own replica, and to one more of each faulty site")
          .isEqualTo(3);
    }
  }

  @Test
  void passesTwoFaultySitesWithinEightSeconds() {
    configureFaultySites(0, 4_500);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      process.runFor(3_000);

      var omitted =
          client.submit(
              MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(8_000);

      assertThat(omitted.getSaved()).as("receipt within 8 s").isDone();
    }
  }

  /** Each faulty replica omits the entries above its own amount, so most failovers save one. */
  @Test
  void passesFaultySitesThatEachSaveOnlyTheOldestEntry() {
    configureFaultySites(0, 4_500);
    var saved = new AtomicInteger();
    for (MockReplica replica : cluster.replicas.subList(0, FAULTY_COUNT)) {
      replica.omittedIndex = -1;
      var allowedAmount = new AtomicInteger();
      replica.isOmitted =
          content -> {
            int limit =
                allowedAmount.updateAndGet(last -> last > 0 ? last : saved.incrementAndGet());
            return ((Operation.Transfer) content.operation()).amount() > limit;
          };
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(builder -> builder.setGroupLimit(1));
      process.runFor(3_000);

      var submissions =
          LongStream.rangeClosed(1, 20)
              .mapToObj(
                  amount ->
                      client.submit(
                          MockChain.createIdempotencyKey(),
                          MockChain.createTransfer(amount),
                          Instant.EPOCH))
              .toList();
      process.runFor(8_000);

      assertThat(submissions).allMatch(Submission::isSavedResultDone);
    }
  }

  @Test
  void passesTwoFaultySitesWithinEightSecondsWhileTheOthersAreIdle() {
    configureFaultySites(0, 0);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      process.runFor(3_000);

      var omitted =
          client.submit(
              MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      for (int number = 0; number < 20; number++) {
        cluster.chain.executeEntry(MockChain.createContent(number, new Operation.Cancel()));
        process.runFor(400);
      }

      assertThat(omitted.getSaved()).isDone();
    }
  }

  private void configureFaultySites(int faultyLatencyMillis, int correctLatencyMillis) {
    cluster.shaper = (_, bank, _) -> bank < NEAREST_COUNT ? 0 : bank < FAULTY_COUNT ? 20 : 60;
    for (int bank = 0; bank < REPLICA_COUNT; bank++) {
      MockReplica replica = cluster.replicas.get(bank);
      replica.omittedIndex = bank < FAULTY_COUNT ? 0 : -1;
      replica.latencyMillis = bank < FAULTY_COUNT ? faultyLatencyMillis : correctLatencyMillis;
    }
  }
}
