package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createPayment;
import static org.zinnia.ledger.Fixtures.signForEpoch;
import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_ALREADY_EXISTS;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_GAP;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_SEQUENCE_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_EPOCH;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.DisplacedSegment;

class LegacyClaimTest {
  private final TestChain chain = new TestChain(RuleVersion.VERSION_3);

  @Test
  void skipsEntriesWithAReplacedTokenAndAcceptsThePlainEpoch() {
    assertThat(
            chain.executeEntries(payWithToken(0, 5), createClaim(0, 0, 5, 0), payWithToken(0, 5)))
        .containsExactly(SKIPPED_WRONG_EPOCH, APPLIED, APPLIED);
    assertThat(
            chain.executeEntries(
                createClaim(1, 5, 6, 1),
                payWithToken(0, 5),
                payWithToken(1, 5),
                payWithToken(1, 6),
                createPayment(2, 1)))
        .containsExactly(APPLIED, SKIPPED_WRONG_EPOCH, SKIPPED_WRONG_EPOCH, APPLIED, APPLIED);
    chain.beginEpoch();
    assertThat(
            chain.executeEntries(
                payWithToken(3, 6),
                signForEpoch(Claims.computeEpochField(1, 6), createPayment(3, 1))))
        .containsExactly(SKIPPED_WRONG_EPOCH, APPLIED);
  }

  @Test
  void rejectsAndCountsAClaimThatLacksAnEntryOrAClaim() {
    chain.executeEntries(createClaim(0, 0, 5, 0), payWithToken(3, 5));
    assertThat(
            chain.executeEntries(
                createClaim(1, 5, 6, 3),
                createClaim(2, 0, 6, 4),
                createClaim(3, 5, 0, 4),
                createClaim(3, 5, 6, 4),
                createClaim(5, 5, 6, 4),
                createPayment(Claims.FIRST_SEQUENCE + 4, 1),
                createEntry(GATEWAY, 0, new Operation.Claim(5, 6, 4)),
                createClaim(4, 5, 6, 4)))
        .containsExactly(
            REJECTED_ALREADY_EXISTS,
            REJECTED_ALREADY_EXISTS,
            REJECTED_MALFORMED,
            SKIPPED_SEQUENCE_USED,
            SKIPPED_SEQUENCE_GAP,
            SKIPPED_SEQUENCE_GAP,
            REJECTED_MALFORMED,
            APPLIED);
    assertThat(chain.ledger.getGateway(GATEWAY).getNextSequence()).isEqualTo(4);
  }

  @Test
  void defersClaimsBeyondTheirBanksLimitForABlock() {
    var claims =
        IntStream.range(0, 257).mapToObj(index -> createClaim(index, index, index + 1, 0)).toList();
    assertThat(chain.executeEntries(claims)).endsWith(APPLIED, SKIPPED_DEFERRED);
    assertThat(chain.executeEntries(claims.getLast())).containsExactly(APPLIED);
  }

  @Test
  void hasNoClaimsForAnAdminOrUnderEarlierRules() {
    chain.rules = RuleVersion.VERSION_2;
    assertThat(chain.executeEntries(createClaim(0, 0, 5, 0))).containsExactly(SKIPPED_SEQUENCE_GAP);
    chain.rules = RuleVersion.VERSION_3;
    assertThat(
            chain.executeEntries(
                createEntry(ADMIN, Claims.FIRST_SEQUENCE, new Operation.Claim(0, 5, 0)),
                createEntry(ADMIN, Claims.FIRST_SEQUENCE + 9, Fixtures.CANCEL)))
        .containsExactly(REJECTED_MALFORMED, CANCELLED);
  }

  @Test
  void rejectsACancelWithAKeyHashOnlyUnderEarlierRules() {
    var cancel = new Operation.Cancel(new UUID(1, 2));
    chain.rules = RuleVersion.VERSION_2;
    assertThat(chain.executeEntries(createEntry(GATEWAY, 0, cancel)))
        .containsExactly(REJECTED_MALFORMED);
    chain.rules = RuleVersion.VERSION_3;
    assertThat(chain.executeEntries(createEntry(GATEWAY, 1, cancel))).containsExactly(CANCELLED);
  }

