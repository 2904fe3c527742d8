package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.read.PaymentFinder;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LibraryClients;
import org.zinnia.simulator.world.ClusterOptions;

/** One process looks up a payment from before a fork, at one replica at a time. */
class RecoveryLookupTest {
  private static final EntryContent PAYMENT =
      Payments.createPayment(Payments.FIRST_GATEWAY, "a", 10, 7);
  private static final int LAGGING_BANK = 3;
  private static final BankSet HONEST = ScriptedCluster.createRange(0, 4);

  private final ScriptedCluster script =
      new ScriptedCluster(
          new ClusterOptions(
              Long.getLong("seed", 1),
              7,
              BankSet.of(4, 5, 6),
              ClusterOptions.DEFAULT_CONFIG,
              30,
              true,
              null,
              /* hasLibraryClients= */ true,
              null));
  private int replicaBank;
  private boolean isLagging = true;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsThePaymentAgainOnceTheReplicaHasRecovered(boolean hasNewCheckpoint) {
    Entries.saveEntry(script, 0, PAYMENT);
    script.simulation.runFor(5_000);
    GatewayNetwork network = new GatewayNetwork(script.cluster);
    network.endFaults();
    PaymentFinder finder = LibraryClients.createPinnedFinder(network, () -> replicaBank);
    TwinFork fork = TwinFork.startFork(script);
    fork.healFork();
    script.dropMessages(
        (_, receiver, message) ->
            isLagging && receiver.getBank() == LAGGING_BANK && message instanceof SyncMessage);
    script.dropMessages(
        (_, _, message) ->
            !hasNewCheckpoint
                && ScriptedCluster.hasVote(
                    message, vote -> vote.epoch() > 0 && vote.kind().isCheckpoint()));
    script.runUntilAll(HONEST, status -> status.epoch() == 1);

    assertThatThrownBy(() -> findPayment(finder, LAGGING_BANK))
        .cause()
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("certified only in a closed epoch");

    isLagging = false;
    script.runUntilWritable(HONEST, 1);
    for (int bank : HONEST.toArray()) {
      assertThat(findPayment(finder, bank)).isEqualTo(PAYMENT);
    }
  }

  private EntryContent findPayment(PaymentFinder finder, int bank) {
    replicaBank = bank;
    var lookups = finder.findPayments(List.of(PAYMENT.id()), /* createdAt= */ null);
    script.runUntil(lookups::isDone);
    return lookups.join().getFirst().receipt().content();
  }
}
