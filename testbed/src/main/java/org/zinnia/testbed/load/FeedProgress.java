package org.zinnia.testbed.load;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;

/** How far one feed has advanced. Thread-safe. */
final class FeedProgress {
  private final AtomicLong eventCount = new AtomicLong();
  private volatile long finalHeight;
  private volatile long unconfirmedHeight;
  private volatile boolean isAwaitingBranch;

  /** {@code reason} is why the bank's own replica does not serve the feed, or null. */
  void recordFailure(@Nullable String reason) {
    isAwaitingBranch = reason != null && reason.contains("the replica lacks its branch");
  }

  boolean isAwaitingBranch() {
    return isAwaitingBranch;
  }

  void recordBatch(Wire.EventCursor cursor, int batchEventCount) {
    eventCount.addAndGet(batchEventCount);
    finalHeight = cursor.getFinalHeight();
  }

  /** Another bank's replica has supplied the events up to {@code height} in the first epoch. */
  void recordUnconfirmedHeight(long height) {
    unconfirmedHeight = height;
  }

  /** Includes reversals, which do not change the cursor's height. */
  long getEventCount() {
    return eventCount.get();
  }

  /**
   * Returns whether the feed has delivered the surviving history up to {@code height}. The cursor's
   * own height cannot show that: it stays on a displaced branch until the last reversal.
   */
  boolean hasDeliveredHeight(int epoch, long height) {
    return finalHeight >= height || (epoch == 0 && unconfirmedHeight >= height);
  }
}
