package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;

/** See {@link MisbehaviorMode#WITHHOLD_BATCHES}. */
final class BatchWithholding extends LeaderMisbehavior {
  BatchWithholding(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command) {
    super(command, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    if (message instanceof DisseminationMessage.BatchMessage(Batch batch, _, _)) {
      int leader = context.getLeader(context.getView());
      boolean isForLeader = (batch.getDigest().word0() & 1) == 0;
      sendAltered(
          peers.stream().filter(peer -> (context.findBank(peer) == leader) == isForLeader).toList(),
          message);
    } else {
      super.sendOutbound(peers, message);
    }
  }

  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    if (message instanceof DisseminationMessage.BatchRequest) {
      recordDeviation();
      return false;
    }
    return true;
  }
}
