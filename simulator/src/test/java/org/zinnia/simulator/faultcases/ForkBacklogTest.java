package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.simulator.adversary.Forgery;

/** One replica reads every batch half a second late, and its heartbeats and votes on time. */
class ForkBacklogTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int LATE_BANK = LEADERS[6];
  private static final int ROUND_COUNT = 150;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchesFewCopiesOfWhatIsAlreadyOnItsLinks(boolean areCopiesDelayed) {
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.EMPTY).withConfig(ReplicaConfig.DEFAULT));
    script.simulation.runUntilCommitted(3);
    var copyCount = new AtomicInteger();
    script.delayMessages(
        500,
        (_, receiver, message) -> {
          if (receiver.getBank() != LATE_BANK || !(message instanceof BatchMessage sent)) {
            return false;
          }
          copyCount.addAndGet(sent.isRequested() ? 1 : 0);
          return areCopiesDelayed || !sent.isRequested();
        });
    submitBatches(script, 0, ROUND_COUNT, 20);
    copyCount.set(0);
    long fetchedBytes = script.getStatus(LATE_BANK).fetchedBytes();

    submitBatches(script, ROUND_COUNT, ROUND_COUNT, 20);

    assertThat(copyCount).hasValueLessThan(ROUND_COUNT * 6 / 2);
    assertThat(script.getStatus(LATE_BANK).fetchedBytes()).isEqualTo(fetchedBytes);
    assertThat(script.getHeight(LATE_BANK)).isGreaterThan(script.getHeight(LEADERS[0]) - 16);
  }

  /** Too few batches are missing at a time to show a backlog, and each would be copied thrice. */
  @Test
  void waitsLongerForMissingBatchesWhileMostOriginsAreSlightlyLate() {
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.EMPTY).withConfig(ReplicaConfig.DEFAULT));
    script.simulation.runUntilCommitted(3);
    var copyCount = new AtomicInteger();
    script.delayMessages(
        100,
        (_, receiver, message) -> {
          if (receiver.getBank() != LATE_BANK || !(message instanceof BatchMessage sent)) {
            return false;
          }
          copyCount.addAndGet(sent.isRequested() ? 1 : 0);
          return !sent.isRequested();
        });
    submitBatches(script, 0, 20, 100);
    assertThat(copyCount.getAndSet(0)).isPositive();

    submitBatches(script, 20, 40, 100);

    assertThat(copyCount).hasValueLessThan(40 * 6 / 10);
  }

  private static void submitBatches(
      ScriptedCluster script, int firstRound, int roundCount, int intervalMillis) {
    for (int round = firstRound; round < firstRound + roundCount; round++) {
      for (int index = 0; index < 6; index++) {
        Batch batch = Forgery.createJunkBatch(0, LEADERS[index], 1, round);
        script
            .getHost(LEADERS[index])
            .callReplica(replica -> assertThat(replica.submitBatch(batch)).isTrue());
      }
      script.simulation.runFor(intervalMillis);
    }
  }
}
