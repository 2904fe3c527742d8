package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * Starts a mode once an accomplice leads, and ends it when an honest replica does or when the
 * command's number of accomplices have led in a row.
 */
final class LeadingLimit extends Misbehavior {
  private final AdversaryCommand.Misbehave command;
  private final Misbehavior limited;
  private int leader = -1;
  private int leaderCount;

  LeadingLimit(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command,
      Misbehavior limited) {
    super(MisbehaviorMode.NONE, context, output);
    this.command = command;
    this.limited = limited;
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    if (pollIsActive()) {
      limited.sendOutbound(peers, message);
    } else {
      super.sendOutbound(peers, message);
    }
  }

  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    return !pollIsActive() || limited.acceptInbound(peer, message);
  }

  @Override
  void runTasks() {
    if (pollIsActive()) {
      limited.runTasks();
    }
  }

  private boolean pollIsActive() {
    int currentLeader = context.getCurrentLeader();
    if (currentLeader != leader && leaderCount <= command.leadingCount()) {
      leader = currentLeader;
      if (command.accomplices().contains(leader)) {
        leaderCount++;
      } else if (leaderCount > 0) {
        leaderCount = command.leadingCount() + 1;
      }
    }
    return leaderCount > 0 && leaderCount <= command.leadingCount();
  }
}
