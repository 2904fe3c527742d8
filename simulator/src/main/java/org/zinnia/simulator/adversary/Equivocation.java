package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.crypto.PublicKey;

/** See {@link MisbehaviorMode#EQUIVOCATE}. It applies to both consensus instances. */
final class Equivocation extends Misbehavior {
  Equivocation(AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(MisbehaviorMode.EQUIVOCATE, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    if (message instanceof OrderingMessage.Proposal proposal) {
      sendAltered(selectHalf(peers, 0), context.createConflictingProposal(proposal));
    } else if (message instanceof OrderingMessage.VoteMessage(Vote vote)
        && vote.statement().kind().isBlockVote()) {
      Vote conflictingVote = context.signStatement(Forgery.changeBlockHash(vote.statement(), 0));
      sendAltered(selectHalf(peers, 0), new OrderingMessage.VoteMessage(conflictingVote));
    }
    super.sendOutbound(peers, message);
  }
}
