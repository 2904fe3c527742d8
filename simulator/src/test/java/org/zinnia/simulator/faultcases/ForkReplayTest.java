package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.SimulatedConsortium;

class ForkReplayTest {
  private static final int PAYER = Ids.createGatewayId(0, 1);
  private static final int ADMIN = Ids.createAdminId(0);

  private final ScriptedCluster script = TwinFork.createCluster();

  @Test
  void paysOnceIfTheWinnerAppliedATransferThatWasRejectedAndRepaid() {
    TwinFork fork = TwinFork.startFork(script);
    EntryContent payment = Entries.createTransfer(PAYER, 0, 2, 150);
    Receipt rejection = Entries.saveEntry(script, TwinFork.DISPLACED, payment);
    Entries.saveEntry(script, TwinFork.DISPLACED, createFunding(1));
    Receipt repayment =
        Entries.saveEntry(
            script, TwinFork.DISPLACED, Entries.createContent(PAYER, 1, payment.operation()));
    Entries.saveEntry(script, TwinFork.WINNER, createFunding(2));
    assertThat(Entries.saveEntry(script, TwinFork.WINNER, payment).outcome())
        .isEqualTo(Outcome.APPLIED);
    assertThat(rejection.outcome()).isEqualTo(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    assertThat(repayment.outcome()).isEqualTo(Outcome.APPLIED);
    fork.recoverCluster();

    assertReverted(rejection, Outcome.APPLIED);
    assertReverted(repayment, Outcome.REJECTED_DUPLICATE_REPAYMENT);
    assertCreditedAmount(2, 150);
  }

  @Test
  void revertsThePaymentWhoseIdTheWinnerUsedForAnotherPayee() {
    TwinFork fork = TwinFork.startFork(script);
    Receipt displaced =
        Entries.saveEntry(script, TwinFork.DISPLACED, Entries.createTransfer(PAYER, 0, 1, 30));
    Entries.saveEntry(script, TwinFork.WINNER, Entries.createTransfer(PAYER, 0, 2, 30));
    assertThat(Entries.getCreditedAmount(script.getHost(TwinFork.DISPLACED), 1)).isEqualTo(30);
    fork.recoverCluster();

    assertReverted(displaced, Outcome.APPLIED);
    assertCreditedAmount(1, 0);
    assertCreditedAmount(2, 30);
  }

  @Test
  void replaysNothingUnderAReplacedKeyButKeepsATransferAgainstARevocationThatIsNotFinal() {
    int contestedId = Ids.createGatewayId(0, 9);
    int revokedId = Ids.createGatewayId(0, 2);
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(
        script,
        TwinFork.DISPLACED,
        createRegistration(contestedId, SimulatedConsortium.getGatewayKey(contestedId)));
    Receipt contested =
        Entries.saveEntry(
            script, TwinFork.DISPLACED, Entries.createTransfer(contestedId, 0, 1, 10));
    Receipt revoked =
        Entries.saveEntry(script, TwinFork.DISPLACED, Entries.createTransfer(revokedId, 0, 1, 20));
    assertThat(Entries.getCreditedAmount(script.getHost(TwinFork.DISPLACED), 1)).isEqualTo(30);
    Entries.saveEntry(
        script,
        TwinFork.WINNER,
        createRegistration(contestedId, FakeSignatures.createKey("other")));
    Entries.saveEntry(
        script,
        TwinFork.WINNER,
        new EntryContent(ADMIN, 1, new Operation.RevokeGateway(revokedId)));
    fork.recoverCluster();

    assertThat(Entries.awaitReversalProof(script, TwinFork.WINNER, contested).current()).isNull();
    assertThat(Entries.awaitReversalProof(script, TwinFork.WINNER, revoked).getDisposition())
        .isEqualTo(Disposition.REPLAYED);
    assertThat(script.getHost(TwinFork.WINNER).getReplica().getGatewayKeys().getKey(revokedId))
        .isNull();
    assertCreditedAmount(1, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {TwinFork.WINNER, TwinFork.DISPLACED})
  void executesOnceWhenBothEpochsCopiesOfATransferAreSubmittedAgain(int bank) {
    TwinFork fork = TwinFork.startFork(script);
    EntryContent payment = Entries.createTransfer(PAYER, 0, 1, 30);
    Entries.saveEntry(script, bank, payment);
    fork.recoverCluster();
    Host host = script.getHost(1);
    long entryCount = script.getStatus(1).entryCount();
    long height = script.getHeight(1);

    Entries.submitEntries(
        host, List.of(Entries.signEntry(host, 0, payment), Entries.signEntry(host, 1, payment)));
    script.simulation.runUntilCommitted(5);

    assertThat(
            LongStream.rangeClosed(height + 1, script.getHeight(1))
                .mapToObj(host.getDisk()::getCommittedBlock))
        .anyMatch(block -> block.getOutcomes().length == 2);
    assertThat(script.getStatus(1).entryCount()).isEqualTo(entryCount);
    assertThat(Entries.findReceipt(host, payment))
        .extracting(Receipt::outcome)
        .isEqualTo(Outcome.APPLIED);
    assertCreditedAmount(1, 30);
  }

  @Test
  void keepsARejectionAfterTheAccountIsFunded() {
    EntryContent payment = Entries.createTransfer(PAYER, 0, 2, 150);
    Receipt rejection = Entries.saveEntry(script, 0, payment);
    assertThat(Entries.saveEntry(script, 0, createFunding(1)).outcome()).isEqualTo(Outcome.APPLIED);

    for (EntryContent retry : List.of(payment, Entries.createTransfer(PAYER, 0, 2, 5))) {
      Host host = script.getHost(1);
      Batch batch = Entries.submitEntries(host, List.of(Entries.signEntry(host, 0, retry)));
      script.simulation.runUntilCommitted(5);
      assertThat(host.getReplica().checkAdmission(batch, 0)).isEqualTo(Outcome.SKIPPED_ID_USED);
      assertThat(Entries.findReceipt(host, retry))
          .extracting(Receipt::content, Receipt::outcome)
          .containsExactly(rejection.content(), Outcome.REJECTED_INSUFFICIENT_FUNDS);
    }
    assertCreditedAmount(2, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void completesAReplayThatAnEpochChangeOrAPowerLossInterrupts(boolean isEpochChange) {
    int displacedCount = 34_000;
    BankSet honest = script.cluster.getHonestBanks();
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveCancellations(script, TwinFork.DISPLACED, PAYER, displacedCount);
    fork.healFork();
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.Proposal(Block block, Vote _)
                && block.header().epoch() == 1
                && block.header().height() > script.getDecision(0).winner().height() + 1);
    script.runUntilAll(
        honest,
        status ->
            status.epoch() == 1
                && status.entryCount() > script.getDecision(0).winner().entryCount());
    long expectedCount = script.getDecision(0).winner().entryCount() + displacedCount;
    assertThat(script.getStatus(0).entryCount()).isLessThan(expectedCount);
    assertThat(script.getStatus(0).isStale()).isTrue();

    if (isEpochChange) {
      script.freezeEpoch();
    } else {
      script.restartBanks(honest);
      script.removeFilters();
    }
    script.runUntilWritable(honest, isEpochChange ? 2 : 1);

    for (int bank : honest.toArray()) {
      assertThat(script.getStatus(bank).entryCount()).isEqualTo(expectedCount);
    }
    script.assertNothingIsDisplaced();
  }

  /** A crash keeps a random prefix of the unsynced writes, so each repetition can end elsewhere. */
  @Test
  void convergesAfterCrashesDuringTheRollback() {
    TwinFork fork = TwinFork.startFork(script);
    Receipt displaced =
        Entries.saveEntry(script, TwinFork.DISPLACED, Entries.createTransfer(PAYER, 0, 1, 30));
    Entries.saveEntry(
        script, TwinFork.WINNER, Entries.createTransfer(Ids.createGatewayId(0, 2), 0, 1, 20));
    fork.healFork();
    Host host = script.getHost(TwinFork.DISPLACED);
    MemoryDisk forkedDisk = host.getDisk().copyWithSignerState(null);
    BlockId displacedId = displaced.blockProof().header().computeId();
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);

    Set<BlockId> survivingTips = new HashSet<>();
    for (int repetition = 0; repetition < 40; repetition++) {
      host.crashReplica();
      script.restartWithDisk(
          host.getBank(), forkedDisk.copyWithSignerState(host.getDisk().getSignerState()));
      assertThat(Branch.isCommitted(host.getDisk(), displacedId)).isTrue();
      script.runUntil(() -> !Branch.isCommitted(host.getDisk(), displacedId));
      host.crashReplica();
      survivingTips.add(host.getDisk().getCommittedTip());
      host.startReplica();
      script.simulation.runUntilCommitted(1);
      assertCreditedAmount(1, 50);
    }

    assertThat(survivingTips).hasSizeGreaterThan(2);
    long height = script.getHeight(0);
    script.runUntilAll(
        script.cluster.getHonestBanks(), status -> status.checkpointHeight() > height);
    script.assertNothingIsDisplaced();
  }

  private void assertReverted(Receipt receipt, Outcome currentOutcome) {
    for (int bank : script.cluster.getHonestBanks().toArray()) {
      ReversalProof proof = Entries.awaitReversalProof(script, bank, receipt);
      assertThat(proof.getDisposition()).isEqualTo(Disposition.REVERTED);
      assertThat(proof.current()).extracting(Receipt::outcome).isEqualTo(currentOutcome);
    }
  }

  private void assertCreditedAmount(int payeeBank, long expected) {
    for (Host host : script.cluster.getHonestHosts()) {
      assertThat(Entries.getCreditedAmount(host, payeeBank)).isEqualTo(expected);
    }
  }

  /** Moves the opening balance of an account of {@code bank} to the payer's account. */
  private static EntryContent createFunding(int bank) {
    return Entries.createContent(
        Ids.createGatewayId(bank, 1),
        0,
        new Operation.Transfer(
            Ids.createAccountId(bank, 0),
            Ids.createAccountId(0, 0),
            SimulatedConsortium.OPENING_BALANCE,
            new UUID(0, bank)));
  }

  private static EntryContent createRegistration(int gatewayId, SigningKey key) {
    return new EntryContent(ADMIN, 0, new Operation.RegisterGateway(gatewayId, key.getPublicKey()));
  }
}
