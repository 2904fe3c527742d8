package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.grpc.Wire;

/**
 * A client submits 200 transfers a second, and each takes 640 ms of simulated time. Its own replica
 * claims that all are queued, which allows about 70 a second.
 */
class BackpressureTest {
  private static final int REPLICA_COUNT = 7;
  private static final int QUEUE_TARGET_COUNT = 32;

  @RegisterExtension final MockCluster cluster = new MockCluster(REPLICA_COUNT);
  private final List<Submission> submissions = new ArrayList<>();
  private MockReplica home;
  private SimulatedProcess process;
  private GatewayClient client;

  @BeforeEach
  void openClient() {
    cluster.replicas.forEach(replica -> replica.latencyMillis = 640);
    home = cluster.replicas.getFirst();
    home.queuedCount = Integer.MAX_VALUE;
    process = new SimulatedProcess(cluster);
    process.receiptDelayMillis = 600;
    client = process.openClient();
  }

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @Test
  void keepsItsBacklogAndItsReplicaWhileAllOthersHaveABacklogToo() {
    cluster.replicas.forEach(replica -> replica.callerWaitMillis = 8_000);

    submitTransfers(14_000);

    assertThat(client.getStatus().bank()).isZero();
    assertThat(home.entryCount.get() - countSavedTransfers())
        .as("entries in flight")
        .isLessThanOrEqualTo(2 * QUEUE_TARGET_COUNT);
    assertThat(home.requestWaitMillis).isBetween(8_000, 11_000);
  }

  @Test
  void leavesAReplicaWhoseClaimedQueueCausesABacklogAndRepeatsNoEntry() {
    submitTransfers(12_000);
    assertThat(client.getStatus().bank()).isPositive();
    process.runFor(6_000);

    assertThat(countSavedTransfers()).isEqualTo(submissions.size());
    assertThat(cluster.replicas.stream().mapToInt(replica -> replica.entryCount.get()).sum())
        .isEqualTo(submissions.size());
  }

  @Test
  void leavesAReplicaThatClaimsAQueueOnlyBetweenTwoEmptyResponses() {
    process.mapReceiptResponse =
        response -> {
          var empty = Wire.SubmitResponse.newBuilder().setView(response.getView()).build();
          return List.of(empty, response, empty);
        };

    submitTransfers(12_000);

    assertThat(client.getStatus().bank()).isPositive();
  }

  @Test
  void leavesASlowReplicaWhoseRareRefusalsKeepTheBacklog() {
    submitTransfers(2_500);
    home.queuedCount = 0;
    // Each receipt has its own delay, so the replica is never silent.
    process.mapReceiptResponse =
        response ->
            response.getBlocksList().stream()
                .map(block -> response.toBuilder().clearBlocks().addBlocks(block).build())
                .toList();
    process.receiptJitterMillis = 1_500;
    home.onEntry = _ -> process.execute(() -> home.behavior = MockReplica.Behavior.HONEST);

    for (int step = 0; step < 100 && client.getStatus().bank() == 0; step++) {
      if (step % 25 == 0) {
        home.behavior = MockReplica.Behavior.CLAIM_OVERLOAD;
      }
      submitTransfers(100);
    }

    assertThat(client.getStatus().bank()).isPositive();
  }

  /** A replica reports no wait if only the gateways of other banks have a backlog there. */
  @Test
  void movesLessAndLessOftenIfNoReplicaShortensItsBacklog() {
    cluster.replicas.forEach(replica -> replica.queuedCount = Integer.MAX_VALUE);
    int moveCount = 0;

    for (int step = 0; step < 80; step++) {
      int bank = client.getStatus().bank();
      submitTransfers(500);
      moveCount += client.getStatus().bank() == bank ? 0 : 1;
    }

    assertThat(moveCount).isBetween(2, 5);
  }

  @Test
  void takesNoDegradedReplicaForOneWithAShorterBacklog() {
    cluster.replicas.subList(1, REPLICA_COUNT).forEach(replica -> replica.isDegraded = true);

    submitTransfers(14_000);

    assertThat(client.getStatus().bank()).isZero();
  }

  @Test
  void returnsWithItsBacklogSoonAfterItsOwnReplicaHasRecovered() {
    for (MockReplica replica : cluster.replicas) {
      replica.queuedCount = Integer.MAX_VALUE;
      replica.callerWaitMillis = 6_000;
    }
    home.isDegraded = true;
    submitTransfers(12_000);
    assertThat(client.getStatus().bank()).isPositive();

    home.isDegraded = false;
    submitTransfers(2_500);

    assertThat(client.getStatus().bank()).isZero();
  }

  private void submitTransfers(int durationMillis) {
    long startMillis = process.getNowMillis();
    for (int offsetMillis = 0; offsetMillis < durationMillis; offsetMillis += 5) {
      process.scheduleAt(
          startMillis + offsetMillis,
          () ->
              submissions.add(
                  client.submit(
                      MockChain.createIdempotencyKey(),
                      MockChain.createTransfer(1),
                      Instant.EPOCH)));
    }
    process.runFor(durationMillis);
  }

  private int countSavedTransfers() {
    return (int) submissions.stream().filter(Submission::isSavedResultDone).count();
  }
}
