package org.zinnia.simulator.adversary;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;

/** The modes that delay proposals. The pipeline window bounds the queue. */
final class SlowLeadership extends LeaderMisbehavior {
  private final Deque<DelayedProposal> queue = new ArrayDeque<>();
  private final boolean isInsideDeadline;

  private record DelayedProposal(long dueMillis, List<PublicKey> peers, Message message) {}

  SlowLeadership(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command) {
    super(command, context, output);
    isInsideDeadline = command.mode() == MisbehaviorMode.EDGE_LEADER;
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    if (message instanceof OrderingMessage.Proposal) {
      recordDeviation();
      Timeouts timeouts = context.getTimeouts();
      long delayMillis =
          timeouts.getDeadlineMillis(0) - (isInsideDeadline ? timeouts.getShortWaitMillis() : 0);
      List<PublicKey> receivers =
          peers.stream()
              .filter(peer -> !isInsideDeadline || isInQuorum(context.findBank(peer)))
              .toList();
      queue.addLast(new DelayedProposal(context.getTimeMillis() + delayMillis, receivers, message));
    } else {
      super.sendOutbound(peers, message);
    }
  }

  /** The quorum has the accomplices and the lowest of the other seats. */
  private boolean isInQuorum(int bank) {
    Committee committee = context.getCommittee();
    BankSet others = committee.getBanks().subtract(accomplices);
    return !others.contains(bank)
        || others.size() - others.countBelow(bank) > committee.getSize() - committee.getQuorum();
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
