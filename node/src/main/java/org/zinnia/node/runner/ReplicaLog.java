package org.zinnia.node.runner;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.RecoveryStep;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.TimeoutReason;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.evidence.Proof;

/** Logs the replica's rare events. Commits are metrics, not log lines. */
final class ReplicaLog implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLog.class);

  private final ThrottledLog rejectionLog = new ThrottledLog(ReplicaLog.class);
  private final Set<PublicKey> loggedCulprits = new HashSet<>();
  private List<Proof> loggedProofs = List.of();

  @Override
  public void onRolledBack(long height) {
    LOG.atWarn().addKeyValue("height", height).log("rolled back");
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    if (head.proofs().equals(loggedProofs)) {
      return;
    }
    loggedProofs = head.proofs();
    for (Culprit culprit : Culprit.listAll(head.proofs(), head.history())) {
      if (loggedCulprits.add(culprit.key())) {
        LOG.atWarn()
            .addKeyValue("bank", culprit.bank())
            .addKeyValue("key", culprit.key())
            .log("replica proven faulty");
      }
    }
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    ReplicaStatus.Recovery recovery = status.recovery();
    LOG.atInfo()
        .addKeyValue("state", status.state())
        .addKeyValue("epoch", status.epoch())
        .addKeyValue("view", status.view())
        .addKeyValue("height", status.committedTip().height())
        .addKeyValue("signing", status.isSigning())
        .addKeyValue("recovery_phase", recovery == null ? "none" : recovery.phase())
        .addKeyValue("reason", status.reason())
        .log("status changed");
  }

  @Override
  public void onRecoveryStep(RecoveryStep step) {
    LOG.atInfo()
        .addKeyValue("step", step.kind())
        .addKeyValue("elapsed_ms", step.elapsedMillis())
        .addKeyValue("height", step.height())
        .addKeyValue("leader", step.leader())
        .addKeyValue("fetched_bytes", step.fetchedBytes())
        .log("recovery step");
  }

  @Override
  public void onViewTimedOut(long view, int leader, TimeoutReason reason) {
    LOG.atInfo()
        .addKeyValue("view", view)
        .addKeyValue("leader", leader)
        .addKeyValue("reason", reason)
        .log("view timed out");
  }

  @Override
  public void onMessageRejected(PublicKey peer, String messageType, String reason) {
    rejectionLog
        .atWarn()
        .addKeyValue("peer", peer)
        .addKeyValue("type", messageType)
        .addKeyValue("reason", reason)
        .log("message rejected");
  }
}
