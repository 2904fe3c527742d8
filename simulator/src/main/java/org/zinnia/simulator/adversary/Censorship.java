package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;

/** See {@link MisbehaviorMode#CENSOR}. */
final class Censorship extends LeaderMisbehavior {
  Censorship(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command) {
    super(command, context, output);
  }

  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    if (message instanceof DisseminationMessage.BatchMessage
        && context.getLeader(context.getView()) == context.getBank()) {
      recordDeviation();
      return false;
    }
    return true;
  }
}
