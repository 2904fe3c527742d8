package org.zinnia.consensus.engine;

import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.committee.Thresholds;

/** Multiplies the unit of the timeouts when more leaders fail than faults can explain. */
final class Backoff {
  private int factor = 1;
  private int failedCount;
  private int declinedCount;
  private long shortWaitsSinceMillis;

  /** When the leader or the factor last changed. */
  private long unchangedSinceMillis;

  Backoff(long nowMillis) {
    shortWaitsSinceMillis = nowMillis;
  }

  int getFactor() {
    return factor;
  }

  /**
   * One of {@code f + 1} failed leaders is correct. A leader that declines says nothing about
   * delays, unless all do because their disks are slow.
   */
  void recordLeaderChange(boolean hasDeclined, int seatCount, long nowMillis) {
    shortWaitsSinceMillis = nowMillis;
    unchangedSinceMillis = nowMillis;
    if (hasDeclined
        ? ++declinedCount >= seatCount
        : ++failedCount > Thresholds.getFaultBound(seatCount)) {
      setFactor(2 * factor);
    }
  }

  /** Time lowers the backoff, not the end of a view, which a faulty leader can bring about. */
  void recordWait(long waitMillis, Timeouts timeouts, long nowMillis) {
    if (waitMillis >= timeouts.getShortWaitMillis()) {
      shortWaitsSinceMillis = nowMillis;
    } else if (nowMillis - shortWaitsSinceMillis > timeouts.getBackoffDecayMillis()) {
      shortWaitsSinceMillis = nowMillis;
      unchangedSinceMillis = nowMillis;
      setFactor(factor / 2);
    }
  }

  /** A faulty leader can keep the backoff raised by long waits, so another one gets a turn. */
  boolean isDecayOverdue(Timeouts timeouts, long nowMillis) {
    return factor > 1 && nowMillis - unchangedSinceMillis > timeouts.getRaisedTermMillis();
  }

  private void setFactor(int newFactor) {
    factor = Math.clamp(newFactor, 1, Timeouts.MAXIMUM_BACKOFF);
    failedCount = 0;
    declinedCount = 0;
  }
}
