package org.zinnia.transport;

import java.util.concurrent.ThreadLocalRandom;
import org.zinnia.io.MonotonicClock;

/** The schedule for dialing one transport key. Core thread only. */
final class DialSchedule {
  private static final long MINIMUM_BACKOFF_MILLIS = 50;
  private static final long MAXIMUM_BACKOFF_MILLIS = 1_000;

  /** For about 10 s, within which a restarted peer listens again. */
  private static final int EARLY_ATTEMPT_COUNT = 64;

  private static final long MAXIMUM_EARLY_BACKOFF_MILLIS = 200;

  /** How long the side with the higher key leaves dialing to the other side. */
  private static final long GRACE_MILLIS = 2_000;

  private boolean isDialing;
  private long attemptCount;
  private long backoffMillis;
  private long nextDialMillis;

  DialSchedule(boolean defersToPeer) {
    resetBackoff(defersToPeer);
  }

  void resetBackoff(boolean defersToPeer) {
    attemptCount = 0;
    backoffMillis = MINIMUM_BACKOFF_MILLIS;
    nextDialMillis = MonotonicClock.getMillis() + (defersToPeer ? GRACE_MILLIS : 0);
  }

  /** Returns whether to dial now. If so, no other attempt starts before {@link #endAttempt}. */
  boolean startAttempt() {
    long now = MonotonicClock.getMillis();
    if (isDialing || now < nextDialMillis) {
      return false;
    }
    isDialing = true;
    attemptCount++;
    backoffMillis =
        Math.min(
            2 * backoffMillis,
            attemptCount <= EARLY_ATTEMPT_COUNT
                ? MAXIMUM_EARLY_BACKOFF_MILLIS
                : MAXIMUM_BACKOFF_MILLIS);
    nextDialMillis = now + ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
    return true;
  }

  /** Returns how many attempts since the last connection precede the running one. */
  long getAttemptIndex() {
    return attemptCount - 1;
  }

  void endAttempt() {
    isDialing = false;
  }
}
