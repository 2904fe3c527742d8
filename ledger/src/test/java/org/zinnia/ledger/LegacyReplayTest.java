package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.signEntry;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_GATEWAY_REVOKED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_USED;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;

class LegacyReplayTest {
  private static final PublicKey FIRST_KEY = FakeVerifier.createKey("first");

  private final TestChain chain = new TestChain(RuleVersion.VERSION_3);

  @Test
  void replaysWithoutSignatureChecksAndLeavesOutDuplicatesAndSkippedEntries() {
    var displaced =
        chain.displaceEntries(createPayment(0, 10), createPayment(70_000, 1), createPayment(1, 20));
    chain.executeEntries(createPayment(0, 10));
    chain.verifier.signatureCount = 0;
    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(130);
    assertThat(chain.verifier.signatureCount).isZero();
    assertThat(chain.committedReadHeights).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAMissingBlockAndContinuesOnceItIsStored(boolean isWinnerBlock) {
    var displaced =
        chain.displaceEntries(
            createPayment(2, 10), createPayment(0, 150, 7), createPayment(1, 50, 7));
    chain.executeEntries(createPayment(0, 20, 7));
    chain.beginEpoch(displaced);
    var id = isWinnerBlock ? chain.getCommittedId(1) : displaced.tip();
    var block = chain.blocks.remove(id);
    long balance = chain.getBalance(PAYER);

    assertThatThrownBy(chain::replayBlock)
        .isInstanceOfSatisfying(
            MissingBlockException.class,
            exception -> assertThat(exception.findBlockId(chain)).isEqualTo(id));
    assertThat(chain.getBalance(PAYER)).isEqualTo(balance);

    chain.blocks.put(id, block);
    var batches = chain.ledger.getReplayBatches();
    chain.blocks.clear();
    assertThat(Fixtures.decodeOutcomes(chain.ledger.execute(batches)))
        .containsExactly(APPLIED, SKIPPED_SEQUENCE_USED, REJECTED_DUPLICATE_REPAYMENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOneCommittedBlockForARejectionInAnOldBranch(boolean hasEntryIndex) {
    chain.hasEntryIndex = hasEntryIndex;
    var displaced = chain.displaceEntries(createPayment(0, 150, 7), createPayment(1, 50, 7));
    IntStream.range(0, 50).forEach(_ -> chain.executeEntries());
    chain.executeEntries(createPayment(0, 20, 7));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_SEQUENCE_USED, REJECTED_DUPLICATE_REPAYMENT);
    assertThat(Set.copyOf(chain.committedReadHeights)).hasSize(hasEntryIndex ? 1 : 51);
  }

  @Test
  void waitsForAnArchivedEntryIndexInsteadOfScanningTheWinner() {
    var displaced = chain.displaceEntries(createPayment(0, 150, 7), createPayment(1, 50, 7));
    IntStream.range(0, 50).forEach(_ -> chain.executeEntries());
    chain.executeEntries(createPayment(0, 20, 7));
    chain.isEntryIndexPending = true;
    assertThatThrownBy(() -> chain.replaySegments(displaced))
        .isInstanceOf(MissingBlockException.class);

    chain.isEntryIndexPending = false;

    assertThat(chain.finishReplay())
        .containsExactly(SKIPPED_SEQUENCE_USED, REJECTED_DUPLICATE_REPAYMENT);
    assertThat(Set.copyOf(chain.committedReadHeights)).hasSize(1);
  }

  @Test
  void paysOnceIfTheWinnerAppliedARejectedTransfer() {
    var displaced =
        chain.displaceEntries(
            createPayment(9, 1, 7),
            createPayment(0, 150, 7),
            createRefund(0, 100),
            createPayment(1, 150, 7),
            createPayment(2, 1, 8));
    chain.executeEntries(createRefund(0, 100), createPayment(0, 150, 7));
    chain.executeEntries(createRefund(1, 150));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(APPLIED, SKIPPED_SEQUENCE_USED, REJECTED_DUPLICATE_REPAYMENT, APPLIED);
    assertThat(chain.getBalance(PAYER)).isEqualTo(198);
    assertThat(chain.committedReadHeights).containsExactly(1L);
  }

  @Test
  void paysOnceIfTheWinnerAppliedACancelledTransfer() {
    var displaced = chain.displaceEntries(createEntry(GATEWAY, 0, CANCEL), createPayment(1, 10, 7));
    chain.executeEntries(createPayment(0, 10, 7));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_SEQUENCE_USED, REJECTED_DUPLICATE_REPAYMENT);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(110);
  }

  @Test
  void paysOnceIfAnotherDisplacedBranchAppliedACancelledTransfer() {
    var applying = chain.displaceEntries(createPayment(0, 10, 7));
    var cancelling =
        chain.displaceEntries(createEntry(GATEWAY, 0, CANCEL), createPayment(1, 10, 7));
    assertThat(chain.replaySegments(applying, cancelling))
        .containsExactly(APPLIED, SKIPPED_SEQUENCE_USED, REJECTED_DUPLICATE_REPAYMENT);
  }

  @Test
  void appliesTheRepaymentIfBothBranchesRejectedTheTransfer() {
    var displaced = chain.displaceEntries(createPayment(0, 150, 7), createPayment(1, 50, 7));
    chain.executeEntries(createPayment(0, 150, 7));
    assertThat(chain.replaySegments(displaced)).containsExactly(SKIPPED_SEQUENCE_USED, APPLIED);
  }

  @Test
  void rejectsEntriesOfAGatewayThatTheWinnerRevokedUnderTheOriginalRules() {
    chain.rules = RuleVersion.ORIGINAL;
    var displaced = chain.displaceEntries(createPayment(0, 5));
    chain.executeEntries(createEntry(ADMIN, 0, new Operation.RevokeGateway(GATEWAY)));
    assertThat(chain.replaySegments(displaced)).containsExactly(REJECTED_GATEWAY_REVOKED);
  }

  @Test
  void skipsAdminEntriesUnderAKeyWhoseRotationIsLostUnderTheOriginalRules() {
    chain.rules = RuleVersion.ORIGINAL;
    var displaced =
        chain.displaceEntries(
            createEntry(ADMIN, 0, new Operation.RotateAdminKey(FIRST_KEY)),
            signEntry(FIRST_KEY, ADMIN, 1, new Operation.RevokeGateway(GATEWAY)));
    chain.executeEntries(createEntry(ADMIN, 0, CANCEL));
    assertThat(chain.replaySegments(displaced)).containsExactly(SKIPPED_INVALID_SIGNATURE);
  }

  @Test
  void ignoresTheGapBound() {
    chain.executeEntries(createPayment(0, 100));
    chain.executeEntries(createEntry(GATEWAY, 65_537, CANCEL));
    var displaced = chain.rollBackTo(0);
    chain.executeEntries(createPayment(1, 100));
    assertThat(chain.replaySegments(displaced)).startsWith(SKIPPED_DEFERRED, CANCELLED);
  }

  @Test
  void skipsNumbersOutsideTheRangeInABlockThatAFaultyQuorumInvented() {
    var invented = new TestChain(RuleVersion.VERSION_3);
    invented.appendBlock(
        Fixtures.createLegacyBatches(
            List.of(createPayment(-2, 1), createPayment(Long.MAX_VALUE, 1)), 2),
        new byte[2],
        invented.rules);
    var tip = invented.chain.removeLast().getHeader().computeId();

    assertThat(invented.replaySegments(new DisplacedSegment(tip, 0, 0, true)))
        .containsExactly(Outcome.SKIPPED_SEQUENCE_GAP, Outcome.SKIPPED_SEQUENCE_GAP);
    assertThat(
            invented
                .restoreLedger(invented.ledger.takeSnapshot())
                .getGateway(GATEWAY)
                .usedIntervals())
        .isEmpty();
  }
}
