package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.BANK_COUNT;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYEE_GATEWAY;
import static org.zinnia.ledger.Fixtures.SECOND_GATEWAY;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createKeyedEntry;
import static org.zinnia.ledger.Fixtures.createKeyedPayment;
import static org.zinnia.ledger.Fixtures.createLegacyBatches;
import static org.zinnia.ledger.Fixtures.createMember;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.createTwoGatewayGenesis;
import static org.zinnia.ledger.Fixtures.listChunks;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_UNKNOWN_KEY;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_IMPORT_PHASE;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.testing.ExpectedFailure;

/** From version 3 to version 4. */
class UpgradeTest {
  private static final TestEntry COMPLETION =
      createEntry(ADMIN, 500, new Operation.CompleteImport());

  private final TestChain chain = new TestChain(createTwoGatewayGenesis(Retention.DEFAULT));

  @Test
  void needsNoImportOnAChainThatStartsAtVersion4() {
    assertThat(chain.checkAdmission(createPayment(0, 1), createImport(1, GATEWAY, 0)))
        .containsExactly(null, SKIPPED_WRONG_IMPORT_PHASE);
    assertThat(chain.executeEntries(createPayment(0, 1), createImport(1, GATEWAY, 0), COMPLETION))
        .containsExactly(APPLIED, SKIPPED_WRONG_IMPORT_PHASE, REJECTED_ALREADY_EXISTS);
    assertThat(chain.ledger.getUpgradeHeight()).isOne();
  }

  @Test
  void startsAtVersion4WithTheReplayOfItsFirstBlock() {
    assertThat(chain.replaySegments(chain.displaceEntries(createPayment(0, 1))))
        .containsExactly(APPLIED);
    assertThat(chain.ledger.takeSnapshot().isImportComplete(0)).isTrue();
  }

  @Test
  void executesNothingInTheUpgradeBlockAndNoOlderBlockAfterIt() {
    executeVersion3(createPayment(0, 10));
    var root = chain.getStateRoot();

    assertThat(chain.executeEntries(COMPLETION)).containsExactly(SKIPPED_DEFERRED);
    assertThatThrownBy(this::executeVersion3)
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("after the upgrade block");
    assertThat(chain.ledger.getUpgradeHeight()).isEqualTo(2);
    chain.rollBackTo(1);
    assertThat(chain.getStateRoot()).isEqualTo(root);
  }

