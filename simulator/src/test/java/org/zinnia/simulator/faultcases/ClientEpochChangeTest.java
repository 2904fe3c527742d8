package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LibraryClients;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MessageFilter;

class ClientEpochChangeTest {
  private final ScriptedCluster script =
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

  /** Without an index no replica finds the final receipt that paid the reference. */
  @Test
  void withdrawsTheSavedResultOfADuplicateThatWaitsForItsPayingReceipt() {
    script.simulation.runUntilCommitted(2);
    script
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                message instanceof GossipMessage.Status
                        || ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint())
                    ? MessageFilter.Verdict.HOLD
                    : MessageFilter.Verdict.DELIVER);
    EntryContent paid = Payments.createPayment(Payments.FIRST_GATEWAY, "a", 10, 7);
    Entries.saveEntry(script, 0, paid);
    GatewayNetwork network = new GatewayNetwork(script.cluster);
    network.endFaults();
    GatewayClient client = LibraryClients.openClient(network, 0);
    Submission duplicate = client.submit("b", paid.operation(), Instant.EPOCH);
    script.runUntil(duplicate::isSavedResultDone);
    script.cluster.getHosts().forEach(host -> host.getDisk().losePaymentIndex());
    script.healNetwork();
    script.simulation.runFor(5_000);
    assertThat(duplicate.isFinalResultDone()).isFalse();

    script.freezeEpoch();
    script.runUntil(() -> client.getStatus().epoch() == 1);

    assertThat(duplicate.isSavedResultDone()).isFalse();
    script.cluster.getHosts().forEach(host -> host.getDisk().resumeIndexBuilder());
    script.runUntil(duplicate::isFinalResultDone);
    assertThat(duplicate.getCurrentResult().payingReceipt().content()).isEqualTo(paid);
  }

  @Test
  void followsAReceiptWhoseProofNeedsAnEpochRecordThatANewProcessLacks() {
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
