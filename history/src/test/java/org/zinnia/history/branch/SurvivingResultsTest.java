package org.zinnia.history.branch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.TestChain;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * The key "reused" executes at height 1, below the fork at height 2, again in the replay at height
 * 4, and a third time at height 6. The horizon has passed each use before the next.
 */
class SurvivingResultsTest {
  private static final long FORK_HEIGHT = 2;
  private static final long END_HEIGHT = 5;

  private final TestChain chain = new TestChain();
  private final ChainStore store = chain.createStore();
  private final ResultReader reader = new ResultReader(store);
  private DisplacedBranch branch;

  @BeforeEach
  void createFork() {
    chain.commitBlock(0, createPayment(0, "reused"), Outcome.APPLIED);
    BlockHeader fork = chain.commitBlock(0, createPayment(0, "below"), Outcome.APPLIED);
    chain.horizonHeight = FORK_HEIGHT;
    BlockHeader displaced =
        chain.storeBlock(fork, 0, createPayment(0, "reused"), Outcome.APPLIED).getHeader();
    chain.commitBlock(0, createPayment(1, "of another bank"), Outcome.APPLIED);
    chain.flags = BlockHeader.REPLAY;
    chain.commitBlock(1, createPayment(0, "reused"), Outcome.APPLIED);
    chain.flags = 0;
    chain.commitBlock(1, createPayment(0, "resubmitted"), Outcome.APPLIED);
    chain.horizonHeight = END_HEIGHT;
    chain.commitBlock(1, createPayment(0, "reused"), Outcome.APPLIED);
    chain.commitBlock(1, createPayment(0, "late"), Outcome.APPLIED);
    var vote =
        new Vote(Statement.forBlock(StatementKind.COMMIT, displaced), 0, TestChain.SIGNATURE);
    branch = new DisplacedBranch(vote.toCertificate(), List.of(displaced.computeId()), 0);
  }

  @Test
  void findsTheFirstUseAboveTheFork() {
    assertThat(listHeights(SurvivingResults.createCurrent(reader, branch, 0)))
        .containsExactly(7L, 4L, -1L, -1L, 5L);
  }

  /** All blocks have the time 0, which every horizon above height 0 has expired. */
  @Test
  void takesNoLaterOrderWithTheSameIdForTheDisplacedOne() {
    SurvivingResults results = SurvivingResults.createCurrent(reader, branch, 0);
    BlockHeader displaced = store.getHeader(branch.getTip());

    assertThat(results.findOrderResult(createPayment(0, "late").getKey(), displaced)).isNull();
    assertThat(
            results
                .findOrderResult(createPayment(0, "reused").getKey(), displaced)
                .getHeader()
                .height())
        .isEqualTo(4);
  }

  @Test
  void readsTheReplayOnceTheIndexHasDroppedIt() {
    chain.paymentIndex.forgetPayments(END_HEIGHT);

    assertThat(listHeights(SurvivingResults.createCurrent(reader, branch, END_HEIGHT)))
        .containsExactly(7L, 4L, -1L, -1L, 5L);
  }

  @Test
  void givesTheSameBoundedResultsWithAndWithoutTheIndex() {
    SurvivingResults results = SurvivingResults.createBounded(reader, branch, END_HEIGHT);
    assertThat(listHeights(results)).containsExactly(-1L, 4L, -1L, -1L, 5L);

    chain.paymentIndex.reset(7);

    assertThat(listHeights(SurvivingResults.createBounded(reader, branch, END_HEIGHT)))
        .containsExactly(-1L, 4L, -1L, -1L, 5L);
  }

  @Test
  void doesNotMistakeAnIncompleteIndexForAnUnusedId() {
    chain.paymentIndex.reset(7);

    assertThatThrownBy(() -> listHeights(SurvivingResults.createCurrent(reader, branch, 0)))
        .isInstanceOf(DataUnavailableException.class);
    assertThatThrownBy(() -> reader.requireCommittedResult(createPayment(0, "late").getKey(), 0))
        .isInstanceOf(DataUnavailableException.class);
  }

  @Test
  void findsAPaidReferenceOnlyForItsBankAndAboveTheForgottenHeight() {
    var transfer = (Operation.Transfer) createPayment(0, "resubmitted").operation();

    assertThat(reader.requirePaidResult(0, transfer.reference(), 4).getHeader().height())
        .isEqualTo(5);
    assertThat(reader.requirePaidResult(0, transfer.reference(), 5)).isNull();
    assertThat(reader.requirePaidResult(1, transfer.reference(), 0)).isNull();
  }

  /** Returns -1 for an unused key of bank 0. */
  private static List<Long> listHeights(SurvivingResults results) {
    return List.of("late", "reused", "below", "of another bank", "resubmitted").stream()
        .map(key -> results.findResult(createPayment(0, key).getKey()))
        .map(result -> result == null ? -1 : result.getHeader().height())
        .toList();
  }

  private static EntryContent createPayment(int bank, String key) {
    return new EntryContent(
        Ids.createGatewayId(bank, 1),
        EntryId.fromKey(key),
        new Operation.Transfer(0, 1, 1, new UUID(1, key.hashCode())));
  }
}
