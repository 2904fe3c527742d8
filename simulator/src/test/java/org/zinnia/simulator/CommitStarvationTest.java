package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter.Verdict;

/**
 * One faulty leader of 31, under the production configuration. It sends 10 honest replicas another
 * first block and no later one, and sends no commit vote.
 */
class CommitStarvationTest {
  private static final int FAULTY_BANK = 30;
  private static final BankSet ISOLATED_BANKS = BankSet.of(20, 21, 22, 23, 24, 25, 26, 27, 28, 29);

  private final Simulation simulation =
      new Simulation(
          new ClusterOptions(1, 31, BankSet.of(FAULTY_BANK), ReplicaConfig.DEFAULT, 30, false));
  private final Set<Long> splitViews = new HashSet<>();
  private boolean isInjecting;

  /** A fetched proposal can yield proof against the leader. Without any, only the waits act. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesALeaderWhoseBlocksArePreparedButNeverCommitted(boolean dropsFetchedProposals) {
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                dropsFetchedProposals && message instanceof OrderingMessage.ProposalResponse
                    ? Verdict.DROP
                    : Verdict.DELIVER);
    Host faultyHost = simulation.getHost(FAULTY_BANK);
    faultyHost.crashReplica();
    // Its own replica never flags a last block.
    faultyHost.setConfig(new ReplicaConfig(60, 400, 3_600_000, 300, 5_000, 250, 4_096, 16 << 20));
    faultyHost.startReplica();
    simulation.getCluster().setTransferRate(1);
    simulation.runUntilCommitted(5);
    simulation.moveLeadTo(0);
    simulation.getNetwork().addFilter(this::filterMessage);
    simulation.moveLeadTo(FAULTY_BANK);

    long longestPauseMillis = 0;
    long startMillis = simulation.getTimeMillis();
    while (simulation.getTimeMillis() - startMillis < 8_000) {
      long height = getHighestHonestHeight();
      long sinceMillis = simulation.getTimeMillis();
      simulation.runUntil(() -> getHighestHonestHeight() > height, 20_000);
      longestPauseMillis = Math.max(longestPauseMillis, simulation.getTimeMillis() - sinceMillis);
    }

    assertThat(splitViews).isNotEmpty();
    assertThat(simulation.getStatus(0).leader()).isNotEqualTo(FAULTY_BANK);
    assertThat(longestPauseMillis)
        .isLessThan(Timeouts.of(ReplicaConfig.DEFAULT, 0).computeCommitBoundMillis(1));
  }

  private long getHighestHonestHeight() {
    return simulation.getCluster().getHonestHosts().stream()
        .mapToLong(host -> host.getDisk().getCommittedTip().height())
        .max()
        .orElseThrow();
  }

  private Verdict filterMessage(Host sender, Host receiver, Message message) {
    if (!sender.isMalicious() || isInjecting) {
      return Verdict.DELIVER;
    }
    return switch (message) {
      case OrderingMessage.Proposal proposal when ISOLATED_BANKS.contains(receiver.getBank()) -> {
        Block block = proposal.block();
        if (block.justify() != null && splitViews.add(block.header().view())) {
          Block otherBlock =
              BlockForger.createEmptyBlock(
                  sender.getDisk(), block.justify(), block.header().view(), false, 1);
          injectMessage(ISOLATED_BANKS, simulation.signProposal(FAULTY_BANK, otherBlock));
        }
        yield Verdict.DROP;
      }
      case OrderingMessage.VoteMessage _, OrderingMessage.Timeout _, OrderingMessage.NewView _ ->
          Verdict.DROP;
      case GossipMessage.Status status -> status.nonce() == 0 ? Verdict.DROP : Verdict.DELIVER;
      default -> Verdict.DELIVER;
    };
  }

  private void injectMessage(BankSet receivers, Message message) {
    isInjecting = true;
    simulation.injectMessage(FAULTY_BANK, receivers, message);
    isInjecting = false;
  }
}
