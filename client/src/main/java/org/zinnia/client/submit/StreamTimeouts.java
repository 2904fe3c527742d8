package org.zinnia.client.submit;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.ReplicaSelector;
import org.zinnia.client.grpc.Limits;

/** Decides when a client has waited too long for a replica. */
final class StreamTimeouts {
  /**
   * The timeout after each number of consecutive timeouts, in units of {@link #baseMillis}. Faulty
   * replicas can fill two sites, which the client passes quickly. Then the cluster must be slow.
   */
  private static final double[] TIMEOUT_FACTORS = {1, 0.5, 0.5, 2, 3};

  /** A replica's own slow receipts can extend its timeout to this many units. */
  private static final int SLOW_RECEIPT_FACTOR = 2;

  final long baseMillis;
  private final Outbox outbox;
  private int consecutiveTimeoutCount;

  StreamTimeouts(Outbox outbox, long baseMillis) {
    this.outbox = outbox;
    this.baseMillis = baseMillis;
  }

  long getLongestMillis() {
    return getTimeoutMillis(TIMEOUT_FACTORS.length);
  }

  /** The oldest submission has its receipt. */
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
    long timeoutMillis =
        Math.max(
            getTimeoutMillis(isPrimary ? consecutiveTimeoutCount : 0),
            Math.min(stream.latency.getMinimumTimeoutMillis(), SLOW_RECEIPT_FACTOR * baseMillis));
    if (waitMillis > timeoutMillis) {
      consecutiveTimeoutCount += isPrimary ? 1 : 0;
      return "no receipt within the timeout";
    }
    if (outbox.hasUnsent() && stream.window.getThrottledMillis(nowMillis) > getLongestMillis()) {
      return "it keeps refusing entries while others wait";
    }
    // After a pause of this process, the receipts may be in the socket. So it takes two checks.
    boolean wasLate = stream.wasLate;
    long groupMillis = stream.getWaitMillis(nowMillis);
    stream.wasLate =
        medianMillis > 0
            && groupMillis > Limits.SLOW_WAIT_MILLIS
            && ReplicaSelector.isMuchSlower(groupMillis, medianMillis);
    return wasLate && stream.wasLate ? "other replicas deliver receipts much sooner" : null;
  }

  private long getTimeoutMillis(int timeoutCount) {
    return (long)
        (baseMillis * TIMEOUT_FACTORS[Math.min(timeoutCount, TIMEOUT_FACTORS.length - 1)]);
  }
}
