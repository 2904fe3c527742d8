package org.zinnia.simulator.adversary;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.epoch.Report;

/** Reads the signed parts of any message. */
public final class Messages {
  private Messages() {}

  /** Returns the sender's own signature in {@code message}, or null if it has none. */
  public static @Nullable Vote findVote(Message message) {
    return switch (message) {
      case OrderingMessage.Proposal proposal -> proposal.leaderVote();
      case OrderingMessage.VoteMessage(Vote vote) -> vote;
      case OrderingMessage.Timeout timeout -> timeout.vote();
      case GossipMessage.ReportMessage(Report report) -> report.toVote();
      default -> null;
    };
  }

  /** Returns the certificates that a consensus or status message carries. */
  public static List<Certificate> listCertificates(Message message) {
    return switch (message) {
      case OrderingMessage.Proposal proposal -> listIfPresent(proposal.block().justify());
      case OrderingMessage.Timeout timeout -> listIfPresent(timeout.viewEntry());
      case OrderingMessage.NewView newView ->
          newView.highestPrepare() == null
              ? List.of(newView.viewEntry())
              : List.of(newView.viewEntry(), newView.highestPrepare());
      case GossipMessage.Status status -> status.certificates();
      default -> List.of();
    };
  }

  private static List<Certificate> listIfPresent(@Nullable Certificate certificate) {
    return certificate == null ? List.of() : List.of(certificate);
  }
}
