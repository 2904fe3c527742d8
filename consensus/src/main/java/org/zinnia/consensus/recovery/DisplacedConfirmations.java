package org.zinnia.consensus.recovery;

import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;

/**
 * Gossips the stored CONFIRM certificates of displaced blocks, so that every replica marks its
 * lists as incomplete. A status cannot carry them, because there a certificate vouches for its
 * state root, which retired keys can invent.
 */
public final class DisplacedConfirmations {
  private final ReplicaContext context;
  private final Committer committer;
  private final Map<Statement, Certificate> verifiedCertificates =
      new BoundedMap<>(LateCertificates.MAXIMUM_COUNT);
  private final Map<Peer, IntervalTimer> receiveTimers = new WeakHashMap<>();
  private int rotationIndex;

  public DisplacedConfirmations(ReplicaContext context, Committer committer) {
    this.context = context;
    this.committer = committer;
  }

  /** Sends the next stored certificate, if there is any. Call this periodically. */
  public void broadcastCertificate() {
    List<Certificate> stored =
        LateCertificates.load(context.getStore()::getDocument).stream()
            .filter(this::isDisplacedConfirmation)
            .toList();
    if (!stored.isEmpty()) {
      Certificate selected = stored.get(Math.floorMod(rotationIndex++, stored.size()));
      context.getPeers().broadcast(new GossipMessage.DisplacedConfirmation(selected));
    }
  }

  /** Takes at most one unverified certificate from {@code peer} in each gossip interval. */
  public void onCertificate(Peer peer, Certificate certificate) {
    if (isDisplacedConfirmation(certificate)
        && receiveTimers
            .computeIfAbsent(
                peer, _ -> new IntervalTimer(context.getConfig().gossipIntervalMillis()))
            .tryRestart(context.getTimeMillis())) {
      Certificate verified =
          verifiedCertificates.computeIfAbsent(
              certificate.statement(), _ -> context.verifyCertificate(certificate).certificate());
      context.getListener().onDisplacedConfirmation(verified);
    }
  }

  private boolean isDisplacedConfirmation(Certificate certificate) {
    Statement statement = certificate.statement();
    return statement.kind() == StatementKind.CONFIRM
        && statement.epoch() < context.getEpoch()
        && committer.isReconciled()
        && statement.getHeight() >= context.getStore().getLowestHeight()
        && !Branch.isCommitted(context.getStore(), certificate.getBlockId());
  }
}
