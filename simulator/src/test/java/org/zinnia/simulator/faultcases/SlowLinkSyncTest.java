package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** Replica 0 starts with an empty disk behind slow links. */
class SlowLinkSyncTest {
  private static final BankSet TARGET = BankSet.of(0);
  private static final long TRANSMISSION_MILLIS = 10_000;

  @Test
  void asksAnObserverOnceAllDistantSignersLackTheHeaders() {
    var script = createCluster(7, Long.MAX_VALUE);
    Host observer =
        script.cluster.addHost(
            0,
            FakeSignatures.createKey("observer").getPublicKey(),
            List.of(),
            new MemoryDisk(null));
    observer.startReplica();
    script.runUntil(() -> observer.getReplica().getStatus().committedTip().height() > 100);
    BankSet signers = script.getBanks().subtract(TARGET);
    script
        .cluster
        .getHosts(signers)
        .forEach(host -> script.simulation.getNetwork().setDelay(host, script.getHost(0), 280));
    script.rewriteMessages(
        signers,
        message ->
            message instanceof SyncMessage.HeaderResponse response
                ? new SyncMessage.HeaderResponse(response.tip(), List.of())
                : message);

    script.restartWithDisk(0, new MemoryDisk(null));

    script.runUntil(() -> script.getHeight(0) > 100);
    assertThat(script.getHost(0).getDisk().getCommittedId(100))
        .isEqualTo(observer.getDisk().getCommittedId(100));
  }

  @Test
  void keepsMostBlocksThatArriveAfterTheRequestTimeout() {
    int groupCount = 15;
    long height = (long) groupCount * Message.MAXIMUM_BLOCK_COUNT;
    var script = createCluster(4, Long.MAX_VALUE);
    script.simulation.runUntil(() -> script.getHeight(1) >= height, 3_600_000);
    AtomicInteger responseCount = queueResponses(script, SyncMessage.BlockResponse.class, 3);

    script.restartWithDisk(0, new MemoryDisk(null));

    script.runUntil(() -> script.getHeight(0) >= height);
    assertThat(responseCount).hasValueLessThan(2 * groupCount);
  }

  @Test
  void asksOtherSeatsAlthoughOneSlowSeatHasRaisedTheTimeout() {
    var script = createCluster(4, Long.MAX_VALUE);
    script.dropMessages((sender, receiver, _) -> sender.getBank() == 0 || receiver.getBank() == 0);
    // A longer backlog would give the other seats requests, whose answers lower the timeout.
    long height = 3L * Message.MAXIMUM_BLOCK_COUNT;
    script.simulation.runUntil(() -> script.getHeight(1) >= height, 3_600_000);
    script.removeFilters();
    var isPartitioned = new AtomicBoolean(true);
    script.dropMessages(
        (sender, receiver, _) ->
            isPartitioned.get()
                && Math.min(sender.getBank(), receiver.getBank()) == 0
                && Math.max(sender.getBank(), receiver.getBank()) > 1);
    script.delayMessages(
        40_000,
        (sender, _, message) ->
            sender.getBank() == 1 && message instanceof SyncMessage.BlockResponse);
    script.runUntil(() -> script.getHeight(0) >= Message.MAXIMUM_BLOCK_COUNT);
    var hasRequest = new AtomicBoolean();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.getBank() == 0
              && receiver.getBank() == 1
              && message instanceof SyncMessage.BlockRequest) {
            hasRequest.set(true);
          }
          return false;
        });
    script.runUntil(hasRequest::get);
    long targetHeight = script.getHeight(1);
    assertThat(script.getHeight(0)).isLessThan(targetHeight);

    isPartitioned.set(false);

    script.simulation.runUntil(() -> script.getHeight(0) >= targetHeight, 10_000);
  }

  @Test
  void takesAStateWhoseChunksArriveAfterTheStallTimeout() {
    var script = createCluster(7, 16);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 100);
    queueResponses(script, SyncMessage.ChunkResponse.class, 1);
    script.cluster.setTransferRate(2);

    script.restartWithDisk(0, new MemoryDisk(null));

    script.runUntil(() -> script.getHeight(0) > 100);
    assertThat(script.getStatus(0).lowestHeight()).isPositive();
  }

  @Test
  void fetchesBlocksBeforeItRepeatsAFailedStateDownload() {
    var script = createCluster(7, 16);
    script.delayMessages(1_000, (_, _, message) -> message instanceof SyncMessage.BlockResponse);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 100);
    script.dropMessages((_, _, message) -> message instanceof SyncMessage.ManifestResponse);

    script.restartWithDisk(0, new MemoryDisk(null));

    // One attempt asks six seats twice, which takes about 26 s.
    script.simulation.runUntil(() -> script.getHeight(0) > 100, 45_000);
    assertThat(script.getStatus(0).lowestHeight()).isZero();
  }

  private static ScriptedCluster createCluster(int replicaCount, long snapshotSyncDistance) {
    var options = ScriptedCluster.createOptions(replicaCount, BankSet.EMPTY);
    return new ScriptedCluster(
        options.withConfig(
            Records.replaceComponent(
                options.config(), "snapshotSyncDistance", snapshotSyncDistance)));
  }

  /**
   * Each of {@code linkCount} links transmits one response at a time. Returns the delivered count.
   */
  private static AtomicInteger queueResponses(
      ScriptedCluster script, Class<? extends Message> type, int linkCount) {
    var deliveredCount = new AtomicInteger();
    long[] arrivalMillis = new long[linkCount];
    script.dropMessages(
        (sender, receiver, message) -> {
          if (receiver.getBank() != 0 || !type.isInstance(message)) {
            return false;
          }
          int link = sender.getBank() % linkCount;
          arrivalMillis[link] =
              Math.max(arrivalMillis[link], script.simulation.getTimeMillis())
                  + TRANSMISSION_MILLIS;
          script
              .cluster
              .getScheduler()
              .scheduleAt(
                  arrivalMillis[link],
                  () -> {
                    deliveredCount.incrementAndGet();
                    script.injectMessage(sender.getBank(), TARGET, message);
                  });
          return true;
        });
    return deliveredCount;
  }
}
