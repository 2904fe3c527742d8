package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.crypto.PublicKey;

/** See {@link MisbehaviorMode#RECOVERY_TIMEOUTS}. */
final class RecoveryTimeouts extends Misbehavior {
  private static final int VIEWS_AHEAD = 4;

  private int epoch = -1;
  private long view;

  RecoveryTimeouts(AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(MisbehaviorMode.RECOVERY_TIMEOUTS, context, output);
  }

  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    if (message instanceof Heartbeat heartbeat
        && heartbeat.state().instance() == Instance.EPOCH_CHANGE
        && heartbeat.state().epoch() > epoch) {
      epoch = heartbeat.state().epoch();
      view = 1;
    }
    for (Certificate certificate : Messages.listCertificates(message)) {
      Statement statement = certificate.statement();
      if (statement.instance() == Instance.EPOCH_CHANGE && statement.epoch() == epoch) {
        view = Math.max(view, context.getProvenView(statement));
      }
    }
    return true;
  }

  @Override
  void runTasks() {
    if (epoch != context.getCommittee().getEpoch() || context.getBank() < 0) {
      return;
    }
    long timedOutView = view;
    for (int count = 0; count < VIEWS_AHEAD; count++) {
      Statement timeout = Statement.forTimeout(epoch, Instance.EPOCH_CHANGE, timedOutView);
      sendAltered(
          context.getAllPeers(), new OrderingMessage.Timeout(context.signStatement(timeout), null));
      timedOutView = context.getSuccessorView(timedOutView);
    }
  }
}
