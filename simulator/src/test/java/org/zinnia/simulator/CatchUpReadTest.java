package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.world.MessageFilter;

/** A replica that comes back answers nothing from a state that it knows to be old. */
class CatchUpReadTest {
  @Test
  void marksABalanceThatLacksAFinalBlockAfterAShortInterruption() {
    var simulation = Clusters.startCluster(1, 7, BankSet.EMPTY);
    simulation.runUntil(() -> simulation.getStatus(0).finality().height() > 3, 60_000);
    int leader = simulation.getStatus(0).leader();
    int bank = (leader + 6) % 7;
    assertThat(confirmRead(simulation, bank)).as("before the interruption").isTrue();
    simulation
        .getNetwork()
        .addFilter(
            (_, receiver, _) ->
                receiver.getBank() == bank
                    ? MessageFilter.Verdict.DROP
                    : MessageFilter.Verdict.DELIVER);
    long missedHeight = simulation.getStatus(leader).committedTip().height() + 1;
    simulation.runUntil(
        () -> simulation.getStatus(leader).finality().height() >= missedHeight, 60_000);

    long accountId = Ids.createAccountId(bank, 0);
    var replica = simulation.getHost(bank).getReplica();
    assertThat(replica.readAccount(accountId).height()).isLessThan(missedHeight);

    assertThat(confirmRead(simulation, bank)).as("during the interruption").isFalse();

    simulation.getNetwork().removeFilters();
    simulation.runUntil(() -> simulation.getStatus(bank).isWritable(), 60_000);
    assertThat(confirmRead(simulation, bank)).as("after the interruption").isTrue();
    assertThat(replica.readAccount(accountId).height()).isGreaterThanOrEqualTo(missedHeight);
    assertThat(replica.readAccount(accountId).isStale()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesCurrentReadsOnlyWithTheBlocksThatItMissed(boolean isRestart) {
    for (long seed = 1; seed <= 10; seed++) {
      var simulation = Clusters.startCluster(seed, 7, BankSet.EMPTY);
      if (isRestart) {
        simulation.getHost(0).crashReplica();
      } else {
        simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    sender.getBank() == 0 || receiver.getBank() == 0
                        ? MessageFilter.Verdict.DROP
                        : MessageFilter.Verdict.DELIVER);
        simulation.runUntil(() -> !simulation.getStatus(0).isWritable(), 60_000);
      }
      simulation.runFor(3_000);
      long missedHeight = simulation.getStatus(1).committedTip().height();

      if (isRestart) {
        simulation.getHost(0).startReplica();
      } else {
        simulation.getNetwork().removeFilters();
      }
      simulation.runUntil(() -> simulation.getStatus(0).isWritable(), 60_000);

      assertThat(simulation.getStatus(0).committedTip().height())
          .isGreaterThanOrEqualTo(missedHeight);
    }
  }

  private static boolean confirmRead(Simulation simulation, int bank) {
    var isConfirmed = new CompletableFuture<Boolean>();
    simulation.getHost(bank).callReplica(replica -> replica.confirmRead(isConfirmed::complete));
    simulation.runUntil(isConfirmed::isDone, 60_000);
    return isConfirmed.join();
  }
}
