package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/** One faulty replica of 7 cites the prepare certificates of two abandoned blocks in its report. */
class OldAbandonedBlockTest {
  private static final int FAULTY_BANK = 6;
  private static final int HISTORY_BLOCK_COUNT = 2_000;

  @Test
  void readsABoundedNumberOfCommittedBlocksInTheReplay() {
    long controlReadCount = countReplayReads(false);
    long readCount = countReplayReads(true);

    assertThat(controlReadCount).isLessThan(100);
    assertThat(readCount).isLessThan(100);
  }

  private static long countReplayReads(boolean citesOldBlock) {
    Simulation simulation = Clusters.startCluster(1, 7, BankSet.of(FAULTY_BANK));
    simulation.getCluster().setTransferRate(0);
    simulation.runFor(5_000);
    Certificate oldCertificate = abandonPreparedBlock(simulation);
    for (int count = 0; count < HISTORY_BLOCK_COUNT; count += 100) {
      simulation.runUntilCommitted(100);
    }
    Certificate recentCertificate = abandonPreparedBlock(simulation);
    simulation.runFor(5_000);

    simulation.getHost(FAULTY_BANK).crashReplica();
    // A report that omits the lock would be proof against its signer.
    byte[] state = simulation.getHost(FAULTY_BANK).getDisk().getSignerState();
    Certificate lock = ByteReader.decode(state, SignerState::read).main().lock();
    var body =
        new Report.Body(
            0,
            BankSet.EMPTY,
            null,
            null,
            null,
            citesOldBlock
                ? List.of(oldCertificate, recentCertificate, lock)
                : List.of(recentCertificate, lock));
    var report =
        new Report(
            body,
            FAULTY_BANK,
            simulation.signVote(FAULTY_BANK, body.createStatement()).signature());

    simulation.getHost(5).pauseReplica(1_000);
    simulation.getGovernanceDriver().submitChange(0, List.of());
    simulation.runFor(500);
    simulation.injectMessage(
        FAULTY_BANK,
        simulation.getCluster().getHonestBanks(),
        new GossipMessage.ReportMessage(report));
    long initialReadCount = simulation.getHost(0).getDisk().getCommittedReadCount();
    simulation.runUntil(
        () -> simulation.getStatus(0).epoch() == 1 && simulation.getStatus(0).isWritable(), 60_000);
    long readCount = simulation.getHost(0).getDisk().getCommittedReadCount() - initialReadCount;
    var decision = simulation.getCluster().getNewestHistory().getRecords().getFirst().decision();
    if (citesOldBlock) {
      assertThat(decision.displaced())
          .anyMatch(
              segment -> segment.forkHeight() < decision.winner().height() - HISTORY_BLOCK_COUNT);
    }
    return readCount;
  }

  /**
   * Delivers prepare votes only to the faulty replica until the view has failed. Returns the
   * certificate of an abandoned block with one rejected transfer.
   */
  private static Certificate abandonPreparedBlock(Simulation simulation) {
    Map<Statement, TreeMap<Integer, Vote>> votesByStatement = new HashMap<>();
    List<Statement> statementsWithResults = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof OrderingMessage.Proposal proposal
                  && proposal.block().header().resultCount() > 0) {
                statementsWithResults.add(proposal.leaderVote().statement());
              }
              if (message instanceof OrderingMessage.VoteMessage(Vote vote)
                  && statementsWithResults.stream()
                      .anyMatch(first -> !vote.statement().rank().isBelow(first.rank()))
                  && vote.statement().kind() == StatementKind.PREPARE) {
                votesByStatement
                    .computeIfAbsent(vote.statement(), _ -> new TreeMap<>())
                    .put(vote.bank(), vote);
                return Verdict.DROP;
              }
              return Verdict.DELIVER;
            });
    var gateway = simulation.getCluster().getGateways().getFirst();
    gateway.addOperation(
        new Operation.Transfer(
            Ids.createAccountId(0, 0),
            Ids.createAccountId(1, 0),
            1_000_000,
            new UUID(0, simulation.getTimeMillis())));
    simulation.runUntil(() -> !statementsWithResults.isEmpty(), 10_000);
    Statement statement = statementsWithResults.getFirst();
    simulation.runUntil(() -> simulation.getStatus(0).view() > statement.getView(), 10_000);
    simulation.getNetwork().removeFilters();
    simulation.runUntilCommitted(5);
    TreeMap<Integer, Vote> votes = votesByStatement.get(statement);
    BankSet signers = BankSet.of(votes.keySet().stream().mapToInt(Integer::intValue).toArray());
    return Certificate.of(statement, signers, bank -> votes.get(bank).signature());
  }
}
