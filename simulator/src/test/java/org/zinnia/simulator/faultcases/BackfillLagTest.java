package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.Priority;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.MemoryDisk;

/** Replica 0 backfills over links that need 4 s for each answer: 1 MB at 2 Mbit/s. */
class BackfillLagTest {
  private static final long TRANSMISSION_MILLIS = 4_000;
  private static final long HISTORY_BLOCK_COUNT = 12L * Message.MAXIMUM_BLOCK_COUNT;

  @Test
  void fetchesMissedBlocksWithinTheTimeOfOneBackfillAnswer() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.simulation.runUntil(() -> script.getHeight(1) >= HISTORY_BLOCK_COUNT, 7_200_000);
    queueBulkMessages(script);
    script.restartWithDisk(0, new MemoryDisk(script.getHost(0).getDisk().getSignerState()));
    script.runUntil(() -> script.getStatus(0).lowestHeight() > 0);
    script.simulation.runFor(5_000);
    long lossEndMillis = script.simulation.getTimeMillis() + 2_000;
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == 0
                && script.simulation.getTimeMillis() < lossEndMillis
                && (message instanceof OrderingMessage.Proposal
                    || message instanceof OrderingMessage.ProposalResponse));
    script.simulation.runFor(2_000);
    long height = script.getHeight(1);
    assertThat(script.getHeight(0)).isLessThan(height);

    script.simulation.runFor(TRANSMISSION_MILLIS + 1_000);

    assertThat(script.getHeight(0)).isGreaterThan(height);
    assertThat(script.getStatus(0).lowestHeight()).isPositive();
  }

  /** Every bulk message waits for the earlier answers with old blocks on its link. */
  private static void queueBulkMessages(ScriptedCluster script) {
    long[] arrivalMillis = new long[script.getBanks().size()];
    script.dropMessages(
        (sender, receiver, message) -> {
          if (receiver.getBank() != 0 || message.getPriority() != Priority.BULK) {
            return false;
          }
          int bank = sender.getBank();
          boolean isHistory =
              message instanceof SyncMessage.BlockResponse response
                  && response.firstId().height() < receiver.getDisk().getLowestHeight();
          arrivalMillis[bank] =
              Math.max(arrivalMillis[bank], script.simulation.getTimeMillis())
                  + (isHistory ? TRANSMISSION_MILLIS : 1);
          script
              .cluster
              .getScheduler()
              .scheduleAt(
                  arrivalMillis[bank], () -> script.injectMessage(bank, BankSet.of(0), message));
          return true;
        });
  }
}
