package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage.Proposal;
import org.zinnia.consensus.message.OrderingMessage.VoteMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;

/** Runs each mechanism of the core once, from a submitted transfer to the payee's balance. */
class ReplicaTest {
  private final LockstepCluster cluster = new LockstepCluster(7);
  private final List<Host> allHosts = cluster.getHosts(0, 1, 2, 3, 4, 5, 6);

  @Test
  void commitsFinalizesAndCheckpointsATransfer() {
    cluster.connectOnly(allHosts);
    long height = cluster.settleTransfer(allHosts, 5, 105).height();

    cluster.waitUntil(allHosts, host -> host.getStatus().finality().height() >= height);
    assertThat(allHosts).allMatch(host -> host.getStatus().checkpointHeight() < height);
    cluster.waitUntil(allHosts, host -> host.getStatus().checkpointHeight() >= height);
  }

  @Test
  void replacesAnUnreachableLeader() {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    int leader = allHosts.getFirst().getStatus().leader();
    List<Host> others = allHosts.stream().filter(host -> host.bank != leader).toList();

    cluster.connectOnly(others);
    cluster.settleTransfer(others, 7, 112);

    assertThat(others).allMatch(host -> host.getStatus().leader() != leader);
  }

  @Test
  void commitsNothingWithoutAQuorum() {
    cluster.connectOnly(allHosts);
    cluster.submitTransfer(allHosts.getFirst(), 5);
    List<Host> minority = cluster.getHosts(0, 1, 2, 3);
    cluster.connectOnly(minority);

    cluster.waitUntil(minority, host -> host.getStatus().state() == ReplicaState.NO_QUORUM);

    assertThat(minority).allMatch(host -> host.getStatus().provenFaulty().isEmpty());
    assertThat(minority).allMatch(host -> host.getStatus().entryCount() == 0);
    cluster.connectOnly(allHosts);
    cluster.waitForBalance(allHosts, 105);
  }

