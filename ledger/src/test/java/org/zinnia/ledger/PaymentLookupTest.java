package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.createBatches;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.decodeOutcomes;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.IndexUnavailableException;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;

/** How the ledger combines its table with the index. */
class PaymentLookupTest {
  /** It has from 1 to 8 keys. */
  private static final KeyTableLimits BOUNDED_TABLE = new KeyTableLimits(2, 1, 4);

  private final TestChain chain = new TestChain(createGenesis(), BOUNDED_TABLE);

  @Test
  void takesOldKeysFromTheLookupAndNewerOnesFromTheTable() {
    executePayments(1, 5);
    var batches =
        createBatches(
            List.of(
                createPayment(1, 1),
                createPayment(9, 1, 2),
                createPayment(5, 1),
                createPayment(8, 1)),
            3);
    var lookups = batches.stream().map(this::lookUpBatch).toList();
    chain.ledger.execute(createBatches(List.of(createPayment(5, 1)), 1), 0, chain.rules);
    // An index without keys would give other outcomes, if the ledger read it.
    chain.ledger.setPaymentIndex(new MemoryPaymentIndex());

    assertThat(lookups).allMatch(chain.ledger::isLookupUsable);
    assertThat(
            decodeOutcomes(
                chain.ledger.execute(batches, lookups, 0, chain.rules, chain.limitFinality)))
        .containsExactly(SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT, SKIPPED_ID_USED, APPLIED);
  }

  @Test
  void readsTheIndexAgainForALookupThatIsOlderThanTheTable() {
    var batches = createBatches(List.of(createPayment(1, 1)), 1);
    BatchLookup lookup = lookUpBatch(batches.getFirst());
    assertThat(chain.ledger.isLookupUsable(null)).isTrue();
    executePayments(1, 5);

    assertThat(chain.ledger.isLookupUsable(null)).isFalse();
    assertThat(chain.ledger.isLookupUsable(lookup)).isFalse();
    assertThat(
            decodeOutcomes(
                chain.ledger.execute(
                    batches, List.of(lookup), 0, chain.rules, chain.limitFinality)))
        .containsExactly(SKIPPED_ID_USED);
  }

  @Test
  void voidsALookupOfABranchThatWasRolledBack() {
    executePayments(1, 3);
    BatchLookup lookup = lookUpBatch(createBatches(List.of(createPayment(2, 1)), 1).getFirst());
    chain.rollBackTo(1);
    assertThat(chain.ledger.isLookupUsable(lookup)).isFalse();
    executePayments(3, 4);

    assertThat(chain.ledger.isLookupUsable(lookup)).isFalse();
  }

