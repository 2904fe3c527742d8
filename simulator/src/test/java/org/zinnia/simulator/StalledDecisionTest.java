package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

class StalledDecisionTest {
  @ParameterizedTest(name = "isCrashed={0}")
  @ValueSource(booleans = {true, false})
  void namesTheSeatThatHasReportedAndDoesNotVote(boolean isCrashed) {
    var simulation = Clusters.startCluster(1, 4, BankSet.EMPTY);
    Host silentHost = simulation.getHost(3);
    simulation.runUntilCommitted(3);
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) ->
                (sender == silentHost || receiver == silentHost)
                        && message instanceof OrderingMessage
                    ? MessageFilter.Verdict.DROP
                    : MessageFilter.Verdict.DELIVER);
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runFor(2_000);
    if (isCrashed) {
      silentHost.crashReplica();
    }

    simulation.runFor(25_000);

    for (int bank = 0; bank < 3; bank++) {
      ReplicaStatus status = simulation.getStatus(bank);
      assertThat(status.recovery().phase()).isEqualTo(ReplicaStatus.Phase.DECIDING);
      assertThat(status.recovery().waitingFor()).isEqualTo(BankSet.of(3));
      assertThat(status.nextAction()).contains("Still awaited: banks [3]", "propose");
    }
    simulation.healNetwork();
    if (isCrashed) {
      silentHost.startReplica();
    }
    simulation.runUntil(() -> simulation.getStatus(0).epoch() == 1, 60_000);
  }
}
