package org.zinnia.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;

/** Decides whether reads are stale and writes are accepted, and assembles the status. */
final class StatusTracker {

  private final ReplicaParts parts;
  private final ReplicaContext context;
  private final EpochManager epochs;
  private final LocalFaults localFaults;
  private final Diagnoser diagnoser;
  private @Nullable ReplicaStatus status;

  StatusTracker(ReplicaParts parts, EpochManager epochs) {
    this.parts = parts;
    this.epochs = epochs;
    context = parts.context;
    localFaults = new LocalFaults(parts);
    diagnoser = new Diagnoser(parts, epochs, this, localFaults);
  }

  /**
   * Returns whether reads come from the checkpoint: from a freeze until the replay is committed.
   */
  boolean isStale() {
    return epochs.isHalted()
        || epochs.isFrozen()
        || !parts.committer.isReconciled()
        || parts.executor.isReplaying()
        || parts.committer.isCertificateInReplay();
  }

  boolean isActive() {
    return status != null && status.state() == ReplicaState.ACTIVE && !isStale();
  }

  /** The last status can be older than a freeze. */
  boolean acceptsBatches() {
    return (status != null && status.isWritable() && !isStale())
        || (status != null
            && status.isReplayDerived()
            && !epochs.isHalted()
            && !epochs.isFrozen()
            && parts.committer.isReconciled()
            && !parts.executor.isDerivingReplay());
  }

  /** Recomputes the status, and tells the listener if it changed in kind. */
  ReplicaStatus refreshStatus() {
    ReplicaStatus previous = status;
    ReplicaStatus next = createStatus(previous);
    status = next;
    if (previous == null || !describeKind(previous).equals(describeKind(next))) {
      context.getListener().onStatusChanged(next);
    }
    return next;
  }

  private static List<Object> describeKind(ReplicaStatus status) {
    ReplicaStatus.Recovery recovery = status.recovery();
    return List.of(
        status.state(),
        status.epoch(),
        status.isSigning(),
        status.isStale(),
        status.payments().isUpgradeFinal(),
        status.hasCompleteIndex(),
        status.finality().isDelayed(),
        recovery == null ? "" : recovery.phase());
  }

  private ReplicaStatus createStatus(@Nullable ReplicaStatus previous) {
    Committee committee = context.getCommittee();
    BankSet unreachable =
        committee
            .getBanks()
            .subtract(epochs.getProvenSeats())
            .filter(bank -> !context.getPeers().isReachable(bank));
    ReplicaStatus.Recovery recovery = describeRecovery(unreachable);
    Diagnosis diagnosis = diagnoser.diagnoseReplica(unreachable, recovery);
    EpochChange change = epochs.getChange();
    ConsensusInstance consensus = change == null ? epochs.getMain() : change.getConsensus();
    CertifiedSnapshot checkpoint = parts.checkpointer.getCheckpoint();
    return new ReplicaStatus(
        diagnosis.state(),
        previous != null && previous.state() == diagnosis.state()
            ? previous.sinceMillis()
            : context.getEnvironment().getWallClockMillis(),
        diagnosis.reason(),
        diagnosis.nextAction(),
        isStale(),
        diagnosis.state() != ReplicaState.SYNCING
            && (!isStale() || localFaults.findReadRefusal() == null),
        !localFaults.isDiskStalled()
            && (change != null || parts.executor.hasCompleteIndex())
            && parts.signer.canSign(
                context.getEpoch(), change == null ? Instance.MAIN : Instance.EPOCH_CHANGE),
        localFaults.canCloseEpoch(),
        context.getEpoch(),
        consensus.getView(),
        consensus.getLeader(),
        parts.executor.getCommittedId(),
        parts.executor.getCommittedHeader().entryCount(),
        describeFinality(),
        checkpoint == null ? 0 : checkpoint.snapshot().getHeight(),
        parts.checkpointer.getCheckpointMillis(),
        committee,
        unreachable,
        findProvenBanks(),
        recovery,
        context.getStore().getLowestHeight(),
        parts.fetcher.getSignatureGap().findLowestHeight(),
        parts.fetcher.getFetchedBytes(),
        parts.getPaymentWindow(),
        context.getStore().getPaymentIndex().getStatus());
  }

  ReplicaStatus.Finality describeFinality() {
    long lagMillis = parts.finalizer.getLagMillis();
    return new ReplicaStatus.Finality(
        parts.finalizer.getFinalHeight(),
        lagMillis,
        lagMillis > context.getTimeouts().getFinalityDelayMillis());
  }

  private BankSet findProvenBanks() {
    BankSet excluded = BankSet.EMPTY;
    for (int epoch = 0; epoch < context.getEpoch(); epoch++) {
      excluded =
          excluded.union(
              context.getHistory().getCommittee(epoch).findBanks(parts.proofs.getProvenKeys()));
    }
    return excluded.subtract(context.getCommittee().getBanks()).union(epochs.getProvenSeats());
  }

  private ReplicaStatus.@Nullable Recovery describeRecovery(BankSet unreachable) {
    EpochChange change = epochs.getChange();
    if (change != null) {
      return change.getProgress();
    }
    if (!isStale() || epochs.isHalted()) {
      return null;
    }
    BankSet signers =
        context.getHistory().getRecords().getLast().blockProof().certificate().signers();
    int required = context.getHistory().getCommittee(context.getEpoch() - 1).getSupermajority();
    BankSet awaited = hasReachableQuorum(unreachable) ? BankSet.EMPTY : unreachable;
    return parts.committer.isReconciled()
        ? new ReplicaStatus.Recovery(
            ReplicaStatus.Phase.REPLAYING,
            signers,
            required,
            awaited,
            parts.executor.getReplayBlocksRemaining())
        : new ReplicaStatus.Recovery(
            ReplicaStatus.Phase.RECONCILING,
            signers,
            required,
            awaited,
            parts.committer.getRemainingCount());
  }

  boolean hasReachableQuorum(BankSet unreachable) {
    Committee committee = context.getCommittee();
    return committee.getSize() - epochs.getProvenSeats().size() - unreachable.size()
        >= committee.getQuorum();
  }

  boolean isStalled() {
    return context.getTimeMillis() - parts.lastCommitMillis
        > context.getTimeouts().getStallMillis();
  }
}
