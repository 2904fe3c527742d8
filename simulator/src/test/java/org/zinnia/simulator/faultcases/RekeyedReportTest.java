package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Host;

/**
 * Fifteen replicas complete a commit certificate and leave its block out of their reports. Promise
 * 2 needs a proof against 11 of them, also if the epoch ends with a change of their keys.
 */
class RekeyedReportTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesAReceiptThatTheEpochChangeMissed(boolean isRekeyed) {
    int[] leaders = ScriptedCluster.listLeaders(31, 0);
    BankSet malicious = BankSet.of(Arrays.copyOfRange(leaders, 0, 15));
    BankSet voters = BankSet.of(Arrays.copyOfRange(leaders, 25, 31));
    var script = new ScriptedCluster(31, malicious);
    Receipt receipt = HiddenLock.createLock(script, voters, true).createReceipt();
    // No other block is certified, so the reports are the only contradiction.
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.Proposal proposal
                && proposal.block().header().epoch() == 0
                && proposal.block().header().instance() == Instance.MAIN);
    List<SeatChange> seats =
        script.cluster.getHosts(isRekeyed ? malicious : BankSet.EMPTY).stream()
            .map(host -> script.simulation.getGovernanceDriver().rekeyReplica(host, 0))
            .toList();
    script.simulation.getGovernanceDriver().submitChange(0, seats);
    script.runUntilWritable(script.getBanks().subtract(voters), 1);
    script.healNetwork();
    script.runUntilWritable(script.getBanks(), 1);
    Host auditor = script.getHost(leaders[15]);
    assertThat(Entries.findReceipt(auditor, HiddenLock.TRANSFER)).isNull();

    script.cluster.getHonestHosts().forEach(host -> script.cluster.presentReceipt(host, receipt));
    script.simulation.runFor(30_000);

    assertThat(script.simulation.getMonitor().getProvenBanks().size())
        .as("banks proven 30 s after the receipt of the lost transfer was presented")
        .isGreaterThanOrEqualTo(11);
  }
}
