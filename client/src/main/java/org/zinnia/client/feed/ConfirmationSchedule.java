package org.zinnia.client.feed;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the time for which a feed delivers unconfirmed events. A feed leaves its own replica for a
 * lower latency, but only that replica can find an omission. So once a confirmation is overdue, the
 * feed is pinned to that replica until it has one, even if the replica is stale, degraded or
 * lagging. Not thread-safe.
 */
public final class ConfirmationSchedule {
  public static final long INTERVAL_MILLIS = 30_000;

  /** Null while every delivered event is confirmed. */
  private @Nullable Long deadlineMillis;

  private @Nullable Long pinnedHeight;

  /** Call this after each delivered batch. */
  public void recordDelivery(FeedTracker tracker, long nowMillis) {
    if (tracker.hasUnconfirmedEvents()) {
      deadlineMillis = deadlineMillis == null ? nowMillis + INTERVAL_MILLIS : deadlineMillis;
    } else if (pinnedHeight == null || tracker.getDeliveredPosition().getHeight() >= pinnedHeight) {
      deadlineMillis = null;
      pinnedHeight = null;
    }
  }

  public boolean isOverdue(long nowMillis) {
    return deadlineMillis != null && nowMillis >= deadlineMillis;
  }

  /** The pin ends at a confirmation of {@code height}, so it includes a pass for omitted events. */
  public void pinFeed(long height) {
    pinnedHeight = height;
  }

  public boolean isPinned() {
    return pinnedHeight != null;
  }

  /** Ends a pin whose replica has failed. The next one is an interval later. */
  public void cancelPin() {
    if (pinnedHeight != null) {
      pinnedHeight = null;
      deadlineMillis = null;
    }
  }
}
