package org.zinnia.consensus.signer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.zinnia.consensus.signer.BlockTree.ROOT;
import static org.zinnia.consensus.signer.BlockTree.createPrepared;
import static org.zinnia.consensus.signer.BlockTree.verifyCommitted;
import static org.zinnia.consensus.signer.BlockTree.verifyPrepared;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

class SignerTest {
  private static final Digest DECISION_HASH = Digest.compute(new byte[] {2});

  private final SignerDriver driver = new SignerDriver();
  private final BlockTree tree = driver.tree;
  private final BlockHeader first = tree.addBlock(ROOT, 1);
  private final BlockHeader second = tree.addBlock(first, 1);

  @Test
  void releasesValidVotesOfEachKindInOrder() {
    assertSigned(driver.signPrepare(first));
    assertSigned(driver.signCommit(first));
    assertSigned(driver.signTimeout(1));
    assertSigned(driver.signAttestation(first));
    assertSigned(driver.signConfirmation(first));
    driver.sync();

    Statement attestation = SignerDriver.createAttestation(first);
    assertThat(driver.votes)
        .isEqualTo(
            Stream.of(
                    Statement.forBlock(StatementKind.PREPARE, first),
                    Statement.forBlock(StatementKind.COMMIT, first),
                    Statement.forTimeout(0, Instance.MAIN, 1),
                    attestation,
                    attestation.withKind(StatementKind.CONFIRM))
                .map(
                    statement ->
                        Vote.sign(
                            BlockTree.CHAIN_ID, statement, SignerDriver.BANK, SignerDriver.KEY))
                .toList());
  }

  @Test
  void runsAnActionOnlyAfterTheNextSync() {
    var hasRun = new AtomicBoolean();
    driver.signer.runAfterSync(() -> hasRun.set(true));
    assertThat(hasRun).isFalse();
    driver.sync();
    assertThat(hasRun).isTrue();
  }

