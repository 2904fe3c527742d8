package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.simulator.world.MessageFilter;
import org.zinnia.simulator.world.SimulatedConsortium;

/** One scripted malicious replica, bank 3 of 4, sends what no replica would. */
class HostileMessageCaseTest {
  private static final int FAULTY_BANK = 3;
  private static final BankSet HONEST = BankSet.of(0, 1, 2);

  private final Simulation simulation = Clusters.startCluster(1, 4, BankSet.of(FAULTY_BANK));

  @Test
  void votesForAValidScriptedProposal() {
    Block block = createBlockOfFaultyBank();

    assertThat(collectVotesFor(block)).isNotEmpty();
  }

  @Test
  void doesNotVoteForAWrongHistoryRoot() {
    Block block = createBlockOfFaultyBank();
    BlockHeader valid = block.header();
    var header =
        new BlockHeader(
            valid.chainId(),
            valid.epoch(),
            valid.instance(),
            valid.view(),
            valid.height(),
            valid.parentHash(),
            valid.justifyRank(),
            valid.justifyHash(),
            valid.payloadDigest(),
            valid.resultsRoot(),
            valid.resultCount(),
            Digest.ZERO,
            valid.entryCount(),
            valid.checkpointHeight(),
            valid.flags(),
            valid.timestampMillis(),
            valid.horizon());

    assertThat(collectVotesFor(new Block(header, block.payload(), block.justify()))).isEmpty();
    assertThat(simulation.finishRun()).isEmpty();
  }

  @Test
  void ignoresACertificateWhoseViewWasChanged() {
    Certificate valid = simulation.getHost(0).getReplica().getHead().commitCertificate();
    Statement statement = valid.statement();
    var changed =
        new Statement(
            statement.kind(),
            0,
            Instance.MAIN,
            new Rank(100, 1_000_000),
            statement.blockHash(),
            statement.justifyRank(),
            false,
            Digest.ZERO);
    var certificate = new Certificate(changed, valid.signers(), valid.signatures());
    simulation.injectMessage(
        FAULTY_BANK,
        HONEST,
        new GossipMessage.Status(
            0, 0, BankSet.EMPTY, 0, BankSet.EMPTY, 0, List.of(certificate), List.of()));

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).view()).isLessThan(100);
  }

  @Test
  void countsARepeatedTimeoutOnce() {
    long view = simulation.getStatus(0).view() + 50;
    var timeout =
        new OrderingMessage.Timeout(
            simulation.signVote(FAULTY_BANK, Statement.forTimeout(0, Instance.MAIN, view)), null);
    for (int count = 0; count < 5; count++) {
      simulation.injectMessage(FAULTY_BANK, HONEST, timeout);
    }

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).view()).isLessThan(view);
    assertThat(simulation.getMonitor().getProvenBanks()).isEqualTo(BankSet.EMPTY);
  }

  @Test
  void keepsCommittingUnderVotesForManyFutureViews() {
    for (long view = 1_000; view < 21_000; view++) {
      var timeout =
          new OrderingMessage.Timeout(
              simulation.signVote(FAULTY_BANK, Statement.forTimeout(0, Instance.MAIN, view)), null);
      simulation.injectMessage(FAULTY_BANK, HONEST, timeout);
    }
    simulation.runUntilCommitted(20);

    assertThat(simulation.finishRun()).isEmpty();
  }

  @Test
  void rejectsVotesOfTwoEpochsOrInstancesAsEvidence() {
    var first =
        new Statement(
            StatementKind.PREPARE,
            0,
            Instance.MAIN,
            new Rank(90, 90),
            Digest.ZERO,
            Rank.ZERO,
            false,
            Digest.ZERO);
    for (var instance : Instance.values()) {
      var second =
          new Statement(
              StatementKind.PREPARE,
              1 - instance.ordinal(),
              instance,
              first.rank(),
              Merkle.EMPTY_ROOT,
              Rank.ZERO,
              false,
              Digest.ZERO);
      var culprit =
          new Proof.Culprit(
              SimulatedConsortium.getReplicaKey(1).getPublicKey(),
              simulation.signVote(1, first).signature(),
              simulation.signVote(1, second).signature());
      simulation.injectMessage(
          FAULTY_BANK,
          HONEST,
          new GossipMessage.ProofMessage(new Proof(first, second, null, List.of(culprit))));
    }

    assertThat(simulation.finishRun()).isEmpty();
    assertThat(simulation.getStatus(0).provenFaulty()).isEqualTo(BankSet.EMPTY);
  }

  /**
   * Withholds the faulty bank's real first proposal of its next view, and returns a block in its
   * place.
   */
  private Block createBlockOfFaultyBank() {
    simulation.moveLeadTo(0);
    List<Block> withheld = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender.isMalicious() && message instanceof OrderingMessage.Proposal proposal) {
                withheld.add(proposal.block());
                return MessageFilter.Verdict.DROP;
              }
              return MessageFilter.Verdict.DELIVER;
            });
    simulation.moveLeadTo(FAULTY_BANK);
    simulation.runUntil(() -> !withheld.isEmpty(), 10_000);
    simulation.getNetwork().removeFilters();
    simulation.getHost(FAULTY_BANK).pauseReplica(1_000);
    Block real = withheld.getFirst();
    return BlockForger.createEmptyBlock(
        simulation.getHost(FAULTY_BANK).getDisk(), real.justify(), real.header().view(), false, 0);
  }

  private List<Statement> collectVotesFor(Block block) {
    var votes = Clusters.recordBlockVotes(simulation, 0);
    simulation.injectMessage(FAULTY_BANK, HONEST, simulation.signProposal(FAULTY_BANK, block));
    simulation.runFor(500);
    return votes.stream()
        .filter(vote -> vote.getBlockId().equals(block.header().computeId()))
        .toList();
  }
}
