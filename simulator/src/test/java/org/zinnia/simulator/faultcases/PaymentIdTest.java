package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.simulator.faultcases.Payments.FIRST_GATEWAY;
import static org.zinnia.simulator.faultcases.Payments.NO_REFERENCE;
import static org.zinnia.simulator.faultcases.Payments.SECOND_GATEWAY;
import static org.zinnia.simulator.faultcases.Payments.assertPaidAmount;
import static org.zinnia.simulator.faultcases.Payments.createCancel;
import static org.zinnia.simulator.faultcases.Payments.createFunding;
import static org.zinnia.simulator.faultcases.Payments.createPayment;
import static org.zinnia.simulator.faultcases.Payments.executeEntry;
import static org.zinnia.simulator.faultcases.Payments.listReplayOutcomes;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;

/** The rules for ids and references, with and without a fork. */
class PaymentIdTest {
  private static final long REFERENCE = 7;

  private final ScriptedCluster script = TwinFork.createCluster();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void skipsARepeatThroughAnyGatewayOfTheBank(int gatewayIndex) {
    assertOutcome(0, createPayment(FIRST_GATEWAY, "a", 10, NO_REFERENCE), Outcome.APPLIED);
    int gatewayId = Ids.createGatewayId(0, gatewayIndex);

    assertOutcome(1, createPayment(gatewayId, "a", 10, NO_REFERENCE), Outcome.SKIPPED_ID_USED);
    assertOutcome(1, createCancel(gatewayId, "a"), Outcome.SKIPPED_ID_USED);

    assertOutcome(1, createCancel(Ids.createGatewayId(2, 1), "a"), Outcome.CANCELLED);
    assertPaidAmount(script, 10);
  }

  @Test
  void paysAReferenceOnceAndOnlyByAnAppliedTransfer() {
    assertOutcome(
        0, createPayment(FIRST_GATEWAY, "a", 150, REFERENCE), Outcome.REJECTED_INSUFFICIENT_FUNDS);
    assertOutcome(0, createFunding(0), Outcome.APPLIED);
    assertOutcome(0, createPayment(FIRST_GATEWAY, "b", 150, REFERENCE), Outcome.APPLIED);

    assertOutcome(
        1,
        createPayment(SECOND_GATEWAY, "c", 150, REFERENCE),
        Outcome.REJECTED_DUPLICATE_REPAYMENT);

    assertPaidAmount(script, 150);
  }

  @Test
  void skipsATransferAfterItsCancel() {
    assertOutcome(0, createCancel(SECOND_GATEWAY, "a"), Outcome.CANCELLED);

    assertOutcome(1, createPayment(FIRST_GATEWAY, "a", 10, NO_REFERENCE), Outcome.SKIPPED_ID_USED);

    assertPaidAmount(script, 0);
  }

  @Test
  void letsNoReadOnlyGatewayUseAnId() {
    setRole(0, GatewayLimits.Role.READ_ONLY);

    assertOutcome(0, createCancel(SECOND_GATEWAY, "a"), Outcome.SKIPPED_NOT_AUTHORIZED);
    assertOutcome(
        0, createPayment(SECOND_GATEWAY, "a", 20, NO_REFERENCE), Outcome.SKIPPED_NOT_AUTHORIZED);

    assertOutcome(0, createPayment(FIRST_GATEWAY, "a", 10, NO_REFERENCE), Outcome.APPLIED);
    setRole(1, GatewayLimits.Role.PAYING);
    assertPaidAmount(script, 10);
  }

  @Test
  void replaysNeitherAnIdNorAReferenceThatTheWinnerHasUsed() {
    TwinFork fork = TwinFork.startFork(script);
    EntryContent sameId = createPayment(SECOND_GATEWAY, "a", 10, NO_REFERENCE);
    EntryContent sameReference = createPayment(SECOND_GATEWAY, "c", 20, REFERENCE);
    assertOutcome(
        TwinFork.WINNER, createPayment(FIRST_GATEWAY, "a", 10, NO_REFERENCE), Outcome.APPLIED);
    assertOutcome(
        TwinFork.WINNER, createPayment(FIRST_GATEWAY, "b", 20, REFERENCE), Outcome.APPLIED);
    Receipt displaced = Entries.saveEntry(script, TwinFork.DISPLACED, sameId);
    assertOutcome(TwinFork.DISPLACED, sameReference, Outcome.APPLIED);

    fork.recoverCluster();

    assertThat(listReplayOutcomes(script, sameId)).containsExactly(Outcome.SKIPPED_ID_USED);
    assertThat(Entries.awaitReversalProof(script, 0, displaced).getDisposition())
        .isEqualTo(Disposition.KEPT);
    assertThat(listReplayOutcomes(script, sameReference))
        .containsExactly(Outcome.REJECTED_DUPLICATE_REPAYMENT);
    assertPaidAmount(script, 30);
  }

