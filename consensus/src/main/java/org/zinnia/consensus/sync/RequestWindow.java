package org.zinnia.consensus.sync;

/**
 * How many requests one peer may have outstanding. The size grows while the answers show no
 * queueing, so a distant peer's round trip does not limit the rate, and shrinks when they do, so
 * that live batches on the same link do not wait behind many answers.
 */
final class RequestWindow {
  static final int MINIMUM_SIZE = 2;

  /** Leaves two of the peer's {@link ResponseQueue#JOBS_PER_PEER} to other kinds of request. */
  static final int MAXIMUM_SIZE = ResponseQueue.JOBS_PER_PEER - 2;

  private long minimumLatencyMillis = Long.MAX_VALUE;
  private long smoothedLatencyMillis;
  private int size = MINIMUM_SIZE;

  int getSize() {
    return size;
  }

  /** Returns 0 before the first answer. */
  long getLatencyMillis() {
    return smoothedLatencyMillis;
  }

  void recordLatency(long latencyMillis, long maximumQueueingMillis) {
    smoothedLatencyMillis =
        smoothedLatencyMillis == 0
            ? latencyMillis
            : Math.ceilDiv(smoothedLatencyMillis + latencyMillis, 2);
    minimumLatencyMillis = Math.min(minimumLatencyMillis, latencyMillis);
    // The retransmission of a lost packet adds one round trip, which is not queueing.
    boolean isQueueing = latencyMillis - 2 * minimumLatencyMillis > maximumQueueingMillis;
    size = Math.clamp(size + (isQueueing ? -1L : 1L), MINIMUM_SIZE, MAXIMUM_SIZE);
  }
}
