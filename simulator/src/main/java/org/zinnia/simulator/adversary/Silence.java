package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;

/** See {@link MisbehaviorMode#SILENT}. */
final class Silence extends Misbehavior {
  Silence(AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(MisbehaviorMode.SILENT, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    recordDeviation();
  }
}
