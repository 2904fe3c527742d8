package org.zinnia.simulator.adversary;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.crypto.PublicKey;

/** See {@link MisbehaviorMode#SLOW_LEADER}. The pipeline window bounds the queue. */
final class SlowLeadership extends LeaderMisbehavior {
  private final Deque<DelayedProposal> queue = new ArrayDeque<>();

  private record DelayedProposal(long dueMillis, List<PublicKey> peers, Message message) {}

  SlowLeadership(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command) {
    super(command, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    if (message instanceof OrderingMessage.Proposal) {
      recordDeviation();
      long delayMillis = context.getTimeouts().getDeadlineMillis(0);
      queue.addLast(
          new DelayedProposal(context.getTimeMillis() + delayMillis, List.copyOf(peers), message));
    } else {
      super.sendOutbound(peers, message);
    }
  }

  @Override
  void runTasks() {
    super.runTasks();
    while (!queue.isEmpty() && queue.getFirst().dueMillis <= context.getTimeMillis()) {
      DelayedProposal proposal = queue.removeFirst();
      sendAltered(proposal.peers, proposal.message);
    }
  }
}
