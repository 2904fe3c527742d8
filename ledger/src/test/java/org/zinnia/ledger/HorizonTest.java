package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.CANCEL;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.createApprovals;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createKeyedEntry;
import static org.zinnia.ledger.Fixtures.createKeyedPayment;
import static org.zinnia.ledger.Fixtures.createTwoGatewayGenesis;
import static org.zinnia.ledger.Fixtures.listChunks;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_HORIZON;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.ClosedEpochExpiry;
import org.zinnia.testing.ExpectedFailure;

/** The retention is 24 hours and 4 entries, so each block with a result can get a mark. */
class HorizonTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long DAY = 24 * HOUR;
  private static final Retention RETENTION = new Retention(DAY, 4);
  private static final TestEntry PAYMENT = createKeyedPayment(GATEWAY, 0, 10, 7);

  private final TestChain chain = new TestChain(createTwoGatewayGenesis(RETENTION));
  private final List<BlockHeader> winners = new ArrayList<>();
  private long nextKey = 1;

  @Test
  void movesOnlyOnceBothTheTimeAndTheCountHavePassed() {
    executeCancels(HOUR, 1);
    executeCancels(100 * DAY, 3);
    assertThat(chain.ledger.getHorizon()).as("without the count").isEqualTo(Horizon.ZERO);
    chain.rollBackTo(1);
    executeCancels(HOUR + DAY, 100);
    assertThat(chain.ledger.getHorizon()).as("without the time").isEqualTo(Horizon.ZERO);

    executeCancels(HOUR + DAY + 1, 0);

    assertThat(chain.ledger.getHorizon()).isEqualTo(new Horizon(1, 2 * HOUR));
    assertThat(chain.ledger.getForgottenHeight()).isZero();
  }

  @Test
  void movesToTheNewestEligibleMarkAtMostOnceAMinute() {
    executeCancels(0, 1);
    executeCancels(HOUR, 1);
    executeCancels(2 * HOUR, 1);
    executeCancels(DAY + 2 * HOUR, 4);
    assertThat(chain.ledger.getHorizon().height()).isEqualTo(2);
    executeCancels(DAY + 2 * HOUR + 59_999, 0);
    assertThat(chain.ledger.getHorizon().height()).isEqualTo(2);

    executeCancels(DAY + 2 * HOUR + 60_000, 0);

    assertThat(chain.ledger.getHorizon().height()).isEqualTo(3);
    assertThat(chain.ledger.getForgottenHeight()).isEqualTo(2);
  }

  @Test
  void refusesASignatureBeforeItForgetsTheIdThatItRepeats() {
    chain.executeEntries(PAYMENT);
    executeCancels(2 * DAY, 4);
    assertThat(
            chain.executeEntries(
                PAYMENT,
                PAYMENT.withHorizon(1, chain.timeMillis),
                PAYMENT.withHorizon(2, chain.timeMillis)))
        .containsExactly(SKIPPED_ID_USED, SKIPPED_ID_USED, SKIPPED_WRONG_HORIZON);
    executeCancels(4 * DAY, 4);

    assertThat(chain.ledger.getForgottenHeight()).isOne();
    assertThat(chain.checkAdmission(PAYMENT)).containsExactly(SKIPPED_WRONG_HORIZON);
    assertThat(chain.executeEntries(PAYMENT, createEntry(ADMIN, 0, CANCEL)))
        .containsExactly(SKIPPED_WRONG_HORIZON, CANCELLED);
    assertThat(
            chain.executeEntries(
                PAYMENT.withHorizon(1, chain.timeMillis), PAYMENT.withHorizon(2, chain.timeMillis)))
        .as("a new signature beyond the retention")
        .containsExactly(APPLIED, SKIPPED_ID_USED);
  }

  @Test
  void refusesASignatureForAnotherBranchBeforeItForgetsTheIdThatItRepeats() {
    TestChain otherBranch = new TestChain(createTwoGatewayGenesis(RETENTION));
    executeCancels(otherBranch, 0, 0);
    executeCancels(otherBranch, 0, 1);
    executeCancels(otherBranch, 2 * DAY, 4);
    // An order of the third day, which both branches allow a gateway to sign.
    TestEntry repeat = PAYMENT.withHorizon(otherBranch.ledger.getHorizon());
    chain.timeMillis = 2 * DAY;
    assertThat(chain.executeEntries(PAYMENT)).containsExactly(APPLIED);
    executeCancels(4 * DAY, 4);
    executeCancels(6 * DAY, 4);

    assertThat(chain.ledger.getForgottenHeight()).isOne();
    assertThat(chain.ledger.getHorizon().height()).isEqualTo(repeat.horizon().height());
    assertThat(chain.executeEntries(repeat)).containsExactly(SKIPPED_WRONG_HORIZON);
  }

  /** A gateway accepts a creation time that is a minute ahead, and signs until that expires. */
  @Test
  void expiresAnOrderDatedAMinuteAheadBeforeAShortRetentionForgetsIt() {
    TestChain shortChain = new TestChain(createTwoGatewayGenesis(new Retention(20_000, 4)));
    executeCancels(shortChain, 0, 1);
    executeCancels(shortChain, 15_000, 4);
    executeCancels(shortChain, 21_000, 0);
    executeCancels(shortChain, 90_000, 4);

    assertThat(shortChain.ledger.getForgottenHeight()).isOne();
    assertThat(shortChain.ledger.getHorizon().expiryMillis())
        .as("expiryMillis")
        .isGreaterThanOrEqualTo(60_000);
  }

  @Test
  void followsContentOnlyBlocksWhoseGroupsHadAHorizon() {
    Ledger follower = chain.restoreLedger(chain.ledger.takeSnapshot());
    IntStream.range(0, 5).forEach(day -> executeCancels(2 * day * DAY, 4));

    chain.chain.stream()
        .skip(1)
        .map(FullBlock::retainResults)
        .forEach(
            block -> assertThat(follower.executeCertified(block)).isEqualTo(block.getOutcomes()));

    assertThat(follower.getForgottenHeight()).isEqualTo(3);
    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  /** Version 5 needs a decision for the marks, and leaves them up to one retention ahead. */
  @ParameterizedTest
  @CsvSource({"VERSION_4, 1", "VERSION_5, 2"})
  void lowersTheMarksAndTheExpiryTimeOfFalseClocks(RuleVersion rules, long markDay) {
    chain.rules = rules;
    executeCancels(1_000 * DAY, 1);
    executeCancels(1_002 * DAY, 4);
    assertThat(chain.ledger.getHorizon()).isEqualTo(new Horizon(1, 1_000 * DAY + HOUR));
    chain.beginEpoch();

    executeCancels(DAY, 0);
    assertThat(chain.ledger.getHorizon()).isEqualTo(new Horizon(1, DAY + HOUR));
    if (rules == RuleVersion.VERSION_5) {
      decideRetention(RETENTION);
    }
    executeCancels((markDay + 1) * DAY + 1, 4);
    assertThat(chain.ledger.getHorizon()).isEqualTo(new Horizon(2, markDay * DAY + HOUR));
  }

  @Test
  void keepsTheMarksOfFalseClocksIfTheRetentionChangesOrItsConfirmationIsUndone() {
    executeCancels(1_000 * DAY, 1);
    chain.beginEpoch();
    executeCancels(DAY, 0);
    decideRetention(RETENTION);
    chain.rollBackTo(2);

    decideRetention(new Retention(HOUR, 4));
    executeCancels(999 * DAY, 4);

    assertThat(chain.ledger.getHorizon()).isEqualTo(Horizon.ZERO);
  }

  /** The cause can be a fast gateway clock, slow replica clocks, or a copy to another branch. */
  @ParameterizedTest
  @CsvSource({
    "VERSION_5, 60000, APPLIED",
    "VERSION_5, 120000, APPLIED",
    "VERSION_5, 120001, SKIPPED_WRONG_HORIZON",
    "VERSION_4, 86400000, APPLIED"
  })
  void executesNoOrderThatIsDatedOverTheLeastMarginAfterItsBlock(
      RuleVersion rules, long leadMillis, Outcome expected) {
    chain.rules = rules;
    chain.timeMillis = DAY;

    assertThat(chain.executeEntries(signOrder(chain, DAY + leadMillis))).containsExactly(expected);
  }

  /** The order is in a block that has no mark, and the clocks are corrected by 20 hours. */
  @ParameterizedTest
  @ValueSource(longs = {300_000, 86_400_000})
  void forgetsNoUnexpiredOrderAfterBlockTimeFalls(long retentionMillis) {
    TestChain target = new TestChain(createTwoGatewayGenesis(new Retention(retentionMillis, 512)));
    target.timeMillis = 21 * HOUR;
    assertThat(target.executeEntries(signOrder(target, 21 * HOUR))).containsExactly(APPLIED);
    target.beginEpoch();

    assertExpiresBeforeItIsForgotten(target, 21 * HOUR, HOUR);
  }

  @Test
  void keepsAnExpiryTimeThatIsUpToAnHourAheadOfAFallenBlockTime() {
    TestChain target = new TestChain(createTwoGatewayGenesis(new Retention(300_000, 4)));
    executeCancels(target, 2 * HOUR, 1);
    executeCancels(target, 3 * HOUR, 4);
    Horizon expected = target.ledger.getHorizon();
    target.beginEpoch();

    executeCancels(target, expected.expiryMillis() - HOUR, 0);

    assertThat(target.ledger.getHorizon()).isEqualTo(expected);
  }

  /** Such a group has no order that is created over a minute after that expiry time. */
  @Test
  void executesAGroupThatSignsTheLedgersExpiryTimeAfterBlockTimeFalls() {
    TestChain target = new TestChain(createTwoGatewayGenesis(new Retention(300_000, 4)));
    executeCancels(target, 2 * HOUR, 1);
    executeCancels(target, 2 * HOUR + 300_001, 4);
    long createdMillis = target.ledger.getHorizon().expiryMillis() + 60_000;
    target.beginEpoch();
    target.timeMillis = 2 * HOUR - 1_800_000;

    assertThat(
            target.executeEntries(
                signOrder(target, createdMillis + 1), signOrder(target, createdMillis)))
        .containsExactly(SKIPPED_WRONG_HORIZON, APPLIED);
    assertExpiresBeforeItIsForgotten(target, createdMillis, target.timeMillis);
  }

  @Test
  void skipsAGroupThatSignsAnExpiryTimeWhichItsBlockLowers() {
    executeCancels(1_000 * DAY, 1);
    executeCancels(1_002 * DAY, 4);
    chain.beginEpoch();
    chain.timeMillis = DAY;

    assertThat(chain.executeEntries(signOrder(chain, 1_000 * DAY + HOUR + 1)))
        .containsExactly(SKIPPED_WRONG_HORIZON);
  }

  /** The clocks of the gateway and of the replicas were three days ahead. */
  @Test
  void expiresAnOrderOfFastClocksBeforeItIsForgotten() {
    chain.timeMillis = 3 * DAY;
    assertThat(chain.executeEntries(signOrder(chain, 3 * DAY))).containsExactly(APPLIED);
    chain.beginEpoch();

    for (long timeMillis = 0; timeMillis <= 5 * DAY; timeMillis += HOUR) {
      executeCancels(timeMillis, 4);
      assertThat(repeatOrder(3 * DAY)).as("the order of the fast clocks").doesNotContain(APPLIED);
      assertThat(chain.ledger.getHorizon().isExpired(timeMillis)).as("a new order").isFalse();
    }

    assertThat(chain.ledger.getForgottenHeight()).isPositive();
  }

  /** The same clocks stayed ahead until the ledger had forgotten the order. */
  @Test
  @ExpectedFailure("the order that was forgotten before the correction")
  void paysNoOrderAgainThatFastClocksHaveOutlasted() {
    chain.timeMillis = 10 * DAY;
    assertThat(chain.executeEntries(signOrder(chain, 10 * DAY))).containsExactly(APPLIED);
    executeCancels(11 * DAY + 1, 4);
    executeCancels(13 * DAY, 4);
    beginEpoch();

    executeCancels(3 * DAY, 0);
    executeCancels(10 * DAY, 0);

    assertThat(isExpired(10 * DAY, 10 * DAY) ? List.of() : repeatOrder(10 * DAY))
        .as("the order that was forgotten before the correction")
        .doesNotContain(APPLIED);
  }

  /** The banks release the marks, so only the client's rule protects the order. */
  @Test
  void expiresAnOrderOfFastClocksOnceTheTimeOfTheirLastBlockHasPassed() {
    chain.timeMillis = 3 * DAY;
    assertThat(chain.executeEntries(signOrder(chain, 3 * DAY))).containsExactly(APPLIED);
    beginEpoch();
    chain.timeMillis = 0;
    decideRetention(RETENTION);

    for (long timeMillis = 0; timeMillis <= 3 * DAY; timeMillis += HOUR) {
      executeCancels(timeMillis, 4);
      assertThat(isExpired(timeMillis, timeMillis)).as("a new order").isFalse();
    }
    executeCancels(3 * DAY + 180_000, 0);

    assertThat(isExpired(3 * DAY, chain.timeMillis)).isTrue();
    assertThat(isExpired(chain.timeMillis, chain.timeMillis)).as("a new order").isFalse();
  }

  /** The replicas' clocks stay behind, and reach the order's creation time again. */
  @Test
  void keepsAnOrderExpiredWhileBlockTimeIsBehindTheClientsClock() {
    executeCancels(10 * DAY, 1);
    executeCancels(11 * DAY + 1, 4);
    executeCancels(13 * DAY, 4);
    beginEpoch();

    executeCancels(8 * DAY, 0);
    executeCancels(10 * DAY, 0);

    assertThat(chain.ledger.getHorizon().isExpired(10 * DAY)).isFalse();
    assertThat(isExpired(10 * DAY, 15 * DAY)).isTrue();
  }

  /** The clocks of a quorum are four days behind at an epoch change, and then correct again. */
  @Test
  void keepsAnOrderExpiredAfterBlockTimeFallsFalsely() {
    chain.timeMillis = 10 * DAY;
    assertThat(chain.executeEntries(signOrder(chain, 10 * DAY))).containsExactly(APPLIED);
    executeCancels(11 * DAY + 1, 4);
    executeCancels(13 * DAY, 4);
    assertThat(repeatOrder(10 * DAY)).isEmpty();
    chain.beginEpoch();

    executeCancels(8 * DAY, 0);
    TestEntry signedMeanwhile = signOrder(chain, 10 * DAY);
    executeCancels(13 * DAY, 0);

    assertThat(repeatOrder(10 * DAY)).as("the forgotten order").doesNotContain(APPLIED);
    assertThat(chain.executeEntries(signedMeanwhile)).containsExactly(SKIPPED_WRONG_HORIZON);
  }

  @Test
  void restoresEachLoweredExpiryTimeAMinuteAfterItAlsoFromASnapshot() {
    executeCancels(1_000 * DAY, 1);
    executeCancels(1_002 * DAY, 4);
    chain.beginEpoch();
    executeCancels(10 * DAY, 0);
    chain.beginEpoch();
    executeCancels(DAY, 0);
    Ledger follower = chain.restoreLedger(chain.ledger.takeSnapshot());

    for (long[] step :
        new long[][] {
          {10 * DAY + HOUR + 59_999, DAY + HOUR},
          {10 * DAY + HOUR + 60_000, 10 * DAY + HOUR},
          {1_001 * DAY, 1_000 * DAY + HOUR}
        }) {
      executeCancels(step[0], 0);
      follower.executeCertified(chain.chain.getLast());
      assertThat(follower.getHorizon()).isEqualTo(new Horizon(1, step[1]));
    }

    assertThat(follower.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void forgetsNoUnexpiredOrderThatIsReplayedOnAnEarlierDatedBranch(int winnerHeight) {
    IntStream.range(0, winnerHeight).forEach(_ -> executeCancels(HOUR, 0));
    chain.timeMillis = 21 * HOUR;
    var displaced = chain.displaceEntries(signOrder(chain, 21 * HOUR));
    chain.timeMillis = HOUR;
    assertThat(chain.replaySegments(displaced)).containsExactly(APPLIED);

    assertExpiresBeforeItIsForgotten(chain, 21 * HOUR, HOUR);
  }

  @Test
  void neitherMarksAReplayBlockNorMovesInIt() {
    executeCancels(0, 1);
    executeCancels(2 * DAY, 4);
    var displaced = chain.rollBackTo(1);
    executeCancels(2 * DAY, 0);
    chain.replaySegments(displaced);
    assertThat(chain.ledger.getHorizon()).isEqualTo(Horizon.ZERO);

    executeCancels(10 * DAY, 0);
    executeCancels(10 * DAY + HOUR, 4);

    assertThat(chain.ledger.getHorizon())
        .as("the replay has the winner's time, which its orders can exceed")
        .isEqualTo(new Horizon(2, 2 * DAY + HOUR));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesOutASegmentThatForksBelowTheForgottenHeight(boolean isPreparedAhead) {
    var old = chain.displaceEntries(PAYMENT);
    chain.executeEntries(PAYMENT);
    var recent = chain.displaceEntries(createKeyedPayment(GATEWAY, -1, 5, 0));
    executeCancels(2 * DAY, 4);
    executeCancels(4 * DAY, 4);
    var plan =
        new ReplayPlan(chain.chain.getLast().getHeader(), List.of(old, recent), 0, chain.rules);

    if (isPreparedAhead) {
      chain.ledger.beginEpoch(new ReplayPreparation(plan, chain::getHeader, chain));
    } else {
      chain.blocks.remove(old.tip());
      chain.ledger.beginEpoch(plan, chain);
    }

    assertThat(chain.finishReplay()).containsExactly(APPLIED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(115);
  }

  @Test
  void changesTheRetentionAtAnAdminQuorumAndKeepsTheHighestVersion() {
    var longer = new Retention(30 * DAY, 4);
    executeCancels(0, 1);
    executeCancels(2 * DAY, 4);
    TestEntry[] approvals = createApprovals(0, new Operation.ApproveRetention(longer, 2));
    chain.executeEntries(approvals[0], approvals[1]);
    assertThat(chain.ledger.getRetention()).isEqualTo(RETENTION);

    chain.executeEntries(approvals[2]);
    executeCancels(20 * DAY, 4);

    assertThat(chain.ledger.findRetention(3)).isEqualTo(RETENTION);
    assertThat(chain.ledger.findRetention(4)).isEqualTo(longer);
    assertThat(chain.restoreLedger(chain.ledger.takeSnapshot()).getRetention()).isEqualTo(longer);
    assertThat(chain.ledger.getHorizon())
        .as("the larger margin expires no order")
        .isEqualTo(new Horizon(1, HOUR));
    assertThat(
            chain.executeEntries(createApprovals(1, new Operation.ApproveRetention(RETENTION, 1))))
        .containsOnly(REJECTED_ALREADY_EXISTS);
    assertThat(
            chain.executeEntries(
                createApprovals(2, new Operation.ApproveRetention(new Retention(0, 4), 3))))
        .containsOnly(REJECTED_MALFORMED);
    chain.rollBackTo(3);
    assertThat(chain.ledger.getRetention()).isEqualTo(RETENTION);
  }

  @Test
  void keepsTheMarksOfABusyDayInOneChunk() {
    for (long timeMillis = 0; timeMillis <= DAY + HOUR; timeMillis += 10_000) {
      executeCancels(timeMillis, 1);
    }

    assertThat(listChunks(chain.ledger.takeSnapshot())).allMatch(chunk -> chunk.length < 32_768);
    assertThat(chain.ledger.getHorizon().expiryMillis()).isBetween(2 * HOUR - 180_000, 2 * HOUR);
  }

  @Test
  void skipsBalancedBlocksToTheStateOfTheirExecution() {
    Ledger skipping = chain.restoreLedger(chain.ledger.takeSnapshot());
    IntStream.rangeClosed(1, 9).forEach(height -> executeCancels(height * DAY, 3));

    skipping.skipBalancedBlocks(9, height -> 3 * height, height -> height * DAY);

    assertThat(skipping.takeSnapshot().getStateRoot()).isEqualTo(chain.getStateRoot());
    assertThat(skipping.canDecideIds()).isFalse();
  }

  /** Signs {@link #PAYMENT} as a client does. */
  private static TestEntry signOrder(TestChain target, long createdMillis) {
    return signForEpoch(target.ledger.getEpoch(), PAYMENT)
        .withHorizon(target.ledger.getHorizon().raiseToCreationTime(createdMillis));
  }

  /** Returns no outcome if the ledger's own horizon has expired the order. */
  private List<Outcome> repeatOrder(long createdMillis) {
    return chain.ledger.getHorizon().isExpired(createdMillis)
        ? List.of()
        : chain.executeEntries(signOrder(chain, createdMillis));
  }

  /** Decides as a client whose clock is at {@code nowMillis} does. */
  private boolean isExpired(long createdMillis, long nowMillis) {
    return new ClosedEpochExpiry(winners)
        .raiseHorizon(chain.ledger.getHorizon(), nowMillis)
        .isExpired(createdMillis);
  }

  private void decideRetention(Retention retention) {
    assertThat(
            chain.executeEntries(
                Stream.of(createApprovals(0, new Operation.ApproveRetention(retention, 1)))
                    .map(entry -> signForEpoch(chain.ledger.getEpoch(), entry))
                    .toList()))
        .containsOnly(APPLIED);
  }

  private void beginEpoch() {
    winners.add(chain.chain.getLast().getHeader());
    chain.beginEpoch();
  }

  /** Executes a block each hour, until the ledger has forgotten the order in the present tip. */
  private void assertExpiresBeforeItIsForgotten(
      TestChain target, long createdMillis, long startMillis) {
    long orderHeight = target.ledger.getHeight();
    for (long timeMillis = startMillis;
        target.ledger.getForgottenHeight() < orderHeight;
        timeMillis += HOUR) {
      assertThat(timeMillis).isLessThan(3 * DAY);
      executeCancels(target, timeMillis, 512);
      Horizon horizon = target.ledger.getHorizon();
      if (horizon.height() >= orderHeight) {
        assertThat(horizon.expiryMillis()).isGreaterThanOrEqualTo(createdMillis);
      }
    }
  }

  /** Each block adds a mark, so its undo action references another copy of the list of marks. */
  @Test
  void discardsTheHorizonStatesOfOldBlocks() {
    var retention = new Retention(Duration.ofMinutes(5).toMillis(), 1);
    TestChain shortChain = new TestChain(createTwoGatewayGenesis(retention));
    for (int height = 1; height <= 3 * UndoLog.RETAINED_BLOCK_COUNT; height++) {
      executeCancels(shortChain, height * 2000L, 1);
    }

    assertThat(shortChain.ledger.getForgottenHeight()).isGreaterThan(UndoLog.RETAINED_BLOCK_COUNT);
    assertThat(shortChain.ledger.getHeight() - shortChain.ledger.getUndoLimit())
        .as("the number of horizon states in the undo log")
        .isLessThanOrEqualTo(2 * UndoLog.RETAINED_BLOCK_COUNT);
  }

  private void executeCancels(long timeMillis, int count) {
    executeCancels(chain, timeMillis, count);
  }

  private void executeCancels(TestChain target, long timeMillis, int count) {
    target.timeMillis = timeMillis;
    var cancels =
        IntStream.range(0, count)
            .mapToObj(_ -> createKeyedEntry(GATEWAY, nextKey++, CANCEL))
            .map(
                entry ->
                    signForEpoch(target.ledger.getEpoch(), entry)
                        .withHorizon(target.ledger.getHorizon()))
            .toList();
    assertThat(target.executeEntries(cancels)).allMatch(CANCELLED::equals);
  }
}
