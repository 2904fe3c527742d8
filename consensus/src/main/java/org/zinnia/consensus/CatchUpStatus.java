package org.zinnia.consensus;

import static org.zinnia.consensus.api.ReplicaStatus.NO_ACTION;

import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;

/**
 * After a start or a time without a quorum, the replica may vote before it has executed what it
 * missed. Reads would then be old without a mark. The target is fixed, so load cannot postpone it.
 */
final class CatchUpStatus {
  private final ReplicaParts parts;
  private final ReplicaContext context;

  /** The highest height known to be committed when the replica last regained the others. */
  private long catchUpHeight;

  /**
   * The highest height known to be committed while it had no quorum, or -1 once that is exceeded.
   */
  private long cutOffHeight = -1;

  private long cutOffStartMillis;
  private long cutOffEndMillis;

  CatchUpStatus(ReplicaParts parts) {
    this.parts = parts;
    context = parts.context;
  }

  Diagnosis refineDiagnosis(Diagnosis diagnosis) {
    long height = parts.executor.getCommittedId().height();
    long knownHeight = height + parts.committer.getRemainingCount();
    if (diagnosis.state() != ReplicaState.ACTIVE) {
      cutOffStartMillis = cutOffHeight < 0 ? context.getTimeMillis() : cutOffStartMillis;
      cutOffEndMillis = context.getTimeMillis();
      cutOffHeight = diagnosis.state() == ReplicaState.NO_QUORUM ? knownHeight : -1;
      boolean isBehind =
          diagnosis.state() == ReplicaState.SYNCING || diagnosis.state() == ReplicaState.NO_QUORUM;
      catchUpHeight = isBehind ? Long.MAX_VALUE : catchUpHeight;
      return diagnosis;
    }
    // A peer is reachable before its certificates have arrived.
    if (knownHeight == cutOffHeight) {
      return new Diagnosis(
          ReplicaState.NO_QUORUM,
          "Enough replicas are reachable again, and no block has been committed since. Nobody is accused.",
          NO_ACTION);
    }
    if (cutOffHeight >= 0 && isStatusAwaited()) {
      return new Diagnosis(
          ReplicaState.NO_QUORUM,
          "Enough replicas are reachable again, and their certificates are awaited. Nobody is accused.",
          NO_ACTION);
    }
    cutOffHeight = -1;
    catchUpHeight = Math.min(catchUpHeight, knownHeight);
    if (height >= catchUpHeight) {
      catchUpHeight = 0;
      return diagnosis;
    }
    return new Diagnosis(
        ReplicaState.SYNCING,
        (catchUpHeight - height) + " committed blocks remain to be fetched.",
        NO_ACTION);
  }

  /**
   * The first certificate after a cut-off can be an old one. Faulty seats can withhold their
   * status, so the wait is bounded.
   */
  private boolean isStatusAwaited() {
    BankSet seats =
        context.getPeers().findSeats(peer -> peer.getStatusMillis() > cutOffStartMillis);
    return seats.size() + 1 < context.getCommittee().getQuorum()
        && context.getTimeMillis() - cutOffEndMillis < context.getTimeouts().unitMillis();
  }
}
