package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LibraryClients;
import org.zinnia.simulator.world.ClusterOptions;

class WatchedReceiptTest {
  @Test
  void followsAReceiptWhoseProofNeedsAnEpochRecordThatANewProcessLacks() {
    var script =
        new ScriptedCluster(
            new ClusterOptions(
                1,
                4,
                BankSet.EMPTY,
                ClusterOptions.DEFAULT_CONFIG,
                30,
                true,
                null,
                /* hasLibraryClients= */ true,
                null));
    Entries.saveEntry(script, 0, HiddenLock.TRANSFER);
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message, vote -> vote.epoch() > 0 && vote.kind().isCheckpoint()));
    script.simulation.runUntilCommitted(3);
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    Receipt stored = Entries.findReceipt(script.getHost(0), HiddenLock.TRANSFER);
    assertThat(stored.blockProof().winnerPath()).isNotNull();

    var result =
        LibraryClients.openClient(new GatewayNetwork(script.cluster), 0)
            .watchReceipt(stored)
            .getFinal();
    script.runUntil(result::isDone);

    assertThat(result.join().receipt().content()).isEqualTo(HiddenLock.TRANSFER);
  }
}
