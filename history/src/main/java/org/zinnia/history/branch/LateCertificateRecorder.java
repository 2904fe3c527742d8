package org.zinnia.history.branch;

import java.util.concurrent.Executor;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.protocol.chain.Certificate;

/**
 * Keeps the displaced commit certificates that the core learns of, and this replica's last commit
 * certificate of each epoch. A decision need not contain the replica's report, and its event feeds
 * may have delivered every block under that certificate.
 */
public final class LateCertificateRecorder implements ReplicaListener {
  private final BranchRegistry branches;
  private final Executor executor;
  private ChainHead lastHead;

  public LateCertificateRecorder(ChainHead head, BranchRegistry branches, Executor executor) {
    this.lastHead = head;
    this.branches = branches;
    this.executor = executor;
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    Certificate certificate = lastHead.commitCertificate();
    if (certificate != null && head.history().getEpoch() > lastHead.history().getEpoch()) {
      executor.execute(() -> branches.addCertificate(head, certificate, LateCertificates.OPERATOR));
    }
    for (Certificate unstored : branches.takeUnstoredCertificates()) {
      executor.execute(() -> branches.addCertificate(head, unstored, LateCertificates.ANONYMOUS));
    }
    lastHead = head;
  }

  @Override
  public void onDisplacedConfirmation(Certificate certificate) {
    ChainHead head = lastHead;
    executor.execute(() -> branches.addGossipedConfirmation(head, certificate));
  }

  @Override
  public void onDisplacedCommit(Certificate certificate) {
    ChainHead head = lastHead;
    executor.execute(() -> branches.addCertificate(head, certificate, LateCertificates.ANONYMOUS));
  }
}