  /** Without a batch in flight, only the loss of the quorum starts a wait. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsWithinTheBoundOfOneFailedLeaderAfterAQuorumReturns(boolean isRestarted) {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    long view = allHosts.getFirst().getStatus().view();
    cluster.waitUntil(allHosts, host -> host.getStatus().view() > view);
    int leader = allHosts.getFirst().getStatus().leader();
    List<Host> quorum =
        IntStream.range(0, 5).mapToObj(offset -> allHosts.get((leader + offset) % 7)).toList();
    cluster.connectOnly(quorum);
    cluster.connectOnly(quorum.subList(0, 4));
    cluster.runFor(3_000);
    if (isRestarted) {
      quorum.getLast().restartReplica();
    }
    long height = quorum.getFirst().getStatus().committedTip().height();

    cluster.connectOnly(quorum);
    cluster.runFor(Timeouts.of(ReplicaConfig.DEFAULT, 0).computeCommitBoundMillis(1));

    assertThat(quorum)
        .allMatch(host -> host.getStatus().isWritable())
        .allMatch(host -> host.getStatus().committedTip().height() > height);
  }

  @Test
  void commitsNothingWithInvalidCommitVotes() {
    Signature invalidSignature = Signature.of(new byte[Signature.LENGTH]);
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    cluster.setMessageMapper(
        message ->
            message instanceof VoteMessage(Vote vote)
                    && vote.statement().kind() == StatementKind.COMMIT
                ? new VoteMessage(new Vote(vote.statement(), vote.bank(), invalidSignature))
                : message);

    cluster.submitTransfer(allHosts.getFirst(), 7);
    cluster.runFor(3_000);

    assertThat(allHosts).allMatch(host -> host.readPayeeBalance() == 105);
    cluster.setMessageMapper(UnaryOperator.identity());
    cluster.waitForBalance(allHosts, 112);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signsAfterARestartOnlyWhenEnoughPeersHaveAnswered(boolean losesSignerState) {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    Host restarted = allHosts.getFirst();
    if (losesSignerState) {
      restarted.deleteSignerState();
    }
    restarted.restartReplica();

    cluster.connectOnly(cluster.getHosts(0, 1, 2));
    cluster.runFor(3_000);

    assertThat(restarted.getStatus().isSigning()).isFalse();
    cluster.connectOnly(allHosts);
    cluster.waitUntil(allHosts, host -> host.getStatus().isSigning());
  }

  @Test
  void fetchesTheBlocksThatItMissedAlthoughItsFirstRequestsAreLost() {
    List<Host> quorum = cluster.getHosts(0, 1, 2, 3, 4);
    cluster.connectOnly(quorum);
    BlockId id = cluster.settleTransfer(quorum, 5, 105);
    cluster.runFor(2_000);
    cluster.setMessageMapper(message -> message instanceof SyncMessage ? null : message);
    cluster.connectOnly(allHosts);
    cluster.runFor(1_000);
    assertThat(allHosts.getLast().readPayeeBalance()).isEqualTo(100);

    cluster.setMessageMapper(UnaryOperator.identity());
    cluster.waitForBalance(allHosts, 105);

    cluster.waitForBlock(allHosts, id);
  }

  @Test
  void startsAlthoughItsFirstGossipIsLost() {
    cluster.setMessageMapper(message -> message instanceof GossipMessage ? null : message);
    cluster.connectOnly(allHosts);
    cluster.runFor(1_000);

    cluster.setMessageMapper(UnaryOperator.identity());

    cluster.settleTransfer(allHosts, 5, 105);
  }

  @Test
  void fetchesABatchFromAnotherHolderThanItsOrigin() {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    int leader = allHosts.getFirst().getStatus().leader();
    List<Host> followers = allHosts.stream().filter(host -> host.bank != leader).toList();
    followers.getFirst().removeLink(followers.getLast());
    cluster.setMessageMapper(message -> message instanceof SyncMessage ? null : message);

    cluster.settleTransfer(followers, 7, 112);
  }

  @Test
  void provesTwoVotesOfOneSeatForOneRank() {
    cluster.connectOnly(allHosts);
    BlockId id = cluster.settleTransfer(allHosts, 5, 105);
    Host faulty = allHosts.getLast();

    faulty.sendToAll(new VoteMessage(signConflictingVote(faulty, id)));

    cluster.waitUntil(
        cluster.getHosts(0, 1, 2, 3, 4, 5),
        host -> host.getStatus().provenFaulty().equals(BankSet.of(faulty.bank)));
  }

  @Test
  void provesAVoteThatContradictsASignatureInACertificate() {
    List<Host> quorum = cluster.getHosts(0, 1, 2, 3, 4);
    cluster.connectOnly(quorum);
    cluster.settleTransfer(quorum, 5, 105);
    Host faulty = quorum.getFirst();
    Certificate certificate =
        Objects.requireNonNull(faulty.getReplica().getHead().commitCertificate());
    Host receiver = allHosts.getLast();
    Vote conflicting = signConflictingVote(faulty, certificate.getBlockId());
    receiver.lossFilter = message -> !message.equals(new VoteMessage(conflicting));
    cluster.connectOnly(List.of(faulty, receiver));
    cluster.runFor(100);
    faulty.sendToAll(new VoteMessage(conflicting));
    cluster.runFor(100);
    assertThat(receiver.getStatus().provenFaulty()).isEqualTo(BankSet.EMPTY);

    receiver.getReplica().submitCertificate(certificate);

    cluster.waitUntil(
        List.of(receiver), host -> host.getStatus().provenFaulty().equals(BankSet.of(faulty.bank)));
  }

  @Test
  void detectsAForkFromThePeriodicStatusesAlone() {
    forkWithTwins(/* isCrossView= */ false);
    List<Host> pair = cluster.getHosts(0, 2);
    cluster.setMessageMapper(_ -> null);
    cluster.connectOnly(pair);
    cluster.runFor(1_000);
    assertThat(pair).noneMatch(host -> host.getStatus().state() == ReplicaState.CONFLICT);

    cluster.setMessageMapper(message -> message instanceof GossipMessage.Status ? message : null);

    cluster.waitUntil(pair, host -> host.getStatus().state() == ReplicaState.CONFLICT);
  }

  /** After its restart, the receiver has no vote that the certificate contradicts. */
  @Test
  void provesACertificateThatConflictsOnlyWithItsStoredChain() {
    cluster.connectOnly(allHosts);
    BlockId id = cluster.settleTransfer(allHosts, 5, 105);
    Host receiver = allHosts.getFirst();
    Statement conflicting = createConflictingStatement(receiver, id).withKind(StatementKind.COMMIT);
    cluster.runFor(2_000);
    receiver.restartReplica();

    receiver
        .getReplica()
        .submitCertificate(
            Certificate.of(
                conflicting,
                BankSet.of(2, 3, 4, 5, 6),
                bank -> cluster.signVote(bank, conflicting).signature()));
    cluster.runFor(100);

    assertThat(receiver.getStatus().state()).isEqualTo(ReplicaState.CONFLICT);
    assertThat(receiver.getStatus().provenFaulty().size()).isGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freezesOnceACertificateOfAnotherBranchIsPresented(boolean isCrossView) {
    forkWithTwins(isCrossView);
    Certificate foreign =
        Objects.requireNonNull(allHosts.get(2).getReplica().getHead().commitCertificate());
    cluster.runFor(2_000);
    Host receiver = allHosts.getFirst();
    assertThat(receiver.getStatus().state()).isNotEqualTo(ReplicaState.CONFLICT);

    receiver.getReplica().submitCertificate(foreign);

    cluster.waitUntil(List.of(receiver), host -> host.getStatus().state() == ReplicaState.CONFLICT);
  }

  @Test
  void keepsItsCommitsAcrossARestartOfAllReplicas() {
    cluster.connectOnly(allHosts);
    BlockId id = cluster.settleTransfer(allHosts, 5, 105);

    allHosts.forEach(Host::restartReplica);

    assertThat(allHosts).allMatch(host -> id.equals(host.store.getCommittedId(id.height())));
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 7, 112);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesTheTwinsOfAForkAndKeepsTheTransfersOfBothBranches(boolean isCrossView) {
    forkWithTwins(isCrossView);
    List<Host> honestHosts = cluster.getHosts(0, 1, 2, 3);

    cluster.setMessageMapper(message -> message instanceof GossipMessage ? null : message);
    cluster.connectOnly(honestHosts);
    cluster.runFor(1_000);
    cluster.setMessageMapper(UnaryOperator.identity());
    cluster.waitUntil(
        honestHosts, host -> host.getStatus().epoch() == 1 && host.getStatus().isWritable());

    assertThat(honestHosts)
        .allMatch(host -> host.getStatus().provenFaulty().equals(BankSet.of(4, 5, 6)))
        .allMatch(host -> host.getStatus().committee().getSize() == 4);
    cluster.settleTransfer(honestHosts, 1, 113);
  }

  private Vote signConflictingVote(Host faulty, BlockId id) {
    return cluster.signVote(faulty.bank, createConflictingStatement(faulty, id));
  }

  /** Returns a PREPARE statement for another block with the rank of {@code id}. */
  private static Statement createConflictingStatement(Host holder, BlockId id) {
    Statement real = Statement.forBlock(StatementKind.PREPARE, holder.store.requireHeader(id));
    return new Statement(
        real.kind(),
        real.epoch(),
        real.instance(),
        real.rank(),
        id.hashHistoryLeaf(),
        real.justifyRank(),
        real.isLastInView(),
        real.dataDigest());
  }

  /**
   * Banks 4 to 6 run twice, and commit one transfer with banks 0 and 1, and another with 2 and 3.
   */
  private void forkWithTwins(boolean isCrossView) {
    List.of(4, 5, 6).forEach(cluster::addHost);
    List<Host> firstSide = cluster.getHosts(0, 1, 4, 5, 6);
    List<Host> secondSide = cluster.getHosts(2, 3, 7, 8, 9);
    cluster.connectOnly(firstSide);
    cluster.settleTransfer(firstSide, 5, 105);
    if (isCrossView) {
      cluster.runFor(4_000);
      // The second side gets no block in the first side's views, so no two votes share a rank.
      long lastView = firstSide.getFirst().getStatus().view();
      firstSide.forEach(host -> cluster.connectOnly(List.of(host)));
      cluster.setMessageMapper(
          message ->
              message instanceof Proposal proposal && proposal.block().header().view() <= lastView
                  ? null
                  : message);
    }
    cluster.connectOnly(secondSide);
    cluster.settleTransfer(secondSide, 7, 107);
  }
}
