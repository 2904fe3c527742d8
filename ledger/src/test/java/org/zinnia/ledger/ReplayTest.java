package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.OTHER_PAYEE;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.PAYER;
import static org.zinnia.ledger.Fixtures.UNOPENED;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.createRefund;
import static org.zinnia.ledger.Fixtures.createRegistration;
import static org.zinnia.ledger.Fixtures.createTransfer;
import static org.zinnia.ledger.Fixtures.signEntry;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_INVALID_SIGNATURE;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_EPOCH;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;

class ReplayTest {
  private static final PublicKey FIRST_KEY = FakeVerifier.createKey("first");
  private static final PublicKey SECOND_KEY = FakeVerifier.createKey("second");

  private final TestChain chain = new TestChain();

  @Test
  void replaysWithoutSignatureChecksAndRecordsUsedIdsAsSkips() {
    var displaced =
        chain.displaceEntries(
            createPayment(0, 10),
            createPayment(2, 1).withHorizon(1, chain.timeMillis),
            createPayment(1, 20));
    chain.executeEntries(createPayment(0, 10));
    chain.verifier.signatureCount = 0;
    assertThat(chain.replaySegments(displaced)).containsExactly(SKIPPED_ID_USED, APPLIED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(130);
    assertThat(chain.verifier.signatureCount).isZero();
    assertThat(chain.committedReadHeights).isEmpty();
  }

  @Test
  void needsNoReplayForBlocksWithoutResults() {
    chain.beginEpoch(chain.displaceEntries(createPayment(0, 1).withHorizon(1, chain.timeMillis)));
    assertThat(chain.ledger.isReplaying()).isFalse();
    assertThat(chain.ledger.getEpoch()).isEqualTo(1);
  }

  @Test
  void refusesOtherBlocksAndSnapshotsDuringTheReplay() {
    chain.beginEpoch(chain.displaceEntries(createPayment(0, 100)));
    assertThatThrownBy(() -> chain.executeEntries(signForEpoch(1, createPayment(1, 100))))
        .hasMessageContaining("not the next replay block");
    assertThatThrownBy(chain::executeEntries).isInstanceOf(InvalidDataException.class);
    assertThatThrownBy(chain.ledger::takeSnapshot).isInstanceOf(IllegalStateException.class);
    assertThat(chain.ledger.getReplayBlocksRemaining()).isEqualTo(1);
    assertThat(chain.finishReplay()).containsExactly(APPLIED);
    assertThat(chain.ledger.getReplayBlocksRemaining()).isZero();
  }

  @Test
  void staysInTheEpochIfADisplacedBlockIsMissing() {
    var displaced = chain.displaceEntries(createPayment(0, 1));
    chain.blocks.clear();
    assertThatThrownBy(() -> chain.beginEpoch(displaced))
        .hasMessageContaining("displaced header at height 1");
    assertThat(chain.ledger.getEpoch()).isZero();
  }

  @Test
  void reportsAMissingBlockAndContinuesOnceItIsStored() {
    var displaced =
        chain.displaceEntries(
            createPayment(2, 10), createPayment(0, 150, 7), createPayment(1, 50, 7));
    chain.executeEntries(createPayment(0, 20, 7));
    chain.beginEpoch(displaced);
    var id = displaced.tip();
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
        .containsExactly(APPLIED, SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT);
  }

  @Test
  void keepsRejectionsAndCancellationsAlthoughFundsExist() {
    var displaced = chain.displaceEntries(createPayment(0, 150), createEntry(GATEWAY, 1, CANCEL));
    chain.executeEntries(createRefund(0, 100));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(REJECTED_INSUFFICIENT_FUNDS, CANCELLED);
    assertThat(chain.getBalance(PAYER)).isEqualTo(200);
  }

  @Test
  void retriesATransferThatLacksFundsAfterTheOthers() {
    var displaced =
        chain.displaceEntries(createPayment(0, 60), createPayment(1, 40), createRefund(0, 70));
    chain.executeEntries(createPayment(2, 100));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(
            SKIPPED_DEFERRED,
            SKIPPED_DEFERRED,
            APPLIED,
            APPLIED,
            SKIPPED_DEFERRED,
            SKIPPED_DEFERRED,
            REJECTED_INSUFFICIENT_FUNDS);
    assertThat(chain.getBalance(PAYER)).isEqualTo(10);
    assertThat(chain.checkAdmission(signForEpoch(1, createPayment(1, 40))))
        .containsExactly(SKIPPED_ID_USED);
  }

  @Test
  void retriesWithoutReadingTheDisplacedBlocksAgain() {
    var displaced = chain.displaceEntries(createPayment(0, 60), createRefund(0, 70));
    chain.executeEntries(createPayment(1, 100));
    chain.beginEpoch(displaced);
    assertThat(chain.replayBlock()).containsExactly(SKIPPED_DEFERRED, APPLIED);
    chain.blocks.remove(displaced.tip());
    assertThat(chain.finishReplay()).containsExactly(APPLIED);
  }

  @Test
  void preparesInStepsAndContinuesAtAMissingBlock() {
    chain.executeEntries(createPayment(0, 1));
    chain.executeEntries(createPayment(1, 1));
    var displaced = chain.rollBackTo(0);
    chain.beginEpoch(displaced);
    FullBlock missing = chain.blocks.remove(displaced.tip());

    chain.ledger.prepareReplay(1);
    assertThatThrownBy(() -> chain.ledger.prepareReplay(1))
        .isInstanceOf(MissingBlockException.class);
    assertThat(chain.ledger.isReplayPrepared()).isFalse();

    chain.blocks.put(displaced.tip(), missing);
    chain.ledger.prepareReplay(1_000);
    assertThat(chain.ledger.isReplayPrepared()).isTrue();
    assertThat(chain.finishReplay()).containsExactly(APPLIED, APPLIED);
  }

  @Test
  void continuesAtABlockThatIsLostAfterTheFirstReplayBlock() {
    int entryCount = 40_000;
    for (int firstSequence = 0; firstSequence < entryCount; firstSequence += 1_000) {
      chain.executeEntries(
          IntStream.range(firstSequence, firstSequence + 1_000)
              .mapToObj(sequence -> createEntry(GATEWAY, sequence, CANCEL))
              .toArray(TestEntry[]::new));
    }
    var displaced = chain.rollBackTo(0);
    chain.beginEpoch(displaced);
    int replayedCount = chain.replayBlock().size();
    assertThat(chain.ledger.isReplayPrepared()).isTrue();
    FullBlock missing = chain.blocks.remove(displaced.tip());

    assertThatThrownBy(chain::replayBlock)
        .isInstanceOfSatisfying(
            MissingBlockException.class,
            exception -> assertThat(exception.findBlockId(chain)).isEqualTo(displaced.tip()));
    assertThat(chain.paymentIndex.getStatus().keyCount()).isEqualTo(replayedCount);

    chain.blocks.put(displaced.tip(), missing);
    assertThat(chain.finishReplay()).hasSize(entryCount - replayedCount).containsOnly(CANCELLED);
    assertThat(chain.paymentIndex.getStatus().keyCount()).isEqualTo(entryCount);
  }

  @Test
  void boundsTheRetryPasses() {
    long first = Ids.createAccountId(0, 100);
    int linkCount = 12;
    var longChain =
        new TestChain(createGenesis(new Genesis.AccountRange(first, linkCount + 1, EUR, 1, 0)));
    var displacedEntries = new ArrayList<TestEntry>();
    var winnerEntries = new ArrayList<TestEntry>();
    // Each account pays its predecessor, and only the last keeps its funds: one link for each pass.
    for (int link = 0; link < linkCount; link++) {
      displacedEntries.add(
          createEntry(GATEWAY, link, createTransfer(first + link + 1, first + link, 1)));
      winnerEntries.add(createEntry(GATEWAY, 100 + link, createTransfer(first + link, PAYEE, 1)));
    }
    var displaced = longChain.displaceEntries(displacedEntries.toArray(TestEntry[]::new));
    longChain.executeEntries(winnerEntries);
    var outcomes = longChain.replaySegments(displaced);
    assertThat(Collections.frequency(outcomes, APPLIED))
        .isEqualTo(1 + LedgerLimits.MAXIMUM_RETRY_PASSES);
    assertThat(Collections.frequency(outcomes, REJECTED_INSUFFICIENT_FUNDS)).isEqualTo(3);
  }

  @Test
  void paysOnceIfTheWinnerAppliedARejectedTransfer() {
    var displaced =
        chain.displaceEntries(
            createPayment(9, 1, 6),
            createPayment(0, 150, 7),
            createRefund(0, 100),
            createPayment(1, 150, 7),
            createPayment(2, 1, 8));
    chain.executeEntries(createRefund(0, 100), createPayment(0, 150, 7));
    chain.executeEntries(createRefund(1, 150));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(
            APPLIED, SKIPPED_ID_USED, SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT, APPLIED);
    assertThat(chain.getBalance(PAYER)).isEqualTo(198);
    assertThat(chain.committedReadHeights).isEmpty();
  }

  @Test
  void paysOnceIfTheWinnerAppliedACancelledTransfer() {
    var displaced = chain.displaceEntries(createEntry(GATEWAY, 0, CANCEL), createPayment(1, 10, 7));
    chain.executeEntries(createPayment(0, 10, 7));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(110);
  }

  @Test
  void paysOnceIfAnotherDisplacedBranchAppliedACancelledTransfer() {
    var applying = chain.displaceEntries(createPayment(0, 10, 7));
    var cancelling =
        chain.displaceEntries(createEntry(GATEWAY, 0, CANCEL), createPayment(1, 10, 7));
    assertThat(chain.replaySegments(applying, cancelling))
        .containsExactly(APPLIED, SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT);
  }

  @Test
  void appliesTheRepaymentIfBothBranchesRejectedTheTransfer() {
    var displaced = chain.displaceEntries(createPayment(0, 150, 7), createPayment(1, 50, 7));
    chain.executeEntries(createPayment(0, 150, 7));
    assertThat(chain.replaySegments(displaced)).containsExactly(SKIPPED_ID_USED, APPLIED);
  }

  @Test
  void skipsEntriesThatTheSurvivingGatewayKeyDidNotSign() {
    var displaced =
        chain.displaceEntries(
            createRegistration(0, NEW_GATEWAY, FIRST_KEY),
            signEntry(FIRST_KEY, NEW_GATEWAY, 0, createTransfer(PAYER, PAYEE, 5)));
    chain.executeEntries(createRegistration(1, NEW_GATEWAY, SECOND_KEY));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(REJECTED_ALREADY_EXISTS, SKIPPED_INVALID_SIGNATURE);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(100);
    assertThat(chain.paymentIndex.getStatus().keyCount()).isZero();
  }

  @Test
  void replaysARevocationAfterTheEntriesThatPrecededIt() {
    var displaced =
        chain.displaceEntries(
            createPayment(0, 5), createEntry(ADMIN, 0, new Operation.RevokeGateway(GATEWAY)));
    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED, APPLIED);
    assertThat(chain.ledger.getGatewayKeys().getKey(GATEWAY)).isNull();
  }

