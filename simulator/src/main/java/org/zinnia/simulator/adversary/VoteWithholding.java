package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.crypto.PublicKey;

/** See {@link MisbehaviorMode#NO_VOTES}. */
final class VoteWithholding extends Misbehavior {
  VoteWithholding(AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(MisbehaviorMode.NO_VOTES, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    if (message instanceof OrderingMessage.VoteMessage(Vote vote)
        && vote.statement().kind().isBlockVote()
        && context.getLeader(vote.statement().getView()) != context.getBank()) {
      recordDeviation();
    } else {
      super.sendOutbound(peers, message);
    }
  }
}
