package org.zinnia.client.feed;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the time for which a feed delivers unconfirmed events. A feed leaves its own replica for a
 * lower latency, but only that replica can find an omission. So it audits there in the background,
 * even if the replica is stale, degraded or lagging. After a difference, or if no such audit ends,
 * the feed is pinned to that replica until it is confirmed. Not thread-safe.
 */
public final class ConfirmationSchedule {
  public static final long AUDIT_INTERVAL_MILLIS = 20_000;
  public static final long RETURN_TIMEOUT_MILLIS = 120_000;

  /** The time of the first unconfirmed batch since the last confirmation. */
  private @Nullable Long startMillis;

  private boolean hasDifference;
  private @Nullable Long pinnedHeight;

  /** Call this after each delivered batch. */
  public void recordDelivery(FeedTracker tracker, long nowMillis) {
    if (tracker.hasUnconfirmedEvents()) {
      startMillis = startMillis == null ? nowMillis : startMillis;
    } else if (pinnedHeight == null || tracker.getDeliveredPosition().getHeight() >= pinnedHeight) {
      restartInterval();
    }
  }

  public void restartInterval() {
    startMillis = null;
    hasDifference = false;
    pinnedHeight = null;
  }

  public void recordDifference() {
    hasDifference = true;
  }

  public boolean isAuditDue(long nowMillis) {
    return startMillis != null && nowMillis - startMillis >= AUDIT_INTERVAL_MILLIS;
  }

  public boolean isReturnDue(long nowMillis) {
    return hasDifference
        || (startMillis != null && nowMillis - startMillis >= RETURN_TIMEOUT_MILLIS);
  }

  /** The pin ends at a confirmation of {@code height}, so it includes a pass for omitted events. */
  public void pinFeed(long height) {
    pinnedHeight = height;
  }

  public boolean isPinned() {
    return pinnedHeight != null;
  }

  /** Ends a pin whose replica has failed. */
  public void cancelPin() {
    if (pinnedHeight != null) {
      restartInterval();
    }
  }
}
