package org.zinnia.node.runner;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.BlockStep;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.FlowMetric;
import org.zinnia.consensus.api.RecoveryStep;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.TimeoutReason;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.consensus.api.VoteDelayCause;
import org.zinnia.io.MonotonicClock;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/** Keeps the latest head and status for other threads, and passes each event to every listener. */
final class ReplicaEvents implements ReplicaListener {
  private static final long STATUS_TIMEOUT_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaEvents.class);

  private final List<ReplicaListener> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable ChainHead latestHead;
  private volatile @Nullable ReplicaStatus latestStatus;
  private volatile UpgradeStatus upgradeStatus = UpgradeStatus.INITIAL;
  private volatile long refreshMillis;

  /** The wall-clock time since which the heap is exhausted, or 0. */
  private volatile long exhaustionMillis;

  void addListener(ReplicaListener listener) {
    listeners.add(listener);
  }

  ChainHead getHead() {
    return Objects.requireNonNull(latestHead);
  }

  /** The core thread computes the status, so its last ACTIVE expires while it is blocked. */
  ReplicaStatus getStatus() {
    ReplicaStatus status = applyExhaustion(Objects.requireNonNull(latestStatus));
    long ageMillis = MonotonicClock.getMillis() - refreshMillis;
    return status.isWritable() && ageMillis > STATUS_TIMEOUT_MILLIS
        ? createOutage(
            status,
            System.currentTimeMillis() - ageMillis,
            "The consensus thread has been blocked for " + ageMillis / 1000 + " s.",
            "Check this machine's memory, disk and CPU. The node resumes by itself.")
        : status;
  }

  /** Returns why no replica is loaded. There is no status until the first load has succeeded. */
  String getOutageReason() {
    ReplicaStatus status = latestStatus;
    return status == null ? "the replica has not been loaded" : status.reason();
  }

  /** Records a status whose state has not changed, without an event. */
  void refreshStatus(ReplicaStatus status) {
    refreshMillis = MonotonicClock.getMillis();
    latestStatus = status;
  }

  /** Any thread. Call {@link #repeatStatus} afterwards. */
  void setHeapExhausted(boolean isExhausted) {
    exhaustionMillis = isExhausted ? System.currentTimeMillis() : 0;
  }

  boolean isHeapExhausted() {
    return exhaustionMillis != 0;
  }

  void repeatStatus() {
    onStatusChanged(Objects.requireNonNull(latestStatus));
  }

  /** Announces that no replica is loaded. */
  void publishOutage(String reason, String nextAction) {
    onStatusChanged(createOutage(getStatus(), System.currentTimeMillis(), reason, nextAction));
  }

  private ReplicaStatus applyExhaustion(ReplicaStatus status) {
    long sinceMillis = exhaustionMillis;
    return sinceMillis == 0
        ? status
        : createOutage(
            status,
            sinceMillis,
            "The heap is exhausted, so the node has disconnected from its peers.",
            "Raise -Xmx in ZINNIA_JAVA_OPTS and restart the node. It resumes by itself if memory becomes free.");
  }

  private static ReplicaStatus createOutage(
      ReplicaStatus last, long sinceMillis, String reason, String nextAction) {
    return new ReplicaStatus(
        ReplicaState.SYNCING,
        sinceMillis,
        reason,
        nextAction,
        true,
        false,
        false,
        false,
        last.epoch(),
        last.view(),
        -1,
        last.committedTip(),
        last.entryCount(),
        last.finality(),
        last.checkpointHeight(),
        last.checkpointMillis(),
        last.committee(),
        last.committee().getBanks().subtract(last.provenFaulty()),
        last.provenFaulty(),
        null,
        last.lowestHeight(),
        last.signatureGapHeight(),
        last.fetchedBytes(),
        last.payments(),
        last.paymentIndex());
  }

  @Override
  public void onStateLoaded(GatewayKeys keys) {
    notifyListeners(listener -> listener.onStateLoaded(keys));
  }

  @Override
  public void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {
    notifyListeners(listener -> listener.onBlockCommitted(block, results));
  }

  @Override
  public void onRolledBack(long height) {
    notifyListeners(listener -> listener.onRolledBack(height));
  }

  @Override
  public void onDisplacedConfirmation(Certificate certificate) {
    notifyListeners(listener -> listener.onDisplacedConfirmation(certificate));
  }

  @Override
  public void onDisplacedCommit(Certificate certificate) {
    notifyListeners(listener -> listener.onDisplacedCommit(certificate));
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    latestHead = head;
    notifyListeners(listener -> listener.onHeadChanged(head));
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    refreshStatus(status);
    ReplicaStatus published = applyExhaustion(status);
    notifyListeners(listener -> listener.onStatusChanged(published));
  }

  UpgradeStatus getUpgradeStatus() {
    return upgradeStatus;
  }

  @Override
  public void onUpgradeStatus(UpgradeStatus status) {
    upgradeStatus = status;
    notifyListeners(listener -> listener.onUpgradeStatus(status));
  }

  @Override
  public void onRecoveryStep(RecoveryStep step) {
    notifyListeners(listener -> listener.onRecoveryStep(step));
  }

  @Override
  public void onVotesDelayed(VoteDelayCause cause, long millis) {
    notifyListeners(listener -> listener.onVotesDelayed(cause, millis));
  }

  @Override
  public void onBlockStep(BlockStep step, long height, long timeMillis) {
    notifyListeners(listener -> listener.onBlockStep(step, height, timeMillis));
  }

  @Override
  public void onBatchSent(Digest digest, long admissionMillis) {
    notifyListeners(listener -> listener.onBatchSent(digest, admissionMillis));
  }

  @Override
  public void onFlowSample(Map<FlowMetric, Long> values) {
    notifyListeners(listener -> listener.onFlowSample(values));
  }

  @Override
  public void onViewTimedOut(long view, int leader, TimeoutReason reason) {
    notifyListeners(listener -> listener.onViewTimedOut(view, leader, reason));
  }

  @Override
  public void onMessageRejected(PublicKey peer, String messageType, String reason) {
    notifyListeners(listener -> listener.onMessageRejected(peer, messageType, reason));
  }

  /** An exception must not unwind the replica in the middle of a state change. */
  private void notifyListeners(Consumer<ReplicaListener> event) {
    for (ReplicaListener listener : listeners) {
      try {
        event.accept(listener);
      } catch (RuntimeException exception) {
        LOG.error("a replica listener failed", exception);
      }
    }
  }
}
