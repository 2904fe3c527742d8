package org.zinnia.simulator.adversary;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.Committee;

/**
 * Infers the view of honest replicas in one instance from their messages, without verifying them.
 */
final class ViewTracker {
  private final int epoch;
  private final Instance instance;
  private final int seatCount;
  private long view = 1;
  private @Nullable Certificate timeoutCertificate;

  ViewTracker(Committee committee) {
    this(committee, Instance.MAIN);
  }

  ViewTracker(Committee committee, Instance instance) {
    this.instance = instance;
    epoch = committee.getEpoch();
    seatCount = committee.getSize();
  }

  int getEpoch() {
    return epoch;
  }

  long getView() {
    return view;
  }

  /** Returns the timeout certificate that ended the previous view, if one is known. */
  @Nullable Certificate getViewEntry() {
    return timeoutCertificate != null
            && timeoutCertificate.statement().getProvenView(seatCount) == view
        ? timeoutCertificate
        : null;
  }

  boolean isMainChain(Statement statement) {
    return statement.epoch() == epoch && statement.instance() == Instance.MAIN;
  }

  void observeMessage(Message message) {
    Vote vote = Messages.findVote(message);
    if (vote != null && isTracked(vote.statement())) {
      Statement statement = vote.statement();
      // A commit vote implies a prepare certificate, which can end the view.
      view =
          Math.max(
              view,
              statement.kind() == StatementKind.COMMIT
                  ? statement.getProvenView(seatCount)
                  : statement.getView());
    }
    Messages.listCertificates(message).forEach(this::observeCertificate);
  }

  void observeCertificate(Certificate certificate) {
    Statement statement = certificate.statement();
    if (isTracked(statement) && statement.getProvenView(seatCount) >= view) {
      view = statement.getProvenView(seatCount);
      if (statement.kind() == StatementKind.TIMEOUT) {
        timeoutCertificate = certificate;
      }
    }
  }

  private boolean isTracked(Statement statement) {
    return statement.epoch() == epoch && statement.instance() == instance;
  }
}
