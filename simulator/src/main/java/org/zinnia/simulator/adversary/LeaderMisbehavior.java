package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * A mode that does most harm in a leader. It sends a timeout early in each view of another leader,
 * so that one honest timeout can remove that leader. That alone does not count as a deviation.
 */
abstract class LeaderMisbehavior extends Misbehavior {
  private long view;
  private long timeoutDueMillis = Long.MAX_VALUE;

  LeaderMisbehavior(
      MisbehaviorMode mode, AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(mode, context, output);
  }

  @Override
  void runTasks() {
    if (context.getView() != view) {
      view = context.getView();
      timeoutDueMillis = context.getTimeMillis() + context.getTimeouts().getDeadlineMillis(0);
    }
    if (context.getTimeMillis() >= timeoutDueMillis
        && context.getLeader(view) != context.getBank()
        && context.getBank() >= 0) {
      timeoutDueMillis = Long.MAX_VALUE;
      Statement timeout =
          Statement.forTimeout(context.getCommittee().getEpoch(), Instance.MAIN, view);
      sendOutbound(
          context.getAllPeers(), new OrderingMessage.Timeout(context.signStatement(timeout), null));
    }
  }
}