  @Test
  void restoresClaimsFromASnapshotAndByUndo() {
    chain.executeEntries(createClaim(0, 0, 5, 0));
    var snapshot = chain.ledger.takeSnapshot();
    assertThat(
            chain
                .restoreLedger(snapshot)
                .takeSnapshot()
                .createState()
                .getGateway(GATEWAY)
                .toRecord())
        .isEqualTo(snapshot.createState().getGateway(GATEWAY).toRecord());
    chain.executeEntries(
        createClaim(1, 0, 6, 0),
        payWithToken(0, 9),
        createClaim(2, 5, 6, 0),
        payWithToken(0, 6),
        createClaim(3, 6, 7, 0),
        createClaim(4, 6, 7, 1));
    assertThat(chain.ledger.takeSnapshot().createState().getGateway(GATEWAY).getClaims().token())
        .isEqualTo(7);
    chain.rollBackTo(1);
    assertThat(chain.getStateRoot()).isEqualTo(snapshot.getStateRoot());

    var chunks = Fixtures.listChunks(snapshot);
    byte[] claimChunk = chunks.stream().filter(chunk -> chunk[1] == 4).findFirst().orElseThrow();
    chunks.add(chunks.indexOf(claimChunk), claimChunk);
    assertThatThrownBy(() -> LedgerSnapshot.fromChunks(chunks))
        .hasMessageContaining("not canonical");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysOnlyTheEntriesBelowTheWinnersClaims(boolean hasEntryIndex) {
    chain.hasEntryIndex = hasEntryIndex;
    chain.executeEntries(createClaim(0, 0, 5, 0));
    var displaced =
        chain.displaceEntries(payWithToken(0, 5), payWithToken(1, 5), payWithToken(2, 5));
    chain.executeEntries(createClaim(1, 5, 6, 1));
    chain.executeEntries();
    chain.executeEntries(createClaim(2, 5, 7, 0), createClaim(3, 6, 7, 2));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(APPLIED, SKIPPED_WRONG_EPOCH, SKIPPED_WRONG_EPOCH);
    assertThat(chain.committedReadHeights.contains(3L)).isEqualTo(!hasEntryIndex);
  }

  @Test
  void skipsTheEntriesOfADisplacedClaimThatNoLongerApplies() {
    chain.executeEntries(createClaim(0, 0, 5, 0));
    var displaced = chain.displaceEntries(createClaim(1, 5, 6, 0), payWithToken(1, 6));
    chain.executeEntries(payWithToken(0, 5));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(REJECTED_ALREADY_EXISTS, SKIPPED_WRONG_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysAClaimIfALaterPlainEpochEntryIsCopiedToTheWinner(boolean hasEntryIndex) {
    chain.hasEntryIndex = hasEntryIndex;
    chain.executeEntries();
    var displaced =
        chain.displaceEntries(
            createClaim(0, 0, 5, 0), payWithToken(0, 5), payWithToken(1, 5), createPayment(2, 1));
    chain.executeEntries(createPayment(2, 1));
    assertThat(chain.replaySegments(displaced))
        .as("outcomes of the claim and its transfers")
        .containsExactly(APPLIED, APPLIED, APPLIED);
    var stateRoot = chain.getStateRoot();
    chain.rollBackTo(2);
    assertThat(chain.finishReplay()).containsExactly(APPLIED, APPLIED, APPLIED);
    assertThat(chain.getStateRoot()).isEqualTo(stateRoot);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(103);
  }

  @Test
  void rejectsAReplayedClaimIfOnlyTheWinnerHasAPlainEpochEntry() {
    var displaced = chain.displaceEntries(createClaim(0, 0, 5, 0), payWithToken(0, 5));
    chain.executeEntries(createPayment(1, 1));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(REJECTED_ALREADY_EXISTS, SKIPPED_WRONG_EPOCH);
  }

  @Test
  void fencesASavedTransferIfTheWinnerHasOnlyASecondJournalsClaim() {
    chain.executeEntries(createClaim(0, 0, 5, 0));
    var displaced = chain.displaceEntries(payWithToken(0, 5));
    chain.executeEntries(createClaim(1, 5, 6, 0));
    assertThat(chain.replaySegments(displaced)).containsExactly(SKIPPED_WRONG_EPOCH);
  }

  /** An applied claim tells its journal that it lacks no entry, so it would send that order. */
  @Test
  void paysOnceIfOnlyTheWinnerHasAnOrderThatTheJournalSendsAfterTheReplay() {
    var displaced = chain.displaceEntries(createClaim(0, 0, 5, 0), payWithToken(0, 5));
    assertThat(chain.executeEntries(createPayment(2, 10, 7))).containsExactly(APPLIED);
    chain.replaySegments(displaced);
    long balance = chain.getBalance(PAYEE);

    chain.executeEntries(signForEpoch(Claims.computeEpochField(1, 5), createPayment(1, 10, 7)));

    assertThat(chain.getBalance(PAYEE)).isEqualTo(balance);
  }

  @Test
  void paysOnceIfTheWinnerHasACopyAndTheSameOrderUnderAnotherNumber() {
    var displaced =
        chain.displaceEntries(createClaim(0, 0, 5, 0), payWithToken(0, 5), createPayment(2, 1));
    chain.executeEntries(createPayment(1, 1, 0), createPayment(2, 1));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(REJECTED_ALREADY_EXISTS, SKIPPED_WRONG_EPOCH);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(102);
  }

  @Test
  void paysOnceIfTheWinnerHasTheSameOrderUnderALaterNumberOfTheBranch() {
    var displaced =
        chain.displaceEntries(createClaim(0, 0, 5, 0), payWithToken(0, 5), payWithToken(1, 5));
    chain.executeEntries(createPayment(1, 1, 0));
    assertThat(chain.replaySegments(displaced))
        .containsExactly(REJECTED_ALREADY_EXISTS, SKIPPED_WRONG_EPOCH);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(101);
  }

  @Test
  void rejectsAClaimIfTheWinnerAppliedATransferThatItsBranchRejected() {
    var payment = createPayment(0, chain.getBalance(Fixtures.PAYER) + 1);
    var displaced = chain.displaceEntries(createClaim(0, 0, 5, 0), payment, payWithToken(1, 5));
    assertThat(chain.executeEntries(Fixtures.createRefund(0, 1), payment)).containsOnly(APPLIED);
    assertThat(chain.replaySegments(displaced))
        .containsExactly(REJECTED_ALREADY_EXISTS, SKIPPED_SEQUENCE_USED, SKIPPED_WRONG_EPOCH);
  }

  @Test
  void acceptsACopyFromTheSegmentThatExtendsTheClaimSegment() {
    chain.executeEntries(createClaim(0, 0, 5, 0), payWithToken(0, 5));
    var child = displaceChildSegment(createPayment(1, 1));
    var parent = chain.rollBackTo(0);
    chain.executeEntries(createPayment(1, 1));
    assertThat(chain.replaySegments(parent, child)).containsExactly(APPLIED, APPLIED);
  }

  @Test
  void paysOnceIfTheCopyIsFromASiblingOfTheBranchThatPaidTheSameOrder() {
    chain.executeEntries(createClaim(0, 0, 5, 0));
    var first = displaceChildSegment(payWithToken(0, 5));
    var second = displaceChildSegment(createClaim(1, 5, 6, 0), createPayment(1, 1, 0));
    var parent = chain.rollBackTo(0);
    chain.executeEntries(createPayment(1, 1, 0));
    assertThat(chain.replaySegments(parent, first, second)).doesNotContain(APPLIED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(101);
  }

  @Test
  void paysOnceIfTheCopyFollowsAClaimWithALowerFirstSequence() {
    chain.executeEntries(createClaim(0, 0, 5, 1));
    var first = displaceChildSegment(createClaim(1, 5, 6, 0), createPayment(2, 1, 1));
    var second = displaceChildSegment(payWithToken(1, 5));
    var parent = chain.rollBackTo(0);
    chain.executeEntries(createPayment(0, 1), createPayment(2, 1, 1));
    assertThat(chain.replaySegments(parent, first, second)).doesNotContain(APPLIED);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(102);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void revertsNothingIfOneJournalsClaimsAreCopiedToTheWinner(int copiedCount) {
    var claims = List.of(createClaim(0, 0, 5, 0), createClaim(1, 5, 6, 1));
    var displaced =
        chain.displaceEntries(claims.get(0), payWithToken(0, 5), claims.get(1), payWithToken(1, 6));
    chain.executeEntries(claims.subList(0, copiedCount));
    assertThat(chain.replaySegments(displaced)).hasSize(4 - copiedCount).containsOnly(APPLIED);
    var stateRoot = chain.getStateRoot();
    chain.rollBackTo(1);
    assertThat(chain.finishReplay()).containsOnly(APPLIED);
    assertThat(chain.getStateRoot()).isEqualTo(stateRoot);
    assertThat(chain.getBalance(PAYEE)).isEqualTo(102);
  }

  @Test
  void countsTheWinnersClaimsBelowEachSegmentsOwnFork() {
    var early = chain.displaceEntries(createPayment(1, 1));
    chain.executeEntries(createClaim(0, 0, 5, 0));
    var late = chain.displaceEntries(payWithToken(0, 5));
    assertThat(chain.replaySegments(early, late)).containsExactly(SKIPPED_WRONG_EPOCH, APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesABranchByAClaimThatWasReplayedBeforeIt(boolean isLaterDecision) {
    chain.executeEntries(createClaim(0, 0, 5, 0));
    var first = chain.displaceEntries(createClaim(1, 5, 6, 0), payWithToken(0, 6));
    var second = chain.displaceEntries(payWithToken(1, 5));
    if (isLaterDecision) {
      chain.beginEpoch(first);
      chain.beginEpoch(second);
    } else {
      chain.beginEpoch(first, second);
    }
    for (int round = 0; round < 2; round++) {
      assertThat(chain.finishReplay()).containsExactly(APPLIED, APPLIED, SKIPPED_WRONG_EPOCH);
      chain.rollBackTo(1);
    }
  }

  @Test
  void findsTheOwnerAmongManyClaimsInAnyOrder() {
    var random = new Random(1);
    var claims = new ArrayList<TestEntry>();
    var entries = new ArrayList<TestEntry>();
    for (int index = 0; index < 90; index++) {
      claims.add(createClaim(index, index, index + 1, index + random.nextLong(4)));
      entries.add(claims.getLast());
      entries.add(payWithToken(index, index + 1));
    }
    var displaced = chain.displaceEntries(entries.toArray(TestEntry[]::new));
    chain.executeEntries(claims);
    chain.executeEntries(createClaim(90, 90, 91, 60));
    var outcomes = chain.replaySegments(displaced);
    assertThat(outcomes.subList(0, 60)).containsOnly(APPLIED);
    assertThat(outcomes.subList(60, 90)).containsOnly(SKIPPED_WRONG_EPOCH);
  }

  /** Returns a segment at height 2 whose branch forks at height 0. */
  private DisplacedSegment displaceChildSegment(TestEntry... entries) {
    return new DisplacedSegment(chain.displaceEntries(entries).tip(), 1, 0, true);
  }

  private static TestEntry createClaim(
      int index, int previousToken, int token, long firstSequence) {
    return createEntry(
        GATEWAY,
        Claims.FIRST_SEQUENCE + index,
        new Operation.Claim(previousToken, token, firstSequence));
  }

  private static TestEntry payWithToken(long sequence, int token) {
    return signForEpoch(Claims.computeEpochField(0, token), createPayment(sequence, 1));
  }
}