  @Test
  void refusesABatchOfAnotherVersion() {
    assertThatThrownBy(() -> chain.executeBatches(createLegacyBatches(List.of(COMPLETION), 1)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("is not of rules=VERSION_5");
    assertThat(chain.ledger.getHeight()).isZero();
  }

  @Test
  void admitsOnlyImportsUntilTheBankCompletesThemAndNoneAfterwards() {
    upgradeAfter(createPayment(0, 10));

    assertThat(chain.checkAdmission(createKeyedPayment(GATEWAY, 1, 10, 0)))
        .containsExactly(SKIPPED_WRONG_IMPORT_PHASE);
    assertThat(
            chain.executeEntries(
                createKeyedPayment(GATEWAY, 1, 10, 0),
                createKeyedEntry(GATEWAY, 1, CANCEL),
                createKeyedEntry(GATEWAY, 1, new Operation.Malformed("7f"))))
        .containsOnly(SKIPPED_WRONG_IMPORT_PHASE);
    assertThat(
            chain.executeEntries(
                createImport(1, GATEWAY, 0), COMPLETION,
                createKeyedPayment(GATEWAY, 1, 10, 0), createKeyedPayment(GATEWAY, 2, 10, 0),
                createImport(3, GATEWAY, 0), createRefund(0, 1)))
        .containsExactly(
            APPLIED,
            APPLIED,
            SKIPPED_ID_USED,
            APPLIED,
            SKIPPED_WRONG_IMPORT_PHASE,
            SKIPPED_WRONG_IMPORT_PHASE);
    Ledger restored = chain.restoreLedger(chain.ledger.takeSnapshot());
    assertThat(IntStream.range(0, BANK_COUNT).filter(restored::isImportComplete))
        .containsExactly(0);
  }

  @Test
  void cancelsAnImportThatNamesNoOldEntryOfItsBank() {
    upgradeAfter(
        createPayment(0, 10),
        createRefund(0, 1),
        createEntry(ADMIN, 0, CANCEL),
        createEntry(GATEWAY, Claims.FIRST_SEQUENCE, new Operation.Claim(0, 5, 1)));

    assertThat(
            chain.executeEntries(
                createImport(1, GATEWAY, 1),
                createImport(2, GATEWAY, -1),
                createImport(3, PAYEE_GATEWAY, 0),
                createImport(4, ADMIN, 0),
                createImport(5, NEW_GATEWAY, 0),
                createImport(6, GATEWAY | Integer.MIN_VALUE, 0),
                createImport(7, GATEWAY, Claims.FIRST_SEQUENCE)))
        .containsOnly(CANCELLED);
    assertThat(chain.executeEntries(createImport(1, GATEWAY, 0))).containsExactly(SKIPPED_ID_USED);
  }

  @Test
  void rejectsAReferenceThatAnOlderBlockPaid() {
    upgradeAfter(createPayment(0, 10, 7), createPayment(1, 10, 7), createPayment(2, 500, 8));

    assertThat(
            chain.executeEntries(
                COMPLETION,
                createKeyedPayment(GATEWAY, 1, 10, 7),
                createKeyedPayment(GATEWAY, 2, 10, 8)))
        .containsExactly(APPLIED, REJECTED_DUPLICATE_REPAYMENT, APPLIED);
  }

  @Test
  void removesClaimsAndReservationsButNotUsedNumbersAtTheCompletion() {
    upgradeAfter(
        createEntry(GATEWAY, Claims.FIRST_SEQUENCE, new Operation.Claim(0, 5, 0)),
        createEntry(GATEWAY, 0, new Operation.Reservation(new UUID(0, 1), new UUID(0, 1), 0)));
    var importing = chain.restoreLedger(chain.ledger.takeSnapshot()).takeSnapshot();
    assertThat(listChunks(importing)).extracting(chunk -> (int) chunk[1]).containsSequence(6, 4, 5);

    chain.executeEntries(COMPLETION);

    assertThat(listChunks(chain.ledger.takeSnapshot()))
        .extracting(chunk -> (int) chunk[1])
        .doesNotContain(4, 5);
    assertThat(chain.ledger.getGateway(GATEWAY).isUsed(0)).isTrue();
    chain.rollBackTo(2);
    assertThat(chain.getStateRoot()).isEqualTo(importing.getStateRoot());
  }

  @Test
  void startsABankThatIsAddedLaterAsComplete() {
    upgradeAfter();
    chain.bankChanges = new BankChanges(List.of(createMember(BANK_COUNT)), List.of());
    chain.beginEpoch();

    assertThat(IntStream.rangeClosed(0, BANK_COUNT).filter(chain.ledger::isImportComplete))
        .containsExactly(BANK_COUNT);
  }

  @Test
  void replaysByVersion3AfterAnUpgradeBlockThatIsNotFinalAndThenByVersion4() {
    executeVersion3();
    executeVersion3(
        createEntry(GATEWAY, Claims.FIRST_SEQUENCE, new Operation.Claim(0, 5, 0)),
        createPayment(0, 10, 7));
    var old = chain.rollBackTo(1);
    chain.executeEntries();
    chain.rules = RuleVersion.VERSION_3;
    chain.beginEpoch(old);
    chain.rules = RuleVersion.CURRENT;
    assertThat(chain.finishReplay()).containsExactly(APPLIED, APPLIED);
    chain.executeEntries(
        Stream.of(createImport(1, GATEWAY, 0), COMPLETION, createKeyedPayment(GATEWAY, 2, 10, 7))
            .map(entry -> signForEpoch(1, entry))
            .toList());

    chain.beginEpoch(chain.rollBackTo(2));

    assertThat(chain.ledger.getReplayRules()).isEqualTo(RuleVersion.VERSION_3);
    assertThat(chain.replayBlock()).containsExactly(APPLIED, APPLIED);
    assertThat(chain.ledger.getReplayRules()).isEqualTo(RuleVersion.CURRENT);
    assertThat(chain.finishReplay())
        .containsExactly(APPLIED, APPLIED, REJECTED_DUPLICATE_REPAYMENT);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(110);
  }

  @Test
  void leavesOlderEntriesOutOfAReplayOfVersion4() {
    executeVersion3();
    executeVersion3(createPayment(0, 10), createEntry(ADMIN, 0, CANCEL));
    var hidden = chain.rollBackTo(1);
    chain.executeEntries();
    assertThat(chain.executeEntries(createImport(1, GATEWAY, 0))).containsExactly(CANCELLED);

    assertThat(chain.replaySegments(hidden)).isEmpty();
    assertThat(chain.getBalance(PAYEE)).isEqualTo(100);
  }

  /** This is safe only if an import that began before the replay cannot finish after it. */
  @Test
  @ExpectedFailure("the hidden transfer")
  void replaysAnOlderTransferOfABankThatHasImportedNothing() {
    executeVersion3();
    executeVersion3(createPayment(0, 10));
    var hidden = chain.rollBackTo(1);
    chain.executeEntries();

    assertThat(chain.replaySegments(hidden)).as("the hidden transfer").containsExactly(APPLIED);
  }

  @Test
  void leavesEntriesOfVersion4OutOfAnOlderReplay() {
    upgradeAfter();
    chain.executeEntries(COMPLETION, createPayment(0, 10));
    var displaced = chain.rollBackTo(1);
    chain.rules = RuleVersion.VERSION_3;

    chain.beginEpoch(displaced);

    assertThat(chain.ledger.isReplaying()).isFalse();
  }

  @Test
  void skipsTheImportOfARevokedGatewayInsteadOfRejectingIt() {
    upgradeAfter(createPayment(0, 10));
    var displaced = chain.displaceEntries(createImport(1, GATEWAY, 0));
    chain.executeOnWinner(
        /* isAttested= */ true, createEntry(ADMIN, 0, new Operation.RevokeGateway(SECOND_GATEWAY)));

    assertThat(chain.replaySegments(displaced)).containsExactly(SKIPPED_UNKNOWN_KEY);
    assertThat(
            chain.executeEntries(
                signForEpoch(1, createKeyedEntry(GATEWAY, 1, new Operation.Import(GATEWAY, 0)))))
        .containsExactly(APPLIED);
  }

  @Test
  void skipsTheImportOfAReadOnlyGatewayInsteadOfRejectingIt() {
    upgradeAfter(createPayment(0, 10));
    var displaced = chain.displaceEntries(createImport(1, GATEWAY, 0));
    chain.executeOnWinner(
        /* isAttested= */ true,
        Fixtures.createRoleChange(1, SECOND_GATEWAY, GatewayLimits.Role.READ_ONLY));

    assertThat(chain.replaySegments(displaced)).containsExactly(Outcome.SKIPPED_NOT_AUTHORIZED);
  }

  @Test
  void replaysNoCompletionOfAnAdminKeyWhoseReplacementIsAttested() {
    upgradeAfter(createPayment(0, 10));
    var displaced = chain.displaceEntries(COMPLETION, createKeyedPayment(GATEWAY, 1, 10, 0));
    chain.executeOnWinner(
        /* isAttested= */ true,
        createEntry(ADMIN, 0, new Operation.RotateAdminKey(FakeVerifier.createKey("new"))));

    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_INVALID_SIGNATURE, SKIPPED_WRONG_IMPORT_PHASE);
  }

  private void executeVersion3(TestEntry... entries) {
    chain.rules = RuleVersion.VERSION_3;
    chain.executeEntries(entries);
    chain.rules = RuleVersion.CURRENT;
  }

  private void upgradeAfter(TestEntry... oldEntries) {
    executeVersion3(oldEntries);
    chain.executeEntries();
  }

  private static TestEntry createImport(long key, int oldGatewayId, long oldSequence) {
    return createKeyedEntry(SECOND_GATEWAY, key, new Operation.Import(oldGatewayId, oldSequence));
  }
}
