package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.BlockForger;
import org.zinnia.simulator.Simulation;

class LastBlockTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int FAULTY_BANK = LEADERS[1];
  private static final BankSet MALICIOUS = BankSet.of(FAULTY_BANK, LEADERS[4]);

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(7, MALICIOUS).withConfig(ReplicaConfig.DEFAULT));
  private final Simulation simulation = script.simulation;
  private final BankSet honest = script.cluster.getHonestBanks();

  /**
   * The leader ends its view just as the honest replicas time it out, and gets votes for the last
   * block of its next view before they see each other's timeouts. That block's certificate would
   * outrank the view of the next leader, and start a new term.
   */
  @Test
  void keepsTheLeadFromALeaderThatWasTimedOut() {
    script.hideDistances();
    script.runUnderLoad(5);
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == FAULTY_BANK && message instanceof OrderingMessage.Proposal);
    simulation.moveLeadTo(FAULTY_BANK);
    simulation.runFor(200);
    long view = script.getStatus(LEADERS[0]).view();
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message, vote -> vote.getView() == view || vote.getView() == view + 7));
    Statement first = proposeLastBlock(script.loadSignerState(LEADERS[0]).main().lock(), view);
    Statement timeout = Statement.forTimeout(0, Instance.MAIN, view);
    script.runUntil(() -> findSigners(timeout).containsAll(honest));

    Statement second =
        proposeLastBlock(simulation.signCertificate(findSigners(first), first), view + 7);
    assertThat(script.getStatus(LEADERS[0]).view()).isEqualTo(view + 7);
    sendCertificateIfComplete(timeout);
    assertThat(script.getStatus(LEADERS[0]).leader()).isEqualTo(LEADERS[2]);
    sendCertificateIfComplete(second);

    assertThat(script.getStatus(LEADERS[0]).leader()).isEqualTo(LEADERS[2]);
  }

  private Statement proposeLastBlock(Certificate justify, long view) {
    Block block =
        BlockForger.createEmptyBlock(script.getHost(LEADERS[0]).getDisk(), justify, view, true, 1);
    script.injectMessage(FAULTY_BANK, honest, simulation.signProposal(FAULTY_BANK, block));
    simulation.runFor(100);
    return Statement.forBlock(StatementKind.PREPARE, block.header());
  }

  private void sendCertificateIfComplete(Statement statement) {
    if (script.getStatus(FAULTY_BANK).committee().isSufficient(findSigners(statement))) {
      simulation.sendCertificate(
          FAULTY_BANK, honest, simulation.signCertificate(findSigners(statement), statement));
      simulation.runFor(100);
    }
  }

  private BankSet findSigners(Statement statement) {
    return honest
        .filter(bank -> !script.listVotes(BankSet.of(bank), statement::equals).isEmpty())
        .union(MALICIOUS);
  }
}
