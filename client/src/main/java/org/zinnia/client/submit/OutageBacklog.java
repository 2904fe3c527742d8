package org.zinnia.client.submit;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Group;

/**
 * The time in which a client sends the entries that it accumulated in an outage. After an epoch
 * change, everything else yields to them: auditing a fork's receipts costs the client and the
 * replicas as much as the backlog does.
 */
final class OutageBacklog {
  /** For this long after an outage, a replica that delivers slowly is admitting a backlog. */
  private static final long DURATION_MILLIS = 15_000;

  /** The same while the client's windows hold back entries of the outage. */
  private static final long CATCH_UP_DURATION_MILLIS = 60_000;

  /** Well above the latency of an unloaded cluster that spans the world. */
  private static final long BUSY_WAIT_MILLIS = 1_000;

  private long resumeMillis = Long.MIN_VALUE / 2;

  /** The entries' waits show nothing for a while after they have restarted. */
  private long waitStartMillis;

  /** No replica can extend this, so none can keep a client from auditing its receipts. */
  private long drainDeadlineMillis = Long.MIN_VALUE;

  private boolean hasUnsentBacklog;

  void recordEpochChange(long nowMillis) {
    recordWritable(nowMillis);
    drainDeadlineMillis = nowMillis + 2 * DURATION_MILLIS;
  }

  void recordWritable(long nowMillis) {
    resumeMillis = nowMillis;
    hasUnsentBacklog = true;
    waitStartMillis = nowMillis;
  }

  void recordFailover(long nowMillis) {
    waitStartMillis = nowMillis;
  }

  boolean isRecent(long nowMillis) {
    return nowMillis - resumeMillis < DURATION_MILLIS || isCatchingUp(nowMillis);
  }

  /** Returns whether more than a group has waited for the windows ever since the last outage. */
  boolean isCatchingUp(long nowMillis) {
    return hasUnsentBacklog && nowMillis - resumeMillis < CATCH_UP_DURATION_MILLIS;
  }

  void recordUnsentCount(int unsentCount) {
    hasUnsentBacklog &= unsentCount > Group.MAXIMUM_ITEM_COUNT;
  }

  /** Returns whether the backlog of the last epoch change remains. Once false, it stays false. */
  boolean pollDraining(Outbox entries, @Nullable SubmitStream primary, long nowMillis) {
    boolean isBusy =
        entries.hasUnsent()
            || (entries.getInFlightCount() > 0
                && (primary == null
                    || !primary.isWritable
                    || nowMillis - waitStartMillis <= BUSY_WAIT_MILLIS
                    || entries.getWaitMillis(primary, nowMillis) > BUSY_WAIT_MILLIS));
    if (!isBusy || !isRecent(nowMillis)) {
      drainDeadlineMillis = Long.MIN_VALUE;
    }
    return nowMillis < drainDeadlineMillis;
  }
}
