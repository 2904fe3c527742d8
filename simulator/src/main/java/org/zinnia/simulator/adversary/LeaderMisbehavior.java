package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * A mode that attacks the choice of the leader too. It times out each view of an honest leader at
 * once, so that one honest timeout removes that leader, and no view of an accomplice. That alone
 * does not count as a deviation.
 */
abstract class LeaderMisbehavior extends Misbehavior {
  final BankSet accomplices;
  private long timedOutView;

  LeaderMisbehavior(
      AdversaryCommand.Misbehave command,
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output) {
    super(command.mode(), context, output);
    accomplices = command.accomplices();
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    boolean isMainTimeout =
        message instanceof OrderingMessage.Timeout timeout
            && timeout.vote().statement().instance() == Instance.MAIN;
    if (!(isMainTimeout && isAccompliceLeading() && isWithinFaultBound())) {
      super.sendOutbound(peers, message);
    }
  }

  @Override
  void runTasks() {
    long view = context.getView();
    if (view != timedOutView
        && !isAccompliceLeading()
        && isWithinFaultBound()
        && context.getBank() >= 0) {
      timedOutView = view;
      Statement timeout =
          Statement.forTimeout(context.getCommittee().getEpoch(), Instance.MAIN, view);
      sendOutbound(
          context.getAllPeers(), new OrderingMessage.Timeout(context.signStatement(timeout), null));
    }
  }

  final boolean isAccompliceLeading() {
    int leader = context.getLeader(context.getView());
    return leader == context.getBank() || accomplices.contains(leader);
  }

  /** More accomplices would choose the leader alone, which tests nothing. */
  private boolean isWithinFaultBound() {
    Committee committee = context.getCommittee();
    return accomplices.intersect(committee.getBanks()).size()
        <= Thresholds.getFaultBound(committee.getSize());
  }
}
