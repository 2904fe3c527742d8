package org.zinnia.client.submit;

/**
 * Whether a client's backlog shrinks at its current replica. A replica can limit the window by
 * claiming a queue, so the wait of the entries in flight does not show all that it delays.
 */
final class BacklogTrend {
  /** Long enough for a new stream's window to grow. */
  private static final long INTERVAL_MILLIS = 3_000;

  /** A shorter backlog is not worth a failover. */
  private static final long STAGNANT_AGE_MILLIS = 4_000;

  /** In each interval, the oldest entry's age must fall by this fraction of it. */
  private static final int DECREASE_DIVISOR = 4;

  /** The replicas' queues empty one after another, within about this time. */
  private static final long RECENT_MILLIS = 8_000;

  /**
   * Other replicas can only seem to have shorter backlogs. So from the second move on, each doubles
   * the stagnant intervals before the next, this many times.
   */
  private static final int MAXIMUM_DOUBLING_COUNT = 3;

  private long startMillis;
  private long startAgeMillis;
  private long backlogMillis = Long.MIN_VALUE / 2;
  private boolean hasBackpressure;

  /**
   * The stagnant intervals at the current replica, and the moves, since the backlog last shrank.
   */
  private int stagnantIntervalCount;

  private int moveCount;

  void recordMove(long ageMillis, long nowMillis) {
    moveCount += stagnantIntervalCount > 0 ? 1 : 0;
    stagnantIntervalCount = 0;
    startInterval(ageMillis, nowMillis);
  }

  void startInterval(long ageMillis, long nowMillis) {
    startMillis = nowMillis;
    startAgeMillis = ageMillis;
    hasBackpressure = false;
  }

  /**
   * Returns true at the end of an interval in which the replica's backpressure has kept the backlog
   * from shrinking, once another move is due.
   *
   * @param ageMillis that of the oldest entry, or 0 without a backlog
   * @param isLimited the result of {@link SendWindow#pollBackpressure}
   */
  boolean pollStagnation(long ageMillis, boolean isLimited, long nowMillis) {
    backlogMillis = ageMillis > 0 ? nowMillis : backlogMillis;
    hasBackpressure |= isLimited;
    long elapsedMillis = nowMillis - startMillis;
    if (ageMillis == 0 || elapsedMillis >= INTERVAL_MILLIS) {
      long limitMillis =
          Math.max(STAGNANT_AGE_MILLIS, startAgeMillis - elapsedMillis / DECREASE_DIVISOR);
      boolean hasStagnated = hasBackpressure && ageMillis > limitMillis;
      if (ageMillis <= limitMillis) {
        stagnantIntervalCount = 0;
        moveCount = 0;
      }
      startInterval(ageMillis, nowMillis);
      return hasStagnated
          && ++stagnantIntervalCount >= 1 << Math.clamp(moveCount - 1, 0, MAXIMUM_DOUBLING_COUNT);
    }
    return false;
  }

  /** Returns whether the client has had a backlog, so that a wait in a queue is no fault. */
  boolean isRecent(long nowMillis) {
    return nowMillis - backlogMillis < RECENT_MILLIS;
  }
}