  @Test
  void executesAReplayedTransferOnceWhenItIsSignedAgain() {
    var payment = createPayment(0, 10);
    chain.replaySegments(chain.displaceEntries(payment));
    assertThat(chain.executeEntries(payment, signForEpoch(1, payment)))
        .containsExactly(SKIPPED_WRONG_EPOCH, SKIPPED_ID_USED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(110);
  }

  @Test
  void keepsTheWinnersContentUnderAContestedId() {
    var displaced = chain.displaceEntries(createPayment(0, 10));
    chain.executeEntries(createEntry(GATEWAY, 0, createTransfer(PAYER, OTHER_PAYEE, 10)));
    assertThat(chain.replaySegments(displaced)).containsExactly(SKIPPED_ID_USED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(100);
    assertThat(chain.getBalance(OTHER_PAYEE)).isEqualTo(110);
  }

  @Test
  void completesALongQueueAcrossASecondEpochChangeAndARestart() {
    int paymentCount = 80_000;
    var longChain =
        new TestChain(
            createGenesis(new Genesis.AccountRange(UNOPENED, 1, EUR, paymentCount + 1, 0)));
    var snapshot = longChain.ledger.takeSnapshot();
    for (int start = 0; start < paymentCount; start += 20_000) {
      longChain.executeEntries(
          IntStream.range(start, start + 20_000).mapToObj(ReplayTest::createUnitPayment).toList());
    }
    var firstDecision = longChain.beginEpoch(longChain.rollBackTo(0));
    assertThat(longChain.replayBlock()).hasSize(LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES);
    longChain.finishReplay();
    longChain.executeEntries(signForEpoch(1, createUnitPayment(paymentCount)));
    var secondDecision = longChain.beginEpoch(longChain.rollBackTo(1));
    assertThat(longChain.finishReplay())
        .filteredOn(outcome -> outcome != SKIPPED_ID_USED)
        .hasSize(paymentCount + 1 - LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES)
        .containsOnly(APPLIED);
    assertThat(longChain.getBalance(PAYEE)).isEqualTo(100 + paymentCount + 1);

    var restarted = longChain.restoreLedger(snapshot);
    for (FullBlock block : longChain.chain.subList(1, longChain.chain.size())) {
      if (restarted.getEpoch() < block.getHeader().epoch()) {
        restarted.beginEpoch(restarted.getEpoch() == 0 ? firstDecision : secondDecision, longChain);
      }
      assertThat(restarted.executeCertified(block)).isEqualTo(block.getOutcomes());
    }
    assertThat(restarted.takeSnapshot().getStateRoot()).isEqualTo(longChain.getStateRoot());
  }

  @Test
  void skipsNumbersOutsideTheRangeInABlockThatAFaultyQuorumInvented() {
    var invented = new TestChain();
    invented.appendBlock(
        Fixtures.createBatches(
            List.of(createEntry(ADMIN, -2, CANCEL), createEntry(ADMIN, Long.MAX_VALUE, CANCEL)), 2),
        new byte[2],
        invented.rules);
    var tip = invented.chain.removeLast().getHeader().computeId();

    assertThat(invented.replaySegments(new DisplacedSegment(tip, 0, 0, true)))
        .containsExactly(Outcome.SKIPPED_SEQUENCE_GAP, Outcome.SKIPPED_SEQUENCE_GAP);
    assertThat(
            invented
                .restoreLedger(invented.ledger.takeSnapshot())
                .getGateway(ADMIN)
                .usedIntervals())
        .isEmpty();
  }

  private static TestEntry createUnitPayment(long sequence) {
    return createEntry(GATEWAY, sequence, createTransfer(UNOPENED, PAYEE, 1));
  }
}
