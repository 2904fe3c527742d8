package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.entry.Operation;

/** Which replicas get a client's groups. Banks 0 to 3 are near, and all times are simulated. */
class SpreadingTest {
  private static final int NEAR_COUNT = 4;
  private static final int REPLICA_COUNT = 7;

  /** Mock replicas answer a request at once, so this adds 260 ms to the round trip of 40 ms. */
  private static final int NEAR_MILLIS = 130;

  @RegisterExtension final MockCluster cluster = new MockCluster(REPLICA_COUNT);
  private final int[] delayMillis = new int[REPLICA_COUNT];
  private final List<Submission> submissions = new ArrayList<>();
  private SimulatedProcess process;
  private GatewayClient client;

  @BeforeEach
  void openClient() {
    for (int bank = 0; bank < REPLICA_COUNT; bank++) {
      delayMillis[bank] = bank < NEAR_COUNT ? NEAR_MILLIS : NEAR_MILLIS + 50;
      cluster.replicas.get(bank).latencyMillis = 300;
    }
    cluster.shaper = (_, bank, _) -> delayMillis[bank];
    process = new SimulatedProcess(cluster);
    client = process.openClient();
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @Test
  void keepsOneStreamAndTheOrderAndDelaysNothingWhileItIsQuiet() {
    submitTransfers(1, 41, 6_000);
    process.awaitSaved(submissions.getLast());

    assertThat(cluster.replicas)
        .map(replica -> replica.streamCount.get())
        .containsExactly(1, 0, 0, 0, 0, 0, 0);
    assertThat(cluster.replicas.getFirst().groups).hasSameSizeAs(submissions);
    assertThat(cluster.chain.listPayments()).map(Operation.Transfer::amount).isSorted();
  }

  @Test
  void keepsOneStreamAndTheOrderAndSendsOneRequestInEachBatchInterval() {
    process.receiptDelayMillis = 100;
    submitTransfers(1, 13, 2_000);
    clearCounts();
    submitTransfers(1, 13, 2_000);
    process.awaitSaved(submissions.getLast());

    assertThat(cluster.replicas)
        .map(replica -> replica.streamCount.get())
        .containsExactly(1, 0, 0, 0, 0, 0, 0);
    assertThat(cluster.replicas.getFirst().groups).hasSizeBetween(48, 60);
    assertThat(cluster.chain.listPayments()).map(Operation.Transfer::amount).isSorted();
  }

  @Test
  void spreadsLargeGroupsEvenlyOverItsSiteAndReturnsToOneStream() {
    submitTransfers(2, 1, 2_000);
    clearCounts();
    submitTransfers(2, 1, 900);

    assertThat(listEntryCounts().subList(0, NEAR_COUNT))
        .allSatisfy(count -> assertThat(count).isBetween(360, 540));
    assertThat(listEntryCounts().subList(NEAR_COUNT, REPLICA_COUNT)).containsOnly(0);
    assertThat(cluster.replicas.get(1).groups).allMatch(group -> group.items().size() >= 16);

    process.runFor(15_000);
    clearCounts();
    submitTransfers(1, 20, 400);
    process.awaitSaved(submissions.getLast());
    assertThat(listEntryCounts()).containsExactly(20, 0, 0, 0, 0, 0, 0);
    assertThat(submissions).allMatch(Submission::isSavedResultDone);
  }

  @Test
  void sendsLittleToAReplicaThatDropsEntriesAndSavesThoseElsewhere() {
    submitTransfers(2, 1, 1_500);
    clearCounts();
    cluster.setBehavior(MockReplica.Behavior.SILENT, 2);

    submitTransfers(2, 1, 200);
    List<Submission> first = List.copyOf(submissions);
    submitTransfers(2, 1, 1_000);

    assertThat(first).allMatch(Submission::isSavedResultDone);
    assertThat(cluster.replicas.get(2).entryCount).hasValueBetween(1, 250);
  }

  @Test
  void savesAnEntryThatEveryReplicaOfItsSiteRefuses() {
    for (MockReplica replica : cluster.replicas.subList(0, NEAR_COUNT)) {
      replica.isCensored = content -> content.operation() instanceof Operation.Cancel;
      replica.censorReason = Wire.Refusal.Reason.REASON_OVERLOADED;
    }
    submitTransfers(1_500, 1, 1);
    process.runFor(2_000);

    var censored = client.cancel("key", Instant.EPOCH);
    submitTransfers(1, 10, 7_000);

    assertThat(censored.getSaved()).isDone();
  }

  @Test
  void leavesAReplicaThatAttractsEntriesByRefusingThemAtOnce() {
    cluster.replicas.get(2).isCensored = _ -> true;
    submitTransfers(2, 1, 500);
    delayMillis[2] = 0;
    submitTransfers(3, 1, 2_000);
    clearCounts();

    submitTransfers(2, 1, 200);

    assertThat(cluster.replicas.get(2).streamCount).hasValue(1);
    assertThat(cluster.replicas.get(2).entryCount).hasValue(0);
  }

  @Test
  void avoidsADegradedReplicaAndSparesTheLeader() {
    cluster.replicas.get(1).isDegraded = true;
    cluster.replicas.get(2).isLeading = true;
    submitTransfers(2, 1, 1_500);
    clearCounts();

    submitTransfers(2, 1, 600);

    assertThat(cluster.replicas.get(1).entryCount).hasValue(0);
    assertThat(cluster.replicas.get(2).entryCount).hasValueLessThan(listEntryCounts().get(3) / 2);
    assertThat(cluster.replicas.subList(NEAR_COUNT, REPLICA_COUNT))
        .anyMatch(replica -> replica.streamCount.get() > 0);
  }

  @Test
  void continuesAtTheNextSiteWhenItsOwnIsLost() {
    submitTransfers(2, 1, 1_500);

    IntStream.range(0, NEAR_COUNT).forEach(bank -> delayMillis[bank] = LinkShaper.CUT);
    submitTransfers(2, 1, 1_500);
    clearCounts();
    submitTransfers(2, 1, 500);
    process.runFor(1_000);

    assertThat(submissions).allMatch(Submission::isSavedResultDone);
    assertThat(listEntryCounts().subList(NEAR_COUNT, REPLICA_COUNT)).allMatch(count -> count > 200);
  }

  @Test
  void takesTheReceiptOfAReplicaThatItHasLeft() {
    cluster.setBehavior(MockReplica.Behavior.SILENT, 1, 2, 3, 4, 5, 6);
    delayMillis[0] = 1_000;
    var submission =
        client.submit(MockChain.createIdempotencyKey(), createTransfer(1), Instant.EPOCH);

    process.runFor(1_900);
    assertThat(client.getStatus().bank()).isPositive();
    process.runFor(200);

    assertThat(submission.getSaved()).isDone();
  }

  @Test
  void repeatsOnlyABudgetOfEntriesWhileNoReplicaAnswers() {
    submitTransfers(1, 10, 2_000);
    process.awaitSaved(submissions.getLast());
    clearCounts();
    cluster.setBehavior(MockReplica.Behavior.SILENT, IntStream.range(0, REPLICA_COUNT).toArray());

    submitTransfers(1, 10, 640);
    process.runFor(7_000);

    assertThat(cluster.replicas.stream().filter(replica -> replica.streamCount.get() > 0))
        .as("replicas that it has tried")
        .hasSizeGreaterThan(5);
    assertThat(listEntryCounts().stream().mapToInt(count -> count).sum())
        .isLessThanOrEqualTo(64 + 256);
  }

  @Test
  void repeatsEntriesBeyondTheBudgetOnceALaterOneHasItsReceipt() {
    cluster.setBehavior(MockReplica.Behavior.SILENT, IntStream.range(0, REPLICA_COUNT).toArray());
    submitTransfers(1, 10, 640);
    process.runFor(7_000);
    assertThat(submissions).noneMatch(Submission::isSavedResultDone);

    cluster.setBehavior(MockReplica.Behavior.HONEST, IntStream.range(0, REPLICA_COUNT).toArray());
    submitTransfers(1, 10, 10);
    process.runFor(1_000);

    assertThat(submissions).allMatch(Submission::isSavedResultDone);
  }

  @Test
  void keepsMoreThanTwoSecondsOfItsRateInFlightAfterAnOutage() {
    cluster.replicas.forEach(replica -> replica.isOmitted = _ -> true);
    submitTransfers(3, 1, 1_000);
    announceState(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM);
    submitTransfers(3, 1, 3_000);
    clearCounts();

    announceState(Wire.ReplicaState.REPLICA_STATE_ACTIVE);
    process.runFor(900);

    assertThat(listEntryCounts().stream().mapToInt(count -> count).sum()).isGreaterThan(7_000);
  }

  @Test
  void staysWithSlowReplicasWhileTheyDeliverItsBacklog() {
    cluster.replicas.forEach(replica -> replica.isOmitted = _ -> true);
    submitTransfers(3, 1, 1_000);
    announceState(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM);
    submitTransfers(3, 1, 6_000);
    announceState(Wire.ReplicaState.REPLICA_STATE_ACTIVE);
    process.runFor(900);
    int bank = client.getStatus().bank();

    // The first window stays unanswered, apart from one receipt in each 500 ms.
    for (int index = 0; index < 10; index++) {
      for (MockReplica replica : cluster.replicas) {
        replica.sendReceipt(
            cluster.chain.executeEntry(
                submissions
                    .get(index * REPLICA_COUNT + cluster.replicas.indexOf(replica))
                    .getContent()));
      }
      process.runFor(500);
      assertThat(client.getStatus().bank()).isEqualTo(bank);
    }
  }

  @Test
  void addsFarStreamsWhileTheNearReplicasQueuesCauseABacklog() {
    for (MockReplica replica : cluster.replicas.subList(0, NEAR_COUNT)) {
      replica.queuedCount = Integer.MAX_VALUE;
    }

    submitTransfers(2, 1, 5_000);

    assertThat(listEntryCounts().subList(NEAR_COUNT, REPLICA_COUNT)).anyMatch(count -> count > 0);
  }

  private void announceState(Wire.ReplicaState state) {
    for (MockReplica replica : cluster.replicas) {
      replica.state = state;
      replica.sendState(state);
    }
  }

  private void submitTransfers(int count, int intervalMillis, int durationMillis) {
    long startMillis = process.getNowMillis();
    for (int offsetMillis = 0; offsetMillis < durationMillis; offsetMillis += intervalMillis) {
      process.scheduleAt(
          startMillis + offsetMillis,
          () -> {
            for (int index = 0; index < count; index++) {
              submissions.add(
                  client.submit(
                      MockChain.createIdempotencyKey(),
                      createTransfer(1 + submissions.size() % 1_000),
                      Instant.EPOCH));
            }
          });
    }
    process.runFor(durationMillis);
  }

  private void clearCounts() {
    for (MockReplica replica : cluster.replicas) {
      replica.entryCount.set(0);
      replica.groups.clear();
    }
  }

  private List<Integer> listEntryCounts() {
    return cluster.replicas.stream().map(replica -> replica.entryCount.get()).toList();
  }
}
