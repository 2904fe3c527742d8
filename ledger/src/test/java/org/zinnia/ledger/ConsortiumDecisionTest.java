package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.BANK_COUNT;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.UNOPENED;
import static org.zinnia.ledger.Fixtures.createApprovals;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createMember;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.createTransfer;
import static org.zinnia.ledger.Fixtures.getDefaultKey;
import static org.zinnia.ledger.Fixtures.signEntry;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.ledger.Fixtures.withholdCommit;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_LIMIT_EXCEEDED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_NOT_AUTHORIZED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_BANK_SUSPENDED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_UNKNOWN_KEY;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BankChanges;

class ConsortiumDecisionTest {
  private static final PublicKey RESET_KEY = FakeVerifier.createKey("reset");
  private static final BankChanges RESET =
      new BankChanges(List.of(), List.of(new BankChanges.KeyReset(0, RESET_KEY, null)));

  private final TestChain chain = new TestChain();

  @Test
  void suspendsOnlyTheTransfersThatABankSends() {
    TestEntry[] approvals = decideSuspension(true, 1);
    assertThat(chain.executeEntries(approvals[0], approvals[1], createPayment(0, 1), approvals[2]))
        .containsOnly(APPLIED);
    assertThat(
            chain.executeEntries(
                createPayment(1, 1),
                createRefund(0, 1),
                createEntry(GATEWAY, 2, CANCEL),
                createEntry(ADMIN, 9, new Operation.OpenAccount(UNOPENED, EUR))))
        .containsExactly(SKIPPED_BANK_SUSPENDED, APPLIED, CANCELLED, APPLIED);
    assertThat(chain.checkAdmission(createPayment(1, 1))).containsExactly(SKIPPED_BANK_SUSPENDED);

    chain.executeEntries(decideSuspension(false, 2));
    assertThat(chain.executeEntries(createPayment(1, 1))).containsExactly(APPLIED);
  }

  @Test
  void keepsTheLatestDecisionInAnyOrder() {
    chain.executeEntries(decideSuspension(true, 2));

    assertThat(chain.executeEntries(decideSuspension(false, 1)))
        .containsOnly(REJECTED_ALREADY_EXISTS);
    assertThat(
            chain.executeEntries(
                decideSuspension(false, LedgerLimits.MAXIMUM_VERSION_LEAD_MILLIS + 1)))
        .containsOnly(REJECTED_MALFORMED);
    assertThat(
            chain.executeEntries(
                createEntry(Ids.createAdminId(3), 0, new Operation.ApproveSuspension(0, true, 2)),
                createPayment(0, 1)))
        .containsExactly(APPLIED, SKIPPED_BANK_SUSPENDED);
  }

