package org.zinnia.consensus.context;

/** Lets a periodic task run at most once in each interval, the first time at once. */
public final class IntervalTimer {
  private final long intervalMillis;
  private long nextMillis = Long.MIN_VALUE;

  public IntervalTimer(long intervalMillis) {
    this.intervalMillis = intervalMillis;
  }

  /** Returns whether the interval has passed, and if so starts the next. */
  public boolean tryRestart(long nowMillis) {
    if (nowMillis < nextMillis) {
      return false;
    }
    nextMillis = nowMillis + intervalMillis;
    return true;
  }

  /** Makes the next {@link #tryRestart} succeed. */
  public void expireInterval() {
    nextMillis = Long.MIN_VALUE;
  }
}
