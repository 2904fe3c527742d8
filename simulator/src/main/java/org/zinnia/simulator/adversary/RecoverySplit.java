package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.Report;

/**
 * See {@link MisbehaviorMode#SPLIT_RECOVERY}. No peer gets both versions of a message, so a replica
 * that is not yet proven is likely to stay a voter of the epoch change.
 */
final class RecoverySplit extends Misbehavior {
  RecoverySplit(AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(MisbehaviorMode.SPLIT_RECOVERY, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    Vote vote = Messages.findVote(message);
    if (message instanceof GossipMessage.ReportMessage(Report report)
        && report.bank() == context.getBank()) {
      Report.Body body = report.body();
      super.sendOutbound(selectHalf(peers, 0), message);
      sendAltered(
          selectHalf(peers, 1),
          signReport(
              new Report.Body(body.epoch(), BankSet.EMPTY, null, null, null, body.commitVoted())));
    } else if (vote != null && vote.statement().instance() == Instance.EPOCH_CHANGE) {
      int parity = (int) (vote.statement().getView() & 1);
      sendAltered(selectHalf(peers, parity), message);
      if (message instanceof OrderingMessage.Proposal proposal) {
        sendAltered(selectHalf(peers, 1 - parity), context.createConflictingProposal(proposal));
      }
    } else {
      super.sendOutbound(peers, message);
    }
  }

  /**
   * A proven replica stops signing by itself, so each peer gets its own statements back instead.
   */
  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    Vote vote = Messages.findVote(message);
    if (vote == null || vote.bank() != context.findBank(peer)) {
      return true;
    }
    boolean isRecovery =
        message instanceof GossipMessage.ReportMessage
            || vote.statement().instance() == Instance.EPOCH_CHANGE;
    // Answering another culprit would start an endless exchange.
    if (isRecovery && context.isProven(context.getBank()) && !context.isProven(vote.bank())) {
      sendAltered(
          List.of(peer),
          switch (message) {
            case GossipMessage.ReportMessage(Report report) -> signReport(report.body());
            case OrderingMessage.Timeout timeout ->
                new OrderingMessage.Timeout(
                    context.signStatement(vote.statement()), timeout.viewEntry());
            default -> new OrderingMessage.VoteMessage(context.signStatement(vote.statement()));
          });
    }
    return true;
  }

  private Message signReport(Report.Body body) {
    Vote vote = context.signStatement(body.createStatement());
    return new GossipMessage.ReportMessage(new Report(body, vote.bank(), vote.signature()));
  }
}
