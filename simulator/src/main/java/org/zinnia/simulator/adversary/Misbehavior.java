package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;

/** One {@link MisbehaviorMode}. This base class changes nothing. */
class Misbehavior {
  final AttackContext context;
  private final MisbehaviorMode mode;
  private final BiConsumer<List<PublicKey>, Message> output;
  private boolean isReported;

  Misbehavior(
      MisbehaviorMode mode, AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    this.mode = mode;
    this.context = context;
    this.output = output;
  }

  void sendOutbound(List<PublicKey> peers, Message message) {
    output.accept(peers, message);
  }

  boolean acceptInbound(PublicKey peer, Message message) {
    return true;
  }

  void runTasks() {}

  /** Sends a message that an honest replica would not have sent, or not to exactly these peers. */
  final void sendAltered(List<PublicKey> peers, Message message) {
    recordDeviation();
    output.accept(peers, message);
  }

  final void recordDeviation() {
    if (!isReported) {
      isReported = true;
      context.reportEvent(new AdversaryEvent.Misbehaved(mode));
    }
  }

  /** Returns the peers whose bank id has this parity. */
  final List<PublicKey> selectHalf(List<PublicKey> peers, int parity) {
    return peers.stream().filter(peer -> (context.findBank(peer) & 1) == parity).toList();
  }
}
