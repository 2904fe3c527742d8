package org.zinnia.consensus.signer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.zinnia.consensus.signer.BlockTree.ROOT;
import static org.zinnia.consensus.signer.BlockTree.createPrepared;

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

class SignerTest {
  private final SignerDriver driver = new SignerDriver();
  private final BlockTree tree = driver.tree;
  private final BlockHeader first = tree.addBlock(ROOT, 1);
  private final BlockHeader second = tree.addBlock(first, 1);

  @Test
  void releasesValidVotesOfEachKindInOrder() {
    assertThat(driver.signPrepare(first)).isTrue();
    assertThat(driver.signCommit(first)).isTrue();
    assertThat(driver.signTimeout(1)).isTrue();
    assertThat(driver.signAttestation(first)).isTrue();
    assertThat(driver.signConfirmation(first)).isTrue();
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
    var committed =
        new Certificate(Statement.forBlock(StatementKind.COMMIT, first), BankSet.EMPTY, List.of());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> driver.signer.signCommit(committed, (_, _) -> true, _ -> {}))
        .withMessageContaining("expected PREPARE");
  }

  @Test
  void signsOnlyInTheHighestViewEntered() {
    driver.enterView(3);
    driver.enterView(2);

    for (long view : new long[] {2, 4}) {
      assertThat(driver.signPrepare(tree.addBlock(ROOT, view))).isFalse();
      assertThat(driver.signCommit(tree.addBlock(ROOT, view))).isFalse();
    }
    assertThat(driver.signPrepare(tree.addBlock(ROOT, 3))).isTrue();
  }

  @Test
  void theCertificateOfALastBlockEndsItsView() {
    BlockHeader last = tree.addBlock(first, 1, first, BlockHeader.LAST_IN_VIEW);
    driver.signer.enterView(createPrepared(last));

    assertThat(driver.signPrepare(first)).isFalse();
    assertThat(driver.signPrepare(tree.addBlock(last, 2))).isTrue();
  }

  @Test
  void signsOneChainInAView() {
    assertThat(driver.signPrepare(second)).isTrue();
    assertThat(driver.signCommit(first)).isTrue();
    assertThat(driver.signPrepare(first)).isTrue();

    BlockHeader sibling = tree.addBlock(first, 1);
    assertThat(driver.signPrepare(sibling)).isFalse();
    assertThat(driver.signCommit(sibling)).isFalse();
    assertThat(driver.signPrepare(tree.addBlock(sibling, 1))).isFalse();
    assertThat(driver.signPrepare(tree.addBlock(ROOT, 1))).isFalse();
    assertThat(driver.signPrepare(tree.addBlock(second, 1))).isTrue();
  }

  @Test
  void aCommitVoteAlsoFixesTheChainOfItsView() {
    driver.signPrepare(first);
    driver.signCommit(second);

    assertThat(driver.signPrepare(tree.addBlock(first, 1))).isFalse();
  }

  @Test
  void enteringTheCurrentViewAgainKeepsItsChain() {
    driver.enterView(2);
    driver.signPrepare(tree.addBlock(ROOT, 2));
    driver.enterView(2);

    assertThat(driver.signPrepare(tree.addBlock(ROOT, 2))).isFalse();
  }

  @Test
  void requiresAJustifyRankAtLeastTheLockOfEarlierViews() {
    driver.signCommit(second);
    driver.signTimeout(1);
    driver.enterView(2);
    driver.enterView(3);

    BlockHeader belowLock = tree.addBlock(first, 3);
    assertThat(driver.signPrepare(belowLock)).isFalse();
    assertThat(driver.signCommit(belowLock)).isFalse();
    assertThat(driver.signPrepare(tree.addBlock(second, 3))).isTrue();
  }

  @Test
  void aLockDoesNotBindInItsOwnViewAndAPrepareVoteDoesNotLock() {
    driver.signCommit(first);
    driver.signTimeout(1);

    assertThat(driver.signPrepare(tree.addBlock(second, 1, ROOT, 0))).isTrue();
    driver.enterView(2);
    assertThat(driver.signPrepare(tree.addBlock(first, 2))).isTrue();
  }

  @Test
  void neverLowersItsLockOrItsAttestation() {
    driver.signCommit(second);
    driver.signConfirmation(second);

    assertThat(driver.signCommit(first)).isFalse();
    assertThat(driver.signConfirmation(first)).isFalse();
    assertThat(driver.signer.getState().main().lock()).isEqualTo(createPrepared(second));
    assertThat(driver.signConfirmation(tree.addBlock(second, 1))).isTrue();
  }

  @Test
  void doesNotSignABlockVoteAsAnAttestation() {
    Statement vote = Statement.forBlock(StatementKind.COMMIT, first);

    assertThat(driver.signer.signAttestation(vote, driver.votes::add)).isFalse();
  }

  @Test
  void keepsTheTwoInstancesApart() {
    driver.signCommit(second);
    driver.enterView(2);
    BlockHeader changeRoot = BlockHeader.createRoot(BlockTree.CHAIN_ID, 0, Instance.EPOCH_CHANGE);

    assertThat(driver.signCommit(tree.addBlock(changeRoot, 1))).isTrue();
    driver.enterView(Instance.EPOCH_CHANGE, 2);
    assertThat(driver.signPrepare(tree.addBlock(changeRoot, 2))).isFalse();
    assertThat(driver.signPrepare(tree.addBlock(second, 2))).isTrue();
  }

  @Test
  void signsOnlyInItsNewestEpoch() {
    BlockHeader nextEpochBlock =
        tree.addBlock(BlockHeader.createRoot(BlockTree.CHAIN_ID, 1, Instance.MAIN), 1);
    assertThat(driver.signPrepare(nextEpochBlock)).isFalse();

    driver.signer.beginEpoch(1);
    driver.signer.beginEpoch(0);
    driver.enterView(9);

    assertSignsNothingOnMainChain();
    assertThat(driver.signReport(BankSet.EMPTY)).isFalse();
    assertThat(driver.signPrepare(nextEpochBlock)).isTrue();
  }

  @Test
  void beginningTheCurrentEpochAgainKeepsTheState() {
    driver.signPrepare(first);
    driver.signer.beginEpoch(0);

    assertThat(driver.signPrepare(tree.addBlock(ROOT, 1))).isFalse();
  }

  @Test
  void signsNothingWithoutAKey() {
    driver.signer.setKey(Instance.MAIN, SignerDriver.BANK, null);

    assertSignsNothingOnMainChain();
  }

  @Test
  void releasesASignatureOnlyAfterTheStateThatRecordsItIsDurable() {
    driver.signPrepare(first);
    driver.signer.flush();
    driver.signCommit(first);
    driver.signReport(BankSet.EMPTY);
    driver.signer.flush();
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
  void syncsTheStoreAlsoForASignatureThatChangesNoState() {
    driver.signPrepare(first);
    driver.sync();
    driver.signer.flush();
    assertThat(driver.storage.isSyncing()).isFalse();

    driver.signAttestation(first);
    driver.signer.flush();
    assertThat(driver.storage.isSyncing()).isTrue();
    assertThat(driver.storage.isWritingState()).isFalse();
    assertThat(driver.votes).hasSize(1);
  }

  @Test
  void aRestartedLeaderRepeatsItsProposalButStartsNoSecondChain() {
    driver.signPrepare(first);
    driver.sync();
    driver.restart();

    assertThat(driver.signPrepare(tree.addBlock(ROOT, 1))).isFalse();
    assertThat(driver.signPrepare(first)).isTrue();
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
    assertSignsNothingOnMainChain();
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

    assertThat(driver.signCommit(tree.addBlock(tree.addBlock(changeRoot, 2), 3))).isTrue();
    assertThat(driver.releaseReport().commitVoted()).isEmpty();
  }

  @Test
  void aReportStaysDecodableAndKeepsTheLockAfterManyAbandonedBlocks() {
    BlockHeader lock = ROOT;
    for (int index = 1; index <= Report.Body.MAXIMUM_BRANCH_COUNT + 1; index++) {
      lock = commitConflictingBlock(2L * index + 1);
    }

    assertThat(driver.releaseReport().commitVoted())
        .hasSize(Report.Body.MAXIMUM_BRANCH_COUNT)
        .endsWith(createPrepared(lock));
  }

  @Test
  void signsNothingWithoutStateAlsoInALaterEpoch() {
    driver.start(null);

    assertSignsNothingOnMainChain();
    assertThat(driver.signReport(BankSet.EMPTY)).isFalse();
    driver.signer.beginEpoch(1);
    driver.signer.adoptLock(createPrepared(first));
    assertThat(driver.signer.canSign(1, Instance.MAIN)).isFalse();
  }

  @Test
  void anAdoptedLockBindsInItsOwnViewAndIsReported() {
    BlockHeader adopted = tree.addBlock(first, 5);
    driver.start(null);
    driver.signer.adoptLock(createPrepared(adopted));

    assertThat(driver.signPrepare(tree.addBlock(adopted, 5, first, 0))).isFalse();
    assertThat(driver.signPrepare(tree.addBlock(tree.addBlock(tree.addBlock(first, 5), 5), 5)))
        .isFalse();
    assertThat(driver.signPrepare(tree.addBlock(adopted, 5))).isTrue();
    driver.enterView(7);
    assertThat(driver.signPrepare(tree.addBlock(first, 7))).isFalse();
    assertThat(driver.releaseReport().commitVoted()).containsExactly(createPrepared(adopted));
  }

  @Test
  void aLockAdoptedFromAnEarlierViewDoesNotFixTheChain() {
    driver.start(null);
    driver.enterView(7);
    driver.signer.adoptLock(createPrepared(tree.addBlock(first, 5)));

    assertThat(driver.signPrepare(tree.addBlock(tree.addBlock(first, 6), 7))).isTrue();
  }

  @Test
  void adoptsNoLockWhileItHasState() {
    driver.signCommit(second);
    SignerState state = driver.signer.getState();
    driver.signer.adoptLock(createPrepared(first));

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
  private BlockHeader commitConflictingBlock(long view) {
    BlockHeader block = tree.addBlock(tree.addBlock(ROOT, view - 1), view);
    driver.enterView(view);
    assertThat(driver.signCommit(block)).isTrue();
    return block;
  }

  private void assertSignsNothingOnMainChain() {
    assertThat(driver.signPrepare(first)).isFalse();
    assertThat(driver.signCommit(first)).isFalse();
    assertThat(driver.signTimeout(1)).isFalse();
    assertThat(driver.signAttestation(first)).isFalse();
    assertThat(driver.signConfirmation(first)).isFalse();
    driver.sync();
    assertThat(driver.votes).isEmpty();
  }
}