  @Test
  void followsButDoesNotDecideWithAnIncompleteIndex() {
    executePayments(1, 3);
    Ledger follower = chain.restoreLedger(chain.ledger.takeSnapshot());
    var emptyIndex = new MemoryPaymentIndex();
    emptyIndex.reset(2);
    follower.setPaymentIndex(emptyIndex);
    var root = chain.getStateRoot();
    var batches =
        createBatches(List.of(createPayment(1, 1), createPayment(9, 1, 2), createPayment(8, 1)), 3);

    assertThat(follower.canDecideIds()).isFalse();
    assertThatThrownBy(() -> follower.execute(batches, 0, chain.rules))
        .isInstanceOf(IndexUnavailableException.class);
    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(root);

    byte[] outcomes = chain.executeBatches(batches);
    assertThat(follower.executeCertified(chain.chain.getLast())).isEqualTo(outcomes);
    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  @Test
  void followsAReplayWithoutAnIndex() {
    var displaced =
        chain.displaceEntries(
            createPayment(1, 1),
            createPayment(7, 1, 2),
            createPayment(8, 1, 2),
            createPayment(9, 1));
    executePayments(1, 3);
    Ledger follower =
        Ledger.fromSnapshot(
            chain.ledger.takeSnapshot(),
            chain.certificateVerifier,
            new GatewayKeys(chain.certificateVerifier));
    follower.beginEpoch(chain.beginEpoch(displaced), chain);

    assertThat(chain.finishReplay())
        .containsExactly(
            SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT, REJECTED_DUPLICATE_REPAYMENT, APPLIED);
    assertThatThrownBy(() -> follower.execute(follower.getReplayBatches()))
        .isInstanceOf(IndexUnavailableException.class);
    assertThat(follower.executeCertified(chain.chain.getLast()))
        .isEqualTo(chain.chain.getLast().getOutcomes());
    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  @Test
  void findsInAnAuditThatACertifiedBlockRepeatsAnIdOrAReference() {
    executePayments(1, 3);
    Ledger auditor = chain.restoreLedger(chain.ledger.takeSnapshot());
    chain.appendBlock(
        createBatches(List.of(createPayment(1, 1), createPayment(9, 1, 2)), 2),
        new byte[2],
        chain.rules);

    assertThat(decodeOutcomes(auditor.executeAudited(chain.chain.getLast().retainResults())))
        .containsExactly(SKIPPED_ID_USED, REJECTED_DUPLICATE_REPAYMENT);
  }

  /** The index has the losing branch, and a copy executes the winner and the replay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void previewsAReplayOnlyWhileTheWinnerFitsInTheTable(boolean isWinnerLong) {
    executePayments(1, 4);
    Ledger winner = chain.ledger.createCopy(chain.ledger.getGatewayKeys().createPrivateKeys());
    executePayments(4, 7);
    var displaced = new DisplacedSegment(chain.getCommittedId(6), 3, 3, true);
    var winnerBlocks = new ArrayList<List<Batch>>();

    for (int key = 6; key < (isWinnerLong ? 16 : 7); key++) {
      winnerBlocks.add(createBatches(List.of(createPayment(key, 1)), 1));
      winner.executeCertified(winnerBlocks.getLast(), new byte[1], 0, chain.rules);
    }
    Ledger preview = winner.createCopy(winner.getGatewayKeys());
    var winnerChain = new TestChain();
    LongStream.range(0, winner.getHeight()).forEach(_ -> winnerChain.executeEntries());
    preview.beginEpoch(
        new ReplayPlan(winnerChain.chain.getLast().getHeader(), List.of(displaced), 0, chain.rules),
        chain);

    if (isWinnerLong) {
      assertThatThrownBy(() -> preview.execute(preview.getReplayBatches()))
          .isInstanceOf(IndexUnavailableException.class);
      chain.rollBackTo(3);
      winnerBlocks.forEach(chain::executeBatches);
      preview.setIndexedHeight(preview.getHeight());
    }

    assertThat(decodeOutcomes(preview.execute(preview.getReplayBatches())))
        .containsExactly(APPLIED, APPLIED, SKIPPED_ID_USED);
  }

  /** The original undoes, replaces and then evicts the keys of the segments that both have. */
  @Test
  void keepsTheKeysOfACopyWhileTheOriginalChanges() {
    chain.ledger.retainUnindexedKeys();
    executePayments(1, 2);
    var uncommitted = createBatches(List.of(createPayment(2, 1), createPayment(3, 1)), 2);
    byte[] outcomes = chain.ledger.execute(uncommitted, 0, chain.rules);
    Ledger copy = chain.ledger.createCopy(chain.ledger.getGatewayKeys().createPrivateKeys());

    chain.ledger.undo(uncommitted, outcomes);
    executePayments(4, 12);

    var batches =
        createBatches(
            IntStream.rangeClosed(1, 4).mapToObj(key -> createPayment(key, 1)).toList(), 4);
    assertThat(decodeOutcomes(copy.execute(batches, 0, chain.rules)))
        .containsExactly(SKIPPED_ID_USED, SKIPPED_ID_USED, SKIPPED_ID_USED, APPLIED);
  }

  @Test
  void keepsAllKeysOfABranchThatIsExecutedWithoutAnUndoLimit() {
    var outcomes = new ArrayList<Outcome>();

    chain.ledger.runWithoutUndoLimit(
        () ->
            IntStream.rangeClosed(0, 20)
                .mapToObj(key -> createBatches(List.of(createPayment(key % 20, 1)), 1))
                .forEach(
                    batches ->
                        outcomes.addAll(
                            decodeOutcomes(chain.ledger.execute(batches, 0, chain.rules)))));

    assertThat(outcomes).endsWith(APPLIED, SKIPPED_ID_USED);
  }

  /** Executes one block for each key, which is also the reference. */
  private void executePayments(int startKey, int endKey) {
    IntStream.range(startKey, endKey).forEach(key -> chain.executeEntries(createPayment(key, 1)));
  }

  private BatchLookup lookUpBatch(Batch batch) {
    return chain.ledger.prepareLookup(batch).get().getIfPresent();
  }
}
