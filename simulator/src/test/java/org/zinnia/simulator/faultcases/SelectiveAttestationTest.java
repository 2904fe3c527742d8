package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/** Blocks are 50 ms apart, and links take 1 to 150 ms. */
class SelectiveAttestationTest {
  private static final int HONEST_COUNT = 25;

  /**
   * Six replicas never confirm. If {@code isSelective}, they attest each block when it is proposed,
   * to half of the others, alternating by height. Otherwise they send no attestation.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true", "3, false", "3, true"})
  void finalizesWhileSixReplicasWithholdVotes(long seed, boolean isSelective) {
    var config =
        Records.replaceComponent(
            Records.replaceComponent(
                Records.replaceComponent(ReplicaConfig.DEFAULT, "blockIntervalMillis", 60L),
                "idleBlockIntervalMillis",
                60L),
            "viewDurationMillis",
            60_000L);
    Simulation simulation =
        Clusters.startCluster(new ClusterOptions(seed, 31, BankSet.EMPTY, config, 150, false));
    Map<Long, BankSet> confirmersByHeight = new HashMap<>();
    Set<BlockId> proposedBlocks = new LinkedHashSet<>();
    var finalHeight = new AtomicLong(simulation.getStatus(0).committedTip().height());
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              if (message instanceof OrderingMessage.Proposal proposal) {
                proposedBlocks.add(proposal.leaderVote().statement().getBlockId());
              }
              if (!(message instanceof OrderingMessage.VoteMessage(var vote))
                  || !vote.statement().kind().isCheckpoint()
                  || !vote.statement().dataDigest().equals(Digest.ZERO)) {
                return Verdict.DELIVER;
              }
              long height = vote.statement().getHeight();
              boolean isAttestation = vote.statement().kind() == StatementKind.ATTEST;
              if (sender.getBank() >= HONEST_COUNT) {
                boolean isSelected = (height + receiver.getBank()) % 2 == 0;
                return isSelective && isAttestation && isSelected ? Verdict.DELIVER : Verdict.DROP;
              }
              if (!isAttestation) {
                BankSet confirmers =
                    confirmersByHeight.merge(height, BankSet.of(vote.bank()), BankSet::union);
                finalHeight.accumulateAndGet(
                    confirmers.size() == HONEST_COUNT ? height : 0, Math::max);
              }
              return Verdict.DELIVER;
            });
    long maximumLag = 0;
    for (int step = 0; step < 1_000; step++) {
      simulation.runFor(20);
      proposedBlocks.forEach(block -> injectAttestations(simulation, block));
      proposedBlocks.clear();
      long committedHeight = simulation.getStatus(0).committedTip().height();
      maximumLag = Math.max(maximumLag, committedHeight - finalHeight.get());
    }

    assertThat(maximumLag).as("blocks between the final and the committed tip").isLessThan(15);
  }

  private static void injectAttestations(Simulation simulation, BlockId block) {
    BankSet receivers = simulation.getCluster().getNewestHistory().getCommittee().getBanks();
    for (int bank = HONEST_COUNT; bank < receivers.size(); bank++) {
      Vote vote = simulation.signVote(bank, Statement.forAttestation(0, block, Digest.ZERO));
      simulation.injectMessage(bank, receivers, new OrderingMessage.VoteMessage(vote));
    }
  }
}