  @Test
  void refusesToLockOnACertificateOfAnotherKind() {
    var committed = verifyCommitted(first);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> driver.signer.signCommit(committed, (_, _) -> true, _ -> {}))
        .withMessageContaining("expected PREPARE");
  }

  @Test
  void signsOnlyInTheHighestViewEntered() {
    driver.enterView(3);
    driver.enterView(2);

    for (long view : new long[] {2, 4}) {
      assertRefused(driver.signPrepare(tree.addBlock(ROOT, view)), SigningRule.CURRENT_VIEW);
      assertRefused(driver.signCommit(tree.addBlock(ROOT, view)), SigningRule.CURRENT_VIEW);
    }
    assertSigned(driver.signPrepare(tree.addBlock(ROOT, 3)));
  }

  @Test
  void theCertificateOfALastBlockEndsItsView() {
    BlockHeader last = tree.addBlock(first, 1, first, BlockHeader.LAST_IN_VIEW);
    driver.signer.enterView(verifyPrepared(last), 7);

    assertRefused(driver.signPrepare(first), SigningRule.CURRENT_VIEW);
    assertRefused(driver.signPrepare(tree.addBlock(last, 2)), SigningRule.CURRENT_VIEW);
    assertSigned(driver.signPrepare(tree.addBlock(last, 8)));
  }

  @Test
  void timesOutOnlyTheEnteredView() {
    driver.enterView(3);

    assertRefused(driver.signTimeout(4), SigningRule.CURRENT_VIEW);
    assertSigned(driver.signTimeout(3));
  }

  @Test
  void reentersTheViewThatItsStoredEntryProvesForTheCommittee() {
    driver.enterView(3);

    driver.signer.reenterView(Instance.MAIN, 7);

    assertRefused(driver.signTimeout(3), SigningRule.CURRENT_VIEW);
    assertSigned(driver.signTimeout(9));
  }

  @Test
  void signsOneChainInAView() {
    assertSigned(driver.signPrepare(second));
    assertSigned(driver.signCommit(first));
    assertSigned(driver.signPrepare(first));

    BlockHeader sibling = tree.addBlock(first, 1);
    assertRefused(driver.signPrepare(sibling), SigningRule.ONE_CHAIN_IN_VIEW);
    assertRefused(driver.signCommit(sibling), SigningRule.ONE_CHAIN_IN_VIEW);
    assertRefused(driver.signPrepare(tree.addBlock(sibling, 1)), SigningRule.ONE_CHAIN_IN_VIEW);
    assertRefused(driver.signPrepare(tree.addBlock(ROOT, 1)), SigningRule.ONE_CHAIN_IN_VIEW);
    assertSigned(driver.signPrepare(tree.addBlock(second, 1)));
  }

  @Test
  void aCommitVoteAlsoFixesTheChainOfItsView() {
    driver.signPrepare(first);
    driver.signCommit(second);

    assertRefused(driver.signPrepare(tree.addBlock(first, 1)), SigningRule.ONE_CHAIN_IN_VIEW);
  }

  @Test
  void enteringTheCurrentViewAgainKeepsItsChain() {
    driver.enterView(2);
    driver.signPrepare(tree.addBlock(ROOT, 2));
    driver.enterView(2);

    assertRefused(driver.signPrepare(tree.addBlock(ROOT, 2)), SigningRule.ONE_CHAIN_IN_VIEW);
  }

  @Test
  void requiresAJustifyRankAtLeastTheLockOfEarlierViews() {
    driver.signCommit(second);
    driver.signTimeout(1);
    driver.enterView(2);
    driver.enterView(3);

    BlockHeader belowLock = tree.addBlock(first, 3);
    assertRefused(driver.signPrepare(belowLock), SigningRule.JUSTIFY_AT_LEAST_LOCK);
    assertRefused(driver.signCommit(belowLock), SigningRule.JUSTIFY_AT_LEAST_LOCK);
    assertSigned(driver.signPrepare(tree.addBlock(second, 3)));
  }

  @Test
  void aLockDoesNotBindInItsOwnViewAndAPrepareVoteDoesNotLock() {
    driver.signCommit(first);
    driver.signTimeout(1);

    assertSigned(driver.signPrepare(tree.addBlock(second, 1, ROOT, 0)));
    driver.enterView(2);
    assertSigned(driver.signPrepare(tree.addBlock(first, 2)));
  }

  @Test
  void neverLowersItsLockOrItsAttestation() {
    driver.signCommit(second);
    driver.signConfirmation(second);

    assertRefused(driver.signCommit(first), SigningRule.LOCK_RISES);
    assertSigned(driver.signConfirmation(first));
    assertThat(driver.signer.getState().main().lock()).isEqualTo(createPrepared(second));
    assertThat(driver.signer.getState().attested().getBlockId()).isEqualTo(second.computeId());
  }

  @Test
  void attestsOnlyWhatItsCommitCertificateCovers() {
    assertRefused(driver.signAttestation(second, first), SigningRule.ATTESTED_BLOCK_IS_COMMITTED);
    assertRefused(
        driver.signAttestation(tree.addBlock(ROOT, 1), second),
        SigningRule.ATTESTED_BLOCK_IS_COMMITTED);
    assertSigned(driver.signAttestation(first, second));
  }

  @Test
  void attestsOneChainAlsoAfterARestart() {
    driver.signAttestation(first, second);
    driver.sync();
    driver.restart();

    BlockHeader sibling = tree.addBlock(first, 2);
    assertRefused(driver.signAttestation(first, sibling), SigningRule.ONE_CHAIN_OF_ATTESTATIONS);
    assertSigned(driver.signAttestation(first));
    assertRefused(
        driver.signAttestation(tree.addBlock(sibling, 2)), SigningRule.ONE_CHAIN_OF_ATTESTATIONS);
    assertSigned(driver.signAttestation(tree.addBlock(second, 1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheCertificateOfItsAttestationsUnlessTheTipExtendsIt(boolean isExtended) {
    driver.signAttestation(second);
    BlockHeader tip = tree.addBlock(isExtended ? second : tree.addBlock(first, 2), 2);

    driver.signer.signReport(
        0, BankSet.EMPTY, null, verifyCommitted(tip), tree, driver.reports::add);
    driver.sync();

    assertThat(driver.reports.getFirst().body().committedTip())
        .isEqualTo(verifyCommitted(isExtended ? tip : second).certificate());
  }

  @Test
  void signsInOneSuccessorOfAnEpochOnly() {
    BlockHeader block =
        tree.addBlock(BlockHeader.createRoot(BlockTree.CHAIN_ID, 1, Instance.MAIN), 1);
    driver.signer.beginEpoch(1, DECISION_HASH);
    driver.signPrepare(block);
    driver.sync();
    driver.restart();

    driver.signer.beginEpoch(1, Digest.compute(new byte[] {3}));
    assertRefused(driver.signPrepare(block), SigningRule.ONE_SUCCESSOR);
    driver.signer.beginEpoch(2, DECISION_HASH);
    assertThat(driver.signer.canSign(2, Instance.MAIN)).isTrue();
  }

  @Test
  void keepsTheTwoInstancesApart() {
    driver.signCommit(second);
    driver.enterView(2);
    BlockHeader changeRoot = BlockHeader.createRoot(BlockTree.CHAIN_ID, 0, Instance.EPOCH_CHANGE);

    assertSigned(driver.signCommit(tree.addBlock(changeRoot, 1)));
    driver.enterView(Instance.EPOCH_CHANGE, 2);
    assertRefused(
        driver.signPrepare(tree.addBlock(changeRoot, 2)), SigningRule.JUSTIFY_AT_LEAST_LOCK);
    assertSigned(driver.signPrepare(tree.addBlock(second, 2)));
  }

  @Test
  void signsOnlyInItsNewestEpoch() {
    BlockHeader nextEpochBlock =
        tree.addBlock(BlockHeader.createRoot(BlockTree.CHAIN_ID, 1, Instance.MAIN), 1);
    assertRefused(driver.signPrepare(nextEpochBlock), SigningRule.CURRENT_EPOCH);

    driver.signer.beginEpoch(1, DECISION_HASH);
    driver.signer.beginEpoch(0, Digest.ZERO);
    driver.enterView(9);

    assertSignsNothingOnMainChain(SigningRule.CURRENT_EPOCH);
    assertRefused(driver.signReport(BankSet.EMPTY), SigningRule.CURRENT_EPOCH);
    assertSigned(driver.signPrepare(nextEpochBlock));
  }

  @Test
  void beginningTheCurrentEpochAgainKeepsTheState() {
    driver.signPrepare(first);
    driver.signer.beginEpoch(0, Digest.ZERO);

    assertRefused(driver.signPrepare(tree.addBlock(ROOT, 1)), SigningRule.ONE_CHAIN_IN_VIEW);
  }

  @Test
  void signsNothingWithoutAKey() {
    driver.signer.setKey(Instance.MAIN, SignerDriver.BANK, null);

    assertSignsNothingOnMainChain(SigningRule.KEY_IS_SET);
  }

  @Test
  void releasesASignatureOnlyAfterTheStateThatRecordsItIsDurable() {
    driver.signPrepare(first);
    driver.signer.flush(0);
    driver.signCommit(first);
    driver.signReport(BankSet.EMPTY);
    driver.signer.flush(0);
    assertThat(driver.votes).isEmpty();

    driver.storage.completeSync();
    assertThat(driver.votes).hasSize(1);
    assertThat(driver.reports).isEmpty();
    assertThat(driver.storage.loadState().main().viewTip()).isEqualTo(first.computeId());

    driver.sync();
    assertThat(driver.votes).hasSize(2);
    assertThat(driver.storage.loadState().main().lock()).isEqualTo(createPrepared(first));
    assertThat(driver.reports).containsExactly(driver.storage.loadState().report());
  }

  @Test
  void defersAnAttestationUntilAnotherVoteNeedsASync() {
    driver.signAttestation(first);
    assertThat(driver.signer.flush(30)).isEqualTo(30);
    assertThat(driver.storage.isSyncing()).isFalse();

    driver.signTimeout(1);
    assertThat(driver.signer.flush(30)).isEqualTo(Long.MAX_VALUE);
    driver.storage.completeSync();
    assertThat(driver.votes).hasSize(2);
  }

  @Test
  void syncsTheStoreAlsoForASignatureThatChangesNoState() {
    driver.signPrepare(first);
    driver.sync();
    driver.signer.flush(0);
    assertThat(driver.storage.isSyncing()).isFalse();

    driver.signTimeout(1);
    driver.signer.flush(0);
    assertThat(driver.storage.isSyncing()).isTrue();
    assertThat(driver.storage.isWritingState()).isFalse();
    assertThat(driver.votes).hasSize(1);
  }

  @Test
  void aRestartedLeaderRepeatsItsProposalButStartsNoSecondChain() {
    driver.signPrepare(first);
    driver.sync();
    driver.restart();

    assertRefused(driver.signPrepare(tree.addBlock(ROOT, 1)), SigningRule.ONE_CHAIN_IN_VIEW);
    assertSigned(driver.signPrepare(first));
    driver.sync();
    assertThat(driver.votes).containsExactly(driver.votes.getFirst(), driver.votes.getFirst());
  }

  @Test
  void signsOneReportAndThenNothingOnTheMainChain() {
    driver.signReport(BankSet.of(1));
    driver.sync();
    driver.restart();
    driver.signReport(BankSet.of(1, 3));
    driver.sync();

    assertThat(driver.reports)
        .containsExactly(driver.reports.getFirst(), driver.reports.getFirst());
    assertThat(driver.reports.getFirst().body().culprits()).isEqualTo(BankSet.of(1));
    assertSignsNothingOnMainChain(SigningRule.BEFORE_REPORT);
    assertThat(driver.signer.canSign(0, Instance.EPOCH_CHANGE)).isTrue();
  }

  @Test
  void signsTheReportWithTheKeyOfTheEpochChange() {
    SigningKey newKey = SoftwareSigningKey.generate();
    driver.signer.setKey(Instance.EPOCH_CHANGE, SignerDriver.BANK, newKey);
    Statement statement = driver.releaseReport().createStatement();

    assertThat(driver.reports.getFirst().toVote())
        .isEqualTo(Vote.sign(BlockTree.CHAIN_ID, statement, SignerDriver.BANK, newKey));
  }

  @Test
  void reportsEachMaximalCommitVotedBlockAndItsAttestation() {
    driver.signCommit(first);
    driver.signCommit(second);
    driver.signConfirmation(first);
    BlockHeader lock = commitConflictingBlock(3);

    Report.Body body = driver.releaseReport();

    assertThat(body.commitVoted()).containsExactly(createPrepared(second), createPrepared(lock));
    assertThat(body.attested().statement()).isEqualTo(SignerDriver.createAttestation(first));
    assertThat(body.createStatement().justifyRank()).isEqualTo(lock.getRank(0));
  }

  @Test
  void forgetsOnlyTheGivenAbandonedBlock() {
    List<Certificate> prepared =
        IntStream.of(3, 5, 7)
            .mapToObj(view -> createPrepared(commitConflictingBlock(view)))
            .toList();
    driver.signer.forgetAbandonedBlock(prepared.getFirst());

    assertThat(driver.releaseReport().commitVoted()).isEqualTo(prepared.subList(1, 3));
  }

  @Test
  void doesNotReportAbandonedBlocksOfTheEpochChange() {
    BlockHeader changeRoot = BlockHeader.createRoot(BlockTree.CHAIN_ID, 0, Instance.EPOCH_CHANGE);
    driver.signCommit(tree.addBlock(changeRoot, 1));
    driver.enterView(Instance.EPOCH_CHANGE, 3);

    assertSigned(driver.signCommit(tree.addBlock(tree.addBlock(changeRoot, 2), 3)));
    assertThat(driver.releaseReport().commitVoted()).isEmpty();
  }

  @Test
  void reportsTheOldestOfMoreAbandonedBlocksThanAReportHolds() {
    List<Certificate> commitVoted =
        fillAbandonedBlocks().stream().map(block -> createPrepared(block)).toList();
    driver.enterView(201);

    assertRefused(
        driver.signCommit(tree.addBlock(tree.addBlock(ROOT, 200), 201)),
        SigningRule.REPORT_CITES_EVERY_BRANCH);
    assertThat(driver.releaseReport().commitVoted())
        .hasSize(Report.Body.MAXIMUM_BRANCH_COUNT)
        .isEqualTo(commitVoted);
  }

  @Test
  void extendsItsLockWithAFullListAndAbandonsItOnceABlockIsForgotten() {
    List<BlockHeader> blocks = fillAbandonedBlocks();
    driver.enterView(199);
    BlockHeader extension = tree.addBlock(blocks.getLast(), 199);
    observeQuorumLock(extension);
    assertSigned(driver.signCommit(extension));

    driver.signer.forgetAbandonedBlock(createPrepared(blocks.get(1)));
    BlockHeader lock = commitConflictingBlock(201);

    assertThat(driver.releaseReport().commitVoted())
        .hasSize(Report.Body.MAXIMUM_BRANCH_COUNT)
        .startsWith(createPrepared(blocks.getFirst()))
        .endsWith(createPrepared(extension), createPrepared(lock));
  }

  @Test
  void commitVotesOnItsLastBranchOnlyUpToTheQuorumLock() {
    IntStream.rangeClosed(1, SignerState.MAXIMUM_ABANDONED_COUNT)
        .forEach(index -> commitConflictingBlock(2L * index + 1));
    BlockHeader block = tree.addBlock(tree.addBlock(ROOT, 200), 201);
    driver.enterView(201);
    // Neither certificate shows that a quorum was locked in view 201.
    driver.signer.observePrepareCertificate(verifyPrepared(tree.addBlock(block, 203)));
    assertRefused(driver.signCommit(block), SigningRule.LAST_BRANCH_IS_QUORUM_LOCKED);
    driver.signer.observePrepareCertificate(verifyPrepared(block));
    assertRefused(driver.signCommit(block), SigningRule.LAST_BRANCH_IS_QUORUM_LOCKED);

    observeQuorumLock(block);

    assertSigned(driver.signCommit(block));
    assertRefused(
        driver.signCommit(tree.addBlock(block, 201)), SigningRule.LAST_BRANCH_IS_QUORUM_LOCKED);
  }

  @Test
  void locksOnAJustifyOfTheSameViewAcrossARestartWithoutReportingIt() {
    assertSigned(
        driver.signer.signPrepare(
            tree.addBlock(first, 1, first, 0), createPrepared(first), tree, driver.votes::add));
    driver.sync();
    driver.restart();
    driver.enterView(3);

    assertRefused(driver.signPrepare(tree.addBlock(ROOT, 3)), SigningRule.JUSTIFY_AT_LEAST_LOCK);
    assertSigned(driver.signPrepare(tree.addBlock(first, 3)));
    assertThat(driver.signer.getState().main().getHighestCertificate())
        .isEqualTo(createPrepared(first));
    assertThat(driver.releaseReport().commitVoted()).isEmpty();
  }

  @Test
  void signsNothingWithoutStateAlsoInALaterEpoch() {
    driver.start(null);

    assertSignsNothingOnMainChain(SigningRule.STATE_IS_KNOWN);
    assertRefused(driver.signReport(BankSet.EMPTY), SigningRule.STATE_IS_KNOWN);
    driver.signer.beginEpoch(1, DECISION_HASH);
    driver.signer.adoptLock(verifyPrepared(first), SignerDriver.SEAT_COUNT);
    assertThat(driver.signer.canSign(1, Instance.MAIN)).isFalse();
  }

  @Test
  void anAdoptedLockBindsInItsOwnViewAndIsReported() {
    BlockHeader adopted = tree.addBlock(first, 5);
    driver.start(null);
    driver.signer.adoptLock(verifyPrepared(adopted), SignerDriver.SEAT_COUNT);

    assertRefused(
        driver.signPrepare(tree.addBlock(adopted, 5, first, 0)), SigningRule.JUSTIFY_AT_LEAST_LOCK);
    assertRefused(
        driver.signPrepare(tree.addBlock(tree.addBlock(tree.addBlock(first, 5), 5), 5)),
        SigningRule.ONE_CHAIN_IN_VIEW);
    assertSigned(driver.signPrepare(tree.addBlock(adopted, 5)));
    driver.enterView(7);
    assertRefused(driver.signPrepare(tree.addBlock(first, 7)), SigningRule.JUSTIFY_AT_LEAST_LOCK);
    assertThat(driver.releaseReport().commitVoted()).containsExactly(createPrepared(adopted));
  }

  @Test
  void aLockAdoptedFromAnEarlierViewDoesNotFixTheChain() {
    driver.start(null);
    driver.enterView(7);
    driver.signer.adoptLock(verifyPrepared(tree.addBlock(first, 5)), SignerDriver.SEAT_COUNT);

    assertSigned(driver.signPrepare(tree.addBlock(tree.addBlock(first, 6), 7)));
  }

  @Test
  void adoptsNoLockWhileItHasState() {
    driver.signCommit(second);
    SignerState state = driver.signer.getState();
    driver.signer.adoptLock(verifyPrepared(first), SignerDriver.SEAT_COUNT);

    assertThat(driver.signer.getState()).isEqualTo(state);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void discardsItsStateDurablyButKeepsItsView(int view) {
    driver.enterView(view);
    driver.signer.discardState();
    driver.sync();
    driver.restart();

    assertThat(driver.signer.canSign(0, Instance.MAIN)).isFalse();
    assertThat(driver.signer.getState().main().view()).isEqualTo(view);
  }

  /**
   * Commit-votes a block that extends no earlier lock, justified by a block of the previous view.
   */
  private List<BlockHeader> fillAbandonedBlocks() {
    return IntStream.rangeClosed(1, Report.Body.MAXIMUM_BRANCH_COUNT)
        .mapToObj(index -> commitConflictingBlock(2L * index + 1))
        .toList();
  }

  private BlockHeader commitConflictingBlock(long view) {
    BlockHeader block = tree.addBlock(tree.addBlock(ROOT, view - 1), view);
    driver.enterView(view);
    observeQuorumLock(block);
    assertSigned(driver.signCommit(block));
    return block;
  }

  private void observeQuorumLock(BlockHeader block) {
    driver.signer.observePrepareCertificate(
        verifyPrepared(tree.addBlock(block, block.view(), block, 0)));
  }

  private static void assertSigned(SignResult result) {
    assertThat(result).isEqualTo(new SignResult.Signed());
  }

  private static void assertRefused(SignResult result, SigningRule rule) {
    assertThat(result).isEqualTo(new SignResult.Refused(rule));
  }

  private void assertSignsNothingOnMainChain(SigningRule rule) {
    assertRefused(driver.signPrepare(first), rule);
    assertRefused(driver.signCommit(first), rule);
    assertRefused(driver.signTimeout(1), rule);
    assertRefused(driver.signAttestation(first), rule);
    assertRefused(driver.signConfirmation(first), rule);
    driver.sync();
    assertThat(driver.votes).isEmpty();
  }
}
