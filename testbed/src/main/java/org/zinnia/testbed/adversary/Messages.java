package org.zinnia.testbed.adversary;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.epoch.Report;

/** Reads the signed parts of any message. */
public final class Messages {
  private Messages() {}

  /** Returns the sender's own signature in {@code message}, or null if it has none. */
  public static @Nullable Vote findVote(Message message) {
    return switch (message) {
      case Message.Proposal proposal -> proposal.leaderVote();
      case Message.VoteMessage(Vote vote) -> vote;
      case Message.Timeout timeout -> timeout.vote();
      case Message.ReportMessage(Report report) -> report.toVote();
      default -> null;
    };
  }

  /** Returns the certificates that a consensus or status message carries. */
  public static List<Certificate> listCertificates(Message message) {
    return switch (message) {
      case Message.Proposal proposal -> listIfPresent(proposal.block().justify());
      case Message.Timeout timeout -> listIfPresent(timeout.viewEntry());
      case Message.NewView newView ->
          newView.highestPrepare() == null
              ? List.of(newView.viewEntry())
              : List.of(newView.viewEntry(), newView.highestPrepare());
      case Message.Status status -> status.certificates();
      default -> List.of();
    };
  }

  private static List<Certificate> listIfPresent(@Nullable Certificate certificate) {
    return certificate == null ? List.of() : List.of(certificate);
  }
}
