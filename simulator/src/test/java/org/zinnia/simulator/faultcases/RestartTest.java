package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

class RestartTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);

  @ParameterizedTest
  @EnumSource
  void proposesOneChainInItsViewAfterACrashAtEachSync(Instance instance) {
    int leader = LEADERS[0];
    Predicate<Statement> isFirstView =
        vote -> vote.epoch() == 0 && vote.instance() == instance && vote.getView() == 1;
    int restartsAfterProposal = 0;
    for (int stepCount = 1; stepCount <= 8; stepCount++) {
      var script = new ScriptedCluster(7, BankSet.EMPTY);
      assertVotesAreDurable(script);
      // Without votes and timeouts, view 1 outlasts the restart.
      script.dropMessages(
          (_, _, message) ->
              !(message instanceof OrderingMessage.Proposal)
                  && ScriptedCluster.hasVote(message, isFirstView));
      script.startInstance(instance);
      MemoryDisk disk = script.getHost(leader).getDisk();
      script.runUntil(() -> instance == Instance.MAIN || script.getStatus(leader).isStale());
      for (int step = 0; step < stepCount; step++) {
        boolean wasSyncing = disk.isSyncing();
        script.runUntil(() -> disk.isSyncing() != wasSyncing);
      }
      Supplier<List<Vote>> listFirstBlocks =
          () ->
              script.listVotes(BankSet.of(leader), isFirstView.and(vote -> vote.getHeight() == 1));
      restartsAfterProposal += listFirstBlocks.get().size();
      script.restartBanks(BankSet.of(leader));
      script.runUntilAll(BankSet.of(leader), ReplicaStatus::isSigning);
      script.simulation.runFor(1_000);

      assertThat(script.getStatus(leader).view()).isEqualTo(1);
      assertThat(listFirstBlocks.get()).hasSizeLessThanOrEqualTo(1);
      script.assertNothingIsDisplaced();
    }
    assertThat(restartsAfterProposal).isBetween(1, 7);
  }

  @ParameterizedTest
  @EnumSource
  void resumesAfterAPowerLossAlthoughAPeerReplaysOldSignatures(Instance instance) {
    var script = new ScriptedCluster(7, BankSet.of(LEADERS[6]));
    BankSet honest = script.cluster.getHonestBanks();
    script.runUnderLoad(30);
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message,
                vote -> vote.instance() == instance && vote.kind() == StatementKind.COMMIT));
    script.startInstance(instance);
    script.runUntilAll(honest, status -> status.isStale() == (instance == Instance.EPOCH_CHANGE));
    long view = script.getStatus(LEADERS[0]).view();
    script.runUntilAll(honest, status -> status.view() > view + 1);
    assertThat(
            honest.filter(bank -> script.loadSignerState(bank).getVoting(instance).lock() == null))
        .isEqualTo(BankSet.EMPTY);

    script.restartBanks(script.getBanks());
    script.removeFilters();
    Set<Integer> answeredBanks = new HashSet<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (receiver.isMalicious() && message instanceof GossipMessage.Hello(long nonce)) {
            answeredBanks.add(sender.getBank());
            BankSet requester = BankSet.of(sender.getBank());
            for (Vote vote : script.listVotes(requester, _ -> true)) {
              script.injectMessage(
                  receiver.getBank(),
                  requester,
                  ScriptedCluster.createStatus(nonce, List.of(), List.of(vote)));
            }
          }
          return false;
        });
    script.simulation.runUntilCommitted(10);

    assertThat(answeredBanks).hasSize(honest.size());
    assertThat(honest.filter(bank -> script.getStatus(bank).isSigning())).isEqualTo(honest);
    script.assertNothingIsDisplaced();
  }

  @Test
  void advisesAFreshSeatIfTheOtherSeatsAreNoQuorumAfterALostSignerState() {
    var script = new ScriptedCluster(3, BankSet.EMPTY);
    script.simulation.runUntilCommitted(3);

    script.restartWithDisk(2, new MemoryDisk(null));
    script.simulation.runFor(20_000);

    assertThat(script.getStatus(2).state()).isEqualTo(ReplicaState.SYNCING);
    assertThat(script.getStatus(2).reason()).contains("signer state was lost or old");
    assertThat(script.getStatus(2).nextAction()).contains("fresh seat");
  }

  /** A later epoch can have more seats. */
  @Test
  void advisesNoFreshSeatBeforeAPeerHasAnswered() {
    var script = new ScriptedCluster(3, BankSet.EMPTY);
    script.isolateBanks(BankSet.of(2));

    script.restartWithDisk(2, new MemoryDisk(null));
    script.simulation.runFor(20_000);

    assertThat(script.getStatus(2).nextAction()).contains("check the replicas of banks [0, 1]");
  }

  @Test
  void advisesAFreshSeatIfTheCommitteeShrinksDuringARejoin() {
    BankSet culprits = ScriptedCluster.createRange(3, 7);
    var script = new ScriptedCluster(7, culprits);
    script.simulation.runUntilCommitted(3);
    script.restartWithDisk(2, new MemoryDisk(null));
    script.runUntil(() -> script.getStatus(2).reason().startsWith("Not signing yet"));

    script.proveEquivocation(culprits, 0);
    script.runUntilAll(BankSet.of(0, 1, 2), status -> status.epoch() == 1);
    script.simulation.runFor(20_000);

    assertThat(script.getStatus(2).nextAction()).contains("fresh seat");
  }

  @Test
  void doesNotSignOnAnswersOfMaliciousAndLaggingPeersAlone() {
    var script = new ScriptedCluster(7, BankSet.of(5, 6));
    BankSet lagging = BankSet.of(3, 4);
    BankSet target = BankSet.of(0);
    script.runUnderLoad(3);
    script.isolateBanks(lagging);
    long laggingView = script.getStatus(3).view();
    script.runUntil(() -> script.loadSignerState(0).main().getLockRank().view() > laggingView + 2);
    Certificate oldCertificate = Objects.requireNonNull(script.loadSignerState(0).main().lock());
    script.runUntilAll(target, status -> status.view() > oldCertificate.getRank().view() + 3);
    long signedView = script.getStatus(0).view();

    script.healNetwork();
    Set<Integer> answeringBanks = new HashSet<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          BankSet link = BankSet.of(sender.getBank(), receiver.getBank());
          if (sender.getBank() == 0
              && receiver.isMalicious()
              && message instanceof GossipMessage.Hello(long nonce)) {
            answeringBanks.add(receiver.getBank());
            script.injectMessage(
                receiver.getBank(),
                target,
                ScriptedCluster.createStatus(nonce, List.of(), List.of()));
          }
          return !lagging.union(target).containsAll(link);
        });
    script.restartWithDisk(0, new MemoryDisk(null));
    int voteCount = script.listVotes(target, _ -> true).size();
    script.simulation.runFor(3_000);
    script.injectMessage(
        5, target, ScriptedCluster.createStatus(0, List.of(oldCertificate), List.of()));
    script.simulation.runFor(5_000);

    assertThat(answeringBanks).hasSize(2);
    assertThat(script.getStatus(0).reason()).startsWith("4 peers have answered");
    assertThat(script.listVotes(target, _ -> true)).hasSize(voteCount);
    script.assertNothingIsDisplaced();
    script.simulation.runUntilCommitted(10);
    assertThat(script.loadSignerState(0).adoptedView()).isGreaterThan(signedView);
  }

  @Test
  void signsNothingBelowTheAdoptedLockAfterLosingAHiddenOne() {
    int bank = LEADERS[6];
    BankSet target = BankSet.of(bank);
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    HiddenLock lock = HiddenLock.createLock(script, target, false);
    script.restartWithDisk(bank, new MemoryDisk(null));
    script.healNetwork();
    var firstView = new AtomicLong(Long.MAX_VALUE);
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.Proposal proposal
                && proposal.block().header().view() < firstView.get());
    script.runUntilAll(
        target,
        status ->
            status.reason().startsWith("Not signing yet")
                || status.state() == ReplicaState.NO_QUORUM);
    firstView.set(script.getStatus(bank).view() + 7 + 2);
    script.runUntilAll(target, ReplicaStatus::isSigning);
    script.simulation.runUntilCommitted(5);

    Predicate<Statement> isLater =
        vote -> vote.kind().isBlockVote() && vote.getView() >= firstView.get();
    Statement firstBlock = script.listHonestVotes(isLater).getFirst().statement();
    assertThat(firstBlock.justifyRank()).isLessThan(lock.getRank());
    assertThat(script.loadSignerState(bank).adoptedView()).isEqualTo(firstBlock.getView());
    assertThat(script.listVotes(target, isLater))
        .isNotEmpty()
        .allMatch(vote -> !vote.statement().justifyRank().isBelow(firstBlock.rank()));
    script.assertNothingIsDisplaced();
  }

  @Test
  void doesNotProposeAgainInTheFirstViewOfAnEpochThatItsPeersHaveNotStarted() {
    int leader = ScriptedCluster.listLeaders(7, 1)[0];
    BankSet target = BankSet.of(leader);
    Predicate<Statement> isDecisionCommit =
        vote -> vote.instance() == Instance.EPOCH_CHANGE && vote.kind() == StatementKind.COMMIT;
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() != leader
                && (message instanceof GossipMessage.EpochRecordMessage
                    || ScriptedCluster.hasVote(message, isDecisionCommit)
                    || ScriptedCluster.hasCertificate(message, isDecisionCommit)));
    script.startInstance(Instance.EPOCH_CHANGE);
    Predicate<Statement> isFirstView = vote -> vote.epoch() == 1 && vote.getView() == 1;
    script.runUntil(() -> !script.listVotes(target, isFirstView).isEmpty());
    script.restartWithDisk(leader, new MemoryDisk(null));
    script.simulation.runFor(2_000);
    assertThat(
            script.getBanks().subtract(target).filter(bank -> script.getStatus(bank).epoch() > 0))
        .isEqualTo(BankSet.EMPTY);

    script.removeFilters();
    script.runUntilAll(target, status -> status.epoch() == 1);
    assertThat(script.getStatus(leader).view()).isEqualTo(1);
    script.runUntilAll(target, ReplicaStatus::isSigning);

    assertThat(script.listVotes(target, isFirstView)).hasSize(1);
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void doesNotVoteTwiceAfterARestartWithAnEmptyOrOldDisk(boolean isEmpty) {
    int[] leaders = ScriptedCluster.listLeaders(7, 2);
    int bank = leaders[6];
    var script = new ScriptedCluster(7, BankSet.of(leaders[0]));
    script.runUnderLoad(5);
    MemoryDisk disk = script.getHost(bank).getDisk();
    MemoryDisk backup =
        isEmpty ? new MemoryDisk(null) : disk.copyWithSignerState(disk.getSignerState());
    List<Block> proposals = new ArrayList<>();
    // Epoch 2 stays at its first proposal, for which only the target's vote is delivered.
    script.dropMessages(
        (sender, _, message) -> {
          if (!ScriptedCluster.hasVote(message, vote -> vote.epoch() == 2)
              || sender.getBank() == bank) {
            return false;
          }
          if (message instanceof OrderingMessage.Proposal(Block block, Vote _)) {
            proposals.add(block);
            return !block.equals(proposals.getFirst());
          }
          return true;
        });
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.freezeEpoch();
    Predicate<Statement> isBlockVote = vote -> vote.epoch() == 2 && vote.kind().isBlockVote();
    script.runUntil(() -> !script.listVotes(BankSet.of(bank), isBlockVote).isEmpty());

    script.restartWithDisk(bank, backup);
    script.runUntilWritable(BankSet.of(bank), 2);
    Block original = proposals.getFirst();
    BlockHeader header = Records.alterComponent(original.header(), "timestampMillis");
    script.injectMessage(
        leaders[0],
        BankSet.of(bank),
        script.simulation.signProposal(
            leaders[0], Records.replaceComponent(original, "header", header)));
    script.runUntil(() -> backup.hasBlock(header.computeId()));
    script.simulation.runFor(500);

    assertThat(script.listVotes(BankSet.of(bank), isBlockVote)).hasSize(1);
    assertThat(script.getStatus(bank).isSigning()).isFalse();
    assertThat(script.getStatus(bank).reason()).contains("the signer state was lost or old");
    script.assertNothingIsDisplaced();
  }

  @Test
  void stopsSigningWhenACloneVotesWithItsKey() {
    // The bank counts as malicious, because two machines with one key can sign evidence.
    var script = new ScriptedCluster(7, BankSet.of(LEADERS[6]));
    Host original = script.getHost(LEADERS[6]);
    script.runUnderLoad(3);
    assertThat(original.getReplica().getStatus().isSigning()).isTrue();
    script.dropMessages(
        (_, receiver, message) -> receiver.equals(original) && Messages.findVote(message) != null);
    script.cluster.addTwin(original).startReplica();
    script.runUntilAll(BankSet.of(original.getBank()), status -> !status.isSigning());

    assertThat(original.getReplica().getStatus().reason()).contains("that it did not sign");
    assertThat(original.getReplica().getStatus().nextAction()).contains("second process");
  }

  private static void assertVotesAreDurable(ScriptedCluster script) {
    script.dropMessages(
        (sender, _, message) -> {
          assertThat(
                  ScriptedCluster.hasVote(
                      message,
                      vote -> script.loadSignerState(sender.getBank()).isAboveHighWaterMark(vote)))
              .isFalse();
          return false;
        });
  }
}