  @Test
  void countsOneApprovalForEachBankAndEpoch() {
    TestEntry[] approvals = decideSuspension(true, 1);
    Operation approval = approvals[0].content().operation();
    assertThat(
            chain.executeEntries(
                approvals[0],
                approvals[1],
                createEntry(ADMIN, 7, approval),
                createEntry(GATEWAY, 7, approval)))
        .containsExactly(APPLIED, APPLIED, REJECTED_ALREADY_EXISTS, REJECTED_NOT_AUTHORIZED);
    chain.beginEpoch();

    assertThat(
            chain.executeEntries(
                signForEpoch(1, approvals[2]), signForEpoch(1, createPayment(0, 1))))
        .containsOnly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertsASavedPaymentOnlyForAnAttestedSuspension(boolean isAttested) {
    var displaced = chain.displaceEntries(createPayment(0, 10));
    chain.executeOnWinner(isAttested, decideSuspension(true, 1));
    chain.executeEntries(decideSuspension(!isAttested, 2));

    assertThat(chain.replaySegments(displaced))
        .containsExactly(isAttested ? SKIPPED_BANK_SUSPENDED : APPLIED);
  }

  @Test
  void skipsAPreparedOnlyTransferOfASuspendedBank() {
    var displaced = chain.displaceEntries(createPayment(0, 10));
    chain.executeEntries(decideSuspension(true, 1));

    assertThat(chain.replaySegments(withholdCommit(displaced)))
        .containsExactly(SKIPPED_BANK_SUSPENDED);
  }

  @Test
  void countsTheApprovalsOfBothBranchesAgainstTheOldNumberOfBanks() {
    TestEntry[] approvals = decideSuspension(true, 1);
    var displaced = chain.displaceEntries(approvals[0], approvals[1]);
    chain.executeEntries(approvals[2]);
    chain.bankChanges = new BankChanges(List.of(createMember(BANK_COUNT)), List.of());
    chain.replaySegments(displaced);

    // Five banks have a quorum of four.
    Arrays.stream(decideSuspension(false, 2))
        .forEach(approval -> chain.executeEntries(signForEpoch(1, approval)));
    TestEntry payment = signForEpoch(1, createPayment(0, 1));
    TestEntry newBanksApproval =
        signForEpoch(
            1,
            createEntry(
                Ids.createAdminId(BANK_COUNT), 0, new Operation.ApproveSuspension(0, false, 2)));
    assertThat(chain.executeEntries(payment, newBanksApproval, payment))
        .containsExactly(SKIPPED_BANK_SUSPENDED, APPLIED, APPLIED);
  }

  @Test
  void lowersACreditLimitBelowThePresentDebt() {
    chain.executeEntries(createApprovals(0, new Operation.ApproveCreditLimit(PAYER, 50, 1)));
    assertThat(chain.executeEntries(createPayment(0, 151), createPayment(1, 150)))
        .containsExactly(REJECTED_INSUFFICIENT_FUNDS, APPLIED);
    chain.executeEntries(createApprovals(1, new Operation.ApproveCreditLimit(PAYER, 10, 2)));

    Account account = chain.restoreLedger(chain.ledger.takeSnapshot()).getAccount(PAYER);
    assertThat(account).isEqualTo(new Account(PAYER, EUR, -50, 10));
    assertThat(List.of(0, 1, 2, 3))
        .map(height -> chain.ledger.findCreditLimit(account, height))
        .containsExactly(0L, 50L, 50L, 10L);
    assertThat(chain.executeEntries(createRefund(0, 40), createPayment(2, 1)))
        .containsExactly(APPLIED, REJECTED_INSUFFICIENT_FUNDS);
  }

  @Test
  void keepsACreditLimitThatIsCopiedAheadOfItsAccount() {
    TestEntry[] approvals = createApprovals(1, new Operation.ApproveCreditLimit(UNOPENED, 50, 1));
    chain.executeEntries(createEntry(ADMIN, 0, new Operation.OpenAccount(UNOPENED, EUR)));
    chain.executeEntries(approvals);
    chain.executeEntries(createEntry(GATEWAY, 0, createTransfer(UNOPENED, PAYEE, 50)));
    var displaced = chain.rollBackTo(0);

    assertThat(chain.executeEntries(approvals)).containsOnly(SKIPPED_UNKNOWN_KEY);
    assertThat(chain.replaySegments(displaced)).hasSize(5).containsOnly(APPLIED);
  }

  @Test
  void countsNoApprovalOfAKeyWhoseReplacementIsAttested() {
    var displaced = chain.displaceEntries(decideSuspension(true, 1));
    chain.executeOnWinner(
        /* isAttested= */ true, createEntry(ADMIN, 9, new Operation.RotateAdminKey(RESET_KEY)));

    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_INVALID_SIGNATURE, APPLIED, APPLIED);
  }

