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

  /** In a stall each consecutive timeout is longer, up to this many times {@link #baseMillis}. */
  private static final int MAXIMUM_FACTOR = 3;

  final long baseMillis;
  private final Outbox outbox;
  private final ReplicaSelector selector;
  private final OutageBacklog backlog;
  private int consecutiveTimeoutCount;

  StreamTimeouts(Outbox outbox, ReplicaSelector selector, OutageBacklog backlog, long baseMillis) {
    this.backlog = backlog;
    this.selector = selector;
    this.outbox = outbox;
    this.baseMillis = baseMillis;
  }

  long getLongestMillis() {
    return MAXIMUM_FACTOR * baseMillis;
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
    if (waitMillis > baseMillis / 2
        && waitMillis
            > getTimeoutMillis(stream, isPrimary ? consecutiveTimeoutCount : 0, nowMillis)) {
      consecutiveTimeoutCount += isPrimary ? 1 : 0;
      return "no receipt within the timeout";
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
            && groupMillis > medianMillis + medianMillis / 2;
    return wasLate && stream.wasLate ? "other replicas deliver receipts much sooner" : null;
  }

  private long getTimeoutMillis(SubmitStream stream, int timeoutCount, long nowMillis) {
    boolean isCommitting = selector.isClusterCommitting(nowMillis);
    boolean isAfterOutage = backlog.isRecent(nowMillis);
    if (isCommitting && !isAfterOutage && timeoutCount > 0 && timeoutCount <= SHORT_TIMEOUT_COUNT) {
      return baseMillis / 2;
    }
    // The replica's own slow receipts extend its timeout, most of all while a backlog drains.
    long extendedMillis =
        Math.min(
            stream.latency.getMinimumTimeoutMillis(),
            isAfterOutage ? getLongestMillis() : baseMillis + baseMillis / 2);
    int factor = isCommitting && !isAfterOutage ? 1 : Math.min(1 + timeoutCount, MAXIMUM_FACTOR);
    return Math.max(extendedMillis, factor * baseMillis);
  }
}
