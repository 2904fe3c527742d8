package org.zinnia.client.submit;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.ReplicaSelector;
import org.zinnia.client.grpc.Limits;

/** Decides when a client has waited too long for a replica. */
final class StreamTimeouts {
  /**
   * Faulty replicas can fill two sites. While the cluster commits, the client passes them quickly.
   */
  private static final int SHORT_TIMEOUT_COUNT = 2;

  /** Otherwise each consecutive timeout is longer, up to this many times {@link #baseMillis}. */
  private static final int MAXIMUM_FACTOR = 3;

  /**
   * A replica reads a whole fork for the lookups. While receipts arrive, it gets this much longer.
   */
  private static final int LOOKUP_FACTOR = 16;

  /**
   * That timeout restarts with each answer, up to this factor. A sweep can follow a pause of 30 s.
   */
  private static final int ANSWERED_LOOKUP_FACTOR = 64;

  /** A failover loses the position in the replica's sweep, so each doubles the next timeout. */
  private static final int MAXIMUM_LOOKUP_DOUBLING_COUNT = 4;

  final long baseMillis;
  private final Outbox outbox;
  private final ReplicaSelector selector;
  private final OutageBacklog backlog;
  private int consecutiveTimeoutCount;
  private int lookupTimeoutCount;
  private long lastReceiptMillis;

  /** How long the slow ones among the recent receipts took, on any stream. */
  private long receiptMillis;

  StreamTimeouts(Outbox outbox, ReplicaSelector selector, OutageBacklog backlog, long baseMillis) {
    this.backlog = backlog;
    this.selector = selector;
    this.outbox = outbox;
    this.baseMillis = baseMillis;
  }

  long getLongestMillis() {
    return MAXIMUM_FACTOR * baseMillis;
  }

  /** {@code stream} has delivered receipts. An abandoned one shows that the timeout was short. */
  void recordReceipts(SubmitStream stream, long nowMillis) {
    lastReceiptMillis = nowMillis;
    receiptMillis =
        stream.isAbandoned
            ? Math.max(receiptMillis, nowMillis - stream.lastUseMillis + stream.abandonedWaitMillis)
            : stream.latency.getPeakMillis();
  }

  /** The oldest submission has its receipt, and so has each that has been through a failover. */
  void recordProgress() {
    consecutiveTimeoutCount = 0;
  }

  /**
   * Returns why the client must abandon {@code stream}, or null.
   *
   * @param medianMillis the latency of the client's streams, or 0 to make no comparison
   */
  @Nullable String findFault(
      SubmitStream stream, boolean isPrimary, long medianMillis, long nowMillis) {
    if (stream.isAbandoned || !stream.isWritable) {
      return null;
    }
    long waitMillis = outbox.getWaitMillis(stream, nowMillis);
    // A busy client already sends less to a slow replica. Leaving it would only add duplicates.
    boolean isDraining =
        outbox.rate.isBusy()
            && (backlog.isCatchingUp(nowMillis) || outbox.hasBacklog(nowMillis))
            && (waitMillis <= medianMillis + baseMillis / 2
                || (stream.receiptCount > 0 && nowMillis - stream.lastReceiptMillis < baseMillis));
    if (waitMillis > (isDraining ? getLongestMillis() : baseMillis / 2)
        && waitMillis > getTimeoutMillis(isPrimary ? consecutiveTimeoutCount : 0, nowMillis)) {
      consecutiveTimeoutCount += isPrimary ? 1 : 0;
      return "no receipt within the timeout";
    }
    lookupTimeoutCount = outbox.hasLookups() ? lookupTimeoutCount : 0;
    if (areLookupsLate(stream, nowMillis)) {
      lookupTimeoutCount = Math.min(lookupTimeoutCount + 1, MAXIMUM_LOOKUP_DOUBLING_COUNT);
      return "no receipt for a displaced payment within the timeout";
    }
    if (outbox.hasUnsent() && stream.window.getThrottledMillis(nowMillis) > getLongestMillis()) {
      return "it keeps refusing entries while others wait";
    }
    // Its few outstanding entries would attract all others.
    if (!stream.isOrdered() && stream.excessRefusalCount > Limits.MAXIMUM_REQUEST_ENTRY_COUNT) {
      return "it refuses more entries than it saves";
    }
    // After a pause of this process, the receipts may be in the socket. So it takes two checks.
    boolean wasLate = stream.wasLate;
    long groupMillis = stream.getWaitMillis(nowMillis);
    stream.wasLate =
        medianMillis > 0
            && !backlog.isRecent(nowMillis)
            && groupMillis > Limits.SLOW_WAIT_MILLIS
            && groupMillis > medianMillis + getMarginMillis(stream, medianMillis, nowMillis);
    return wasLate && stream.wasLate ? "other replicas deliver receipts much sooner" : null;
  }

  /**
   * During a backlog the queues differ, and a client that left streams would fall behind others.
   */
  private long getMarginMillis(SubmitStream stream, long medianMillis, long nowMillis) {
    if (!outbox.hasBacklog(nowMillis)) {
      return medianMillis / 2;
    }
    return nowMillis - stream.lastReceiptMillis < baseMillis / 2 ? baseMillis : baseMillis / 2;
  }

  /** Returns whether an abandoned {@code stream} still has lookups, and its sweep is at them. */
  boolean isAnsweringLookups(SubmitStream stream, long nowMillis) {
    SentGroups.SentGroup oldest = stream.groups.findOldestDisplacedGroup();
    return oldest != null
        && nowMillis - stream.lastSuccessorMillis < getLongestMillis()
        && nowMillis - oldest.sentMillis < ANSWERED_LOOKUP_FACTOR * baseMillis;
  }

  private boolean areLookupsLate(SubmitStream stream, long nowMillis) {
    long waitMillis = outbox.getLookupWaitMillis(stream, nowMillis);
    long silentMillis = Math.min(waitMillis, nowMillis - lastReceiptMillis);
    long unansweredMillis = Math.min(waitMillis, nowMillis - stream.lastSuccessorMillis);
    long timeoutMillis = baseMillis << lookupTimeoutCount;
    return silentMillis > timeoutMillis
        || unansweredMillis > LOOKUP_FACTOR * timeoutMillis
        || waitMillis > ANSWERED_LOOKUP_FACTOR * timeoutMillis;
  }

  /**
   * If every replica is slow, a failover only adds handshakes and duplicates. Faulty replicas can
   * neither raise the median of the claims, nor hold a client with their own slow receipts.
   */
  private long getTimeoutMillis(int timeoutCount, long nowMillis) {
    long claimedMillis = selector.getClusterLatencyMillis();
    long timeoutMillis;
    if (!selector.isClusterCommitting(nowMillis) || backlog.isRecent(nowMillis)) {
      timeoutMillis = Math.max(baseMillis * (1 + timeoutCount), MAXIMUM_FACTOR * receiptMillis);
    } else if (timeoutCount == 0) {
      timeoutMillis =
          Math.max(baseMillis, Math.min(MAXIMUM_FACTOR * receiptMillis, 2 * claimedMillis));
    } else if (timeoutCount <= SHORT_TIMEOUT_COUNT) {
      timeoutMillis = Math.max(baseMillis / 2, Math.min(receiptMillis, claimedMillis));
    } else {
      timeoutMillis = baseMillis * (1 + timeoutCount - SHORT_TIMEOUT_COUNT);
    }
    return Math.min(timeoutMillis, getLongestMillis());
  }
}
