package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.world.Host;

/** A limit rejects a transfer only once it is final, whatever the leader knows or claims. */
class LimitFinalityTest {
  private static final int GATEWAY = Ids.createGatewayId(0, 1);
  private static final EntryContent TRANSFER = Entries.createTransfer(GATEWAY, 0, 1, 10);

  private final ScriptedCluster script = new ScriptedCluster(7, BankSet.EMPTY);

  @Test
  void defersATransferUntilItsLimitIsFinal() {
    limitGateway(_ -> true);

    assertNoReceipt();

    script.removeFilters();
    assertRejection();
  }

  @Test
  void votesForNoRejectionThatOnlyTheLeaderFindsFinal() {
    int leader = findLeader();
    limitGateway(bank -> bank != leader);

    assertNoReceipt();

    assertThat(script.getStatus(0).leader()).isNotEqualTo(leader);
  }

  @Test
  void replacesALeaderThatKeepsDeferringUnderAFinalLimit() {
    int leader = findLeader();
    limitGateway(bank -> bank == leader);

    assertRejection();

    assertThat(script.getStatus(0).leader()).isNotEqualTo(leader);
  }

  private int findLeader() {
    script.hideDistances();
    script.simulation.runUntilCommitted(2);
    return script.getStatus(0).leader();
  }

  /** The selected banks get no CONFIRM vote or certificate from now on. */
  private void limitGateway(IntPredicate lacksFinality) {
    Predicate<Statement> isConfirmation = statement -> statement.kind() == StatementKind.CONFIRM;
    script.dropMessages(
        (_, receiver, message) ->
            lacksFinality.test(receiver.getBank())
                && (ScriptedCluster.hasVote(message, isConfirmation)
                    || ScriptedCluster.hasCertificate(message, isConfirmation)));
    var limits =
        new GatewayLimits(1, GatewayLimits.Role.FUNDING, 0, -1, 9, GatewayLimits.NO_LIMIT, 0);
    Entries.saveEntry(
        script,
        0,
        new EntryContent(Ids.createAdminId(0), 0, new Operation.LimitGateway(GATEWAY, limits)));
    script.simulation.runFor(1_000);
  }

  private void assertNoReceipt() {
    Host host = script.getHost(0);
    Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, TRANSFER)));
    long height = script.getHeight(0);
    script.simulation.runFor(5_000);

    assertThat(script.getHeight(0)).isGreaterThan(height);
    assertThat(Entries.findReceipt(host, TRANSFER)).isNull();
  }

  /** Fails over as a gateway does, because a replica refuses a batch that a recent block has. */
  private void assertRejection() {
    for (int bank = 1;
        bank < 7 && Entries.findReceipt(script.getHost(0), TRANSFER) == null;
        bank++) {
      Host host = script.getHost(bank);
      Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, TRANSFER)));
      script.simulation.runFor(5_000);
    }
    assertThat(Entries.findReceipt(script.getHost(0), TRANSFER).outcome())
        .isEqualTo(Outcome.REJECTED_LIMIT_EXCEEDED);
  }
}
