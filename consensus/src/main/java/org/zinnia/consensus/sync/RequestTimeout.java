package org.zinnia.consensus.sync;

import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

/**
 * The timeout of one kind of request. It rises only on signs that this replica's own link is slow:
 * more seats than the fault bound have not answered in time, or no other peer was faster than a
 * late answer.
 */
final class RequestTimeout {
  private static final int BACKOFF_FACTOR = 4;

  /** Limits the backoff while no answer arrives, because the requests may have been lost. */
  private static final int MAXIMUM_BACKOFF_FACTOR = 16;

  private static final int MAXIMUM_ADAPTIVE_FACTOR = 64;

  /** The timeout as a multiple of an answer's latency. */
  private static final int LATENCY_FACTOR = 3;

  /**
   * A raised timeout ends after this many times its length without a backoff or a useful answer.
   */
  private static final int LIFETIME_FACTOR = 3;

  private final ReplicaContext context;
  private final int maximumFactor;
  private final int maximumBackoffFactor;
  private BankSet overdueSeats = BankSet.EMPTY;
  private long raisedMillis;
  private long updatedMillis;

  private RequestTimeout(ReplicaContext context, int maximumFactor, int maximumBackoffFactor) {
    this.context = context;
    this.maximumFactor = maximumFactor;
    this.maximumBackoffFactor = maximumBackoffFactor;
  }

  static RequestTimeout createFixed(ReplicaContext context) {
    return new RequestTimeout(context, 1, 1);
  }

  /** Only late answers raise it. */
  static RequestTimeout createAdaptive(ReplicaContext context) {
    return new RequestTimeout(context, MAXIMUM_ADAPTIVE_FACTOR, 1);
  }

  /**
   * Expiries raise it too. For requests whose repeats would fill the link before the first answer.
   */
  static RequestTimeout createWithBackoff(ReplicaContext context) {
    return new RequestTimeout(context, MAXIMUM_ADAPTIVE_FACTOR, MAXIMUM_BACKOFF_FACTOR);
  }

  boolean isBackoffExhausted() {
    return getMillis() >= maximumBackoffFactor * getBaseMillis();
  }

  long getMillis() {
    long baseMillis = getBaseMillis();
    return context.getTimeMillis() - updatedMillis > LIFETIME_FACTOR * raisedMillis
        ? baseMillis
        : Math.clamp(raisedMillis, baseMillis, maximumFactor * baseMillis);
  }

  boolean isRaised() {
    return getMillis() > getBaseMillis();
  }

  void recordExpiry(Peer peer) {
    overdueSeats = peer.getBank() < 0 ? overdueSeats : overdueSeats.add(peer.getBank());
    if (overdueSeats.size() > Thresholds.getFaultBound(context.getCommittee().getSize())) {
      overdueSeats = BankSet.EMPTY;
      raiseTimeout(Math.min(BACKOFF_FACTOR * getMillis(), maximumBackoffFactor * getBaseMillis()));
    }
  }

  /**
   * Takes an answer with data that no other peer had supplied. Only a late one raises the timeout.
   */
  void recordUsefulAnswer(long latencyMillis, boolean isLate) {
    overdueSeats = BankSet.EMPTY;
    if (isLate) {
      raiseTimeout(Math.min(LATENCY_FACTOR * latencyMillis, maximumFactor * getBaseMillis()));
    } else if (isRaised()) {
      raisedMillis = Math.clamp(LATENCY_FACTOR * latencyMillis, 3 * raisedMillis / 4, raisedMillis);
      updatedMillis = context.getTimeMillis();
    }
  }

  private long getBaseMillis() {
    return context.getTimeouts().getRequestMillis();
  }

  private void raiseTimeout(long timeoutMillis) {
    raisedMillis = Math.max(getMillis(), timeoutMillis);
    updatedMillis = context.getTimeMillis();
  }
}