  /** The first displaced payment waits for funds, and the other branch's one overtakes it. */
  @Test
  void checksTheReferenceAgainInARetryPass() {
    var threeWay = new ScriptedCluster(7, BankSet.of(3, 4, 5, 6));
    List<Host> maliciousHosts = forkThreeWays(threeWay);
    Entries.saveEntry(threeWay, 0, createPayment(FIRST_GATEWAY, "drain", 100, NO_REFERENCE));
    Entries.saveCancellations(threeWay, 0, TwinFork.PADDING_GATEWAY, 10);
    List<EntryContent> payments =
        List.of(
            createPayment(FIRST_GATEWAY, "a", 30, REFERENCE),
            createPayment(SECOND_GATEWAY, "b", 30, REFERENCE));
    for (int index = 0; index < 2; index++) {
      assertThat(Entries.saveEntry(threeWay, 1 + index, payments.get(index)).outcome())
          .isEqualTo(Outcome.APPLIED);
      Entries.saveEntry(threeWay, 1 + index, createFunding(index));
    }

    maliciousHosts.forEach(Host::crashReplica);
    threeWay.healNetwork();
    threeWay.runUntilWritable(BankSet.of(0, 1, 2), 1);

    assertThat(payments.stream().map(payment -> listReplayOutcomes(threeWay, payment)))
        .containsExactlyInAnyOrder(
            List.of(Outcome.APPLIED),
            List.of(Outcome.SKIPPED_DEFERRED, Outcome.REJECTED_DUPLICATE_REPAYMENT));
    assertPaidAmount(threeWay, 130);
  }

  @Test
  void keepsADisplacedRejectionAndCancelAlthoughTheWinnerHasFunds() {
    TwinFork fork = TwinFork.startFork(script);
    EntryContent rejected = createPayment(FIRST_GATEWAY, "a", 150, NO_REFERENCE);
    assertOutcome(TwinFork.DISPLACED, rejected, Outcome.REJECTED_INSUFFICIENT_FUNDS);
    assertOutcome(TwinFork.DISPLACED, createCancel(FIRST_GATEWAY, "b"), Outcome.CANCELLED);
    assertOutcome(TwinFork.WINNER, createFunding(0), Outcome.APPLIED);

    fork.recoverCluster();

    assertThat(listReplayOutcomes(script, rejected))
        .containsExactly(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    assertOutcome(0, createPayment(SECOND_GATEWAY, "b", 10, NO_REFERENCE), Outcome.SKIPPED_ID_USED);
    assertPaidAmount(script, 0);
  }

  @Test
  void skipsADisplacedDuplicateWhoseOriginalTheWinnerCancelled() {
    TwinFork fork = TwinFork.startFork(script);
    EntryContent duplicate = createPayment(SECOND_GATEWAY, "b", 10, REFERENCE);
    assertOutcome(
        TwinFork.DISPLACED, createPayment(FIRST_GATEWAY, "a", 10, REFERENCE), Outcome.APPLIED);
    assertOutcome(TwinFork.DISPLACED, duplicate, Outcome.REJECTED_DUPLICATE_REPAYMENT);
    assertOutcome(TwinFork.WINNER, createCancel(FIRST_GATEWAY, "a"), Outcome.CANCELLED);

    fork.recoverCluster();

    assertThat(listReplayOutcomes(script, duplicate))
        .containsExactly(Outcome.SKIPPED_REFERENCE_UNPAID);
    assertOutcome(0, duplicate, Outcome.APPLIED);
    assertPaidAmount(script, 10);
  }

  /** Gives each honest replica its own instances of the malicious ones, and returns all those. */
  private static List<Host> forkThreeWays(ScriptedCluster threeWay) {
    threeWay.simulation.runUntilCommitted(2);
    Cluster cluster = threeWay.cluster;
    List<Host> originals = cluster.getHosts(cluster.getOptions().malicious());
    List<List<Host>> sides = new ArrayList<>();
    for (int bank = 0; bank < 3; bank++) {
      List<Host> side =
          new ArrayList<>(
              bank == 0 ? originals : originals.stream().map(cluster::addTwin).toList());
      side.add(threeWay.getHost(bank));
      sides.forEach(other -> cluster.getNetwork().partitionHosts(other, side, false));
      sides.add(side);
    }
    cluster.getHosts().forEach(Host::startReplica);
    threeWay.simulation.runFor(20_000);
    return cluster.getHosts().stream().filter(Host::isMalicious).toList();
  }

  private void setRole(int sequence, GatewayLimits.Role role) {
    var limits =
        new GatewayLimits(
            sequence + 1, role, 0, 1, GatewayLimits.NO_LIMIT, GatewayLimits.NO_LIMIT, 0);
    assertOutcome(
        0,
        new EntryContent(
            Ids.createAdminId(0), sequence, new Operation.LimitGateway(SECOND_GATEWAY, limits)),
        Outcome.APPLIED);
  }

  private void assertOutcome(int bank, EntryContent content, Outcome expected) {
    assertThat(executeEntry(script, bank, content)).isEqualTo(expected);
  }
}
