package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * See {@link MisbehaviorMode#STARVE_COMMITS}. The isolated replicas get a conflicting block and no
 * later one, so the others' prepare votes reach a quorum only with the accomplices', and their
 * commit votes never do.
 */
final class CommitStarvation extends LeaderMisbehavior {

  private OrderingMessage.@Nullable Proposal splitProposal;

  CommitStarvation(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command) {
    super(command, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    if (!isAccompliceLeading()) {
      super.sendOutbound(peers, message);
      return;
    }
    switch (message) {
      case OrderingMessage.Proposal proposal -> splitProposal(peers, proposal);
      case OrderingMessage.VoteMessage(Vote vote)
          when vote.statement().kind() == StatementKind.COMMIT ->
          recordDeviation();
      case GossipMessage.Status _, OrderingMessage.ProposalResponse _ -> recordDeviation();
      default -> super.sendOutbound(peers, message);
    }
  }

  private void splitProposal(List<PublicKey> peers, OrderingMessage.Proposal proposal) {
    if (splitProposal == null
        || splitProposal.block().header().view() != proposal.block().header().view()) {
      splitProposal = proposal;
    }
    BankSet honest = context.getCommittee().getBanks().subtract(accomplices);
    int quorum = context.getCommittee().getQuorum();
    BankSet isolated = honest.filter(bank -> honest.countBelow(bank) >= quorum - 1);
    Map<Boolean, List<PublicKey>> peersByIsolation =
        peers.stream()
            .collect(Collectors.partitioningBy(peer -> isolated.contains(context.findBank(peer))));
    sendAltered(peersByIsolation.getOrDefault(false, List.of()), proposal);
    if (proposal.equals(splitProposal)) {
      sendAltered(
          peersByIsolation.getOrDefault(true, List.of()),
          context.createConflictingProposal(proposal));
    }
  }
}