  /** The displaced branch extends the winner, so its fork is at the height of the reset. */
  @Test
  void leavesAnAttackerNothingAfterAReset() {
    var displaced =
        chain.displaceEntries(
            createRegistration(0, NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)),
            createEntry(
                ADMIN, 1, new Operation.RotateAdminKey(FakeVerifier.createKey("attacker"))));
    chain.bankChanges = RESET;

    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED, SKIPPED_INVALID_SIGNATURE);
    assertThat(chain.ledger.getGateway(NEW_GATEWAY).isRevoked()).isTrue();
    assertThat(chain.ledger.getGatewayKeys().getKey(ADMIN)).isEqualTo(RESET_KEY);
    assertThat(chain.ledger.getAdminKeys(0).getFirst()).isEqualTo(RESET_KEY);
  }

  @Test
  void grantsTheLimitsThatAStolenAdminKeyExhaustedAgainAtAReset() {
    int gatewayCount = LedgerLimits.MAXIMUM_GATEWAYS_PER_BANK;
    int blockLimit = LedgerLimits.MAXIMUM_NEW_KEYS_PER_BANK_AND_BLOCK;
    List<Outcome> outcomes = List.of();
    for (int start = 0; start < gatewayCount; start += blockLimit) {
      outcomes =
          chain.executeEntries(
              IntStream.range(start, start + blockLimit)
                  .mapToObj(
                      index ->
                          createRegistration(
                              index, NEW_GATEWAY + index, getDefaultKey(NEW_GATEWAY + index)))
                  .toList());
    }
    assertThat(outcomes).endsWith(REJECTED_LIMIT_EXCEEDED);
    assertThat(
            chain.executeEntries(
                IntStream.rangeClosed(0, LedgerLimits.MAXIMUM_ADMIN_INTERVALS)
                    .mapToObj(index -> createEntry(ADMIN, 2L * (gatewayCount + index), CANCEL))
                    .toList()))
        .endsWith(CANCELLED, Outcome.SKIPPED_SEQUENCE_GAP);
    chain.bankChanges = RESET;
    chain.beginEpoch();

    int gatewayId = NEW_GATEWAY + gatewayCount;
    var registration = new Operation.RegisterGateway(gatewayId, getDefaultKey(gatewayId));
    var approval = new Operation.ApproveDeadlines();
    List<Batch> batches =
        Fixtures.createBatches(
            List.of(
                signEntry(1, RESET_KEY, new EntryContent(ADMIN, gatewayCount, registration)),
                signEntry(1, RESET_KEY, new EntryContent(ADMIN, 1L << 60, approval))),
            2);
    Ledger restored = chain.restoreLedger(chain.ledger.takeSnapshot());
    assertThat(Fixtures.decodeOutcomes(restored.execute(batches))).containsOnly(APPLIED);
    assertThat(Fixtures.decodeOutcomes(chain.executeBatches(batches))).containsOnly(APPLIED);
    assertThat(chain.restoreLedger(restored.takeSnapshot()).takeSnapshot().getStateRoot())
        .isEqualTo(chain.getStateRoot());
  }

  @Test
  void replaysTheNewKeysEntriesFromAForkAtTheReset() {
    chain.executeEntries();
    chain.bankChanges = RESET;
    chain.beginEpoch();
    var registration =
        new EntryContent(
            ADMIN, 0, new Operation.RegisterGateway(NEW_GATEWAY, getDefaultKey(NEW_GATEWAY)));

    assertThat(chain.replaySegments(chain.displaceEntries(signEntry(1, RESET_KEY, registration))))
        .containsExactly(APPLIED);
    assertThat(chain.ledger.getGateway(NEW_GATEWAY).isRevoked()).isFalse();
  }

  @Test
  void boundsTheApprovalsOfABankInABlockAndInAnEpoch() {
    int blockLimit = LedgerLimits.MAXIMUM_CONTROL_ENTRIES_PER_BANK_AND_BLOCK;
    List<TestEntry> approvals =
        IntStream.rangeClosed(0, LedgerLimits.MAXIMUM_APPROVALS_PER_BANK)
            .mapToObj(version -> decideSuspension(true, version)[0])
            .toList();
    for (int start = 0; start < LedgerLimits.MAXIMUM_APPROVALS_PER_BANK; start += blockLimit) {
      assertThat(chain.executeEntries(approvals.subList(start, start + blockLimit + 1)))
          .endsWith(APPLIED, SKIPPED_DEFERRED);
    }

    assertThat(chain.executeEntries(approvals.getLast())).containsExactly(REJECTED_LIMIT_EXCEEDED);
  }

  /** Each entry's sequence number is the version. */
  private static TestEntry[] decideSuspension(boolean isSuspended, long version) {
    return createApprovals(version, new Operation.ApproveSuspension(0, isSuspended, version));
  }
}
