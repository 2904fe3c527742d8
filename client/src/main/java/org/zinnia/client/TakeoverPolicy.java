package org.zinnia.client;

import com.google.common.collect.RangeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an {@link OrderRelay} claims its gateway. That affects only which host sends, never
 * what executes. It outlasts the relay's sessions.
 */
final class TakeoverPolicy {
  private static final long MINIMUM_TIMEOUT_MILLIS = 2_000;
  private static final long MAXIMUM_TIMEOUT_MILLIS = 16_000;
  private static final long NO_ATTEMPT = Long.MAX_VALUE;

  private record LogState(long waitingSequence, RangeSet<Long> used, long claimSequence) {}

  /** The number of this relay's last claim, or 0 unless that is known to be applied. */
  private long claimSequence = NO_ATTEMPT;

  /** Doubles with each claim, so that slow hosts do not fence each other before either sends. */
  private long timeoutMillis = MINIMUM_TIMEOUT_MILLIS;

  private @Nullable LogState state;
  private long stateStartMillis;

  /** Returns whether the relay has just started, or no other host has claimed after it. */
  boolean isPreferred(SequenceSurvey.Result survey) {
    return claimSequence >= survey.appliedClaimSequence();
  }

  /**
   * Returns whether the surveys have shown no new entry or claim for the timeout, during which the
   * open order with {@code waitingSequence} was not in the log.
   */
  boolean pollTimeout(SequenceSurvey.Result survey, long waitingSequence, long nowMillis) {
    LogState next = new LogState(waitingSequence, survey.used(), survey.appliedClaimSequence());
    if (!next.equals(state)) {
      state = next;
      stateStartMillis = nowMillis;
    }
    return nowMillis - stateStartMillis >= timeoutMillis;
  }

  void recordAttempt() {
    claimSequence = 0;
    state = null;
    timeoutMillis = Math.min(2 * timeoutMillis, MAXIMUM_TIMEOUT_MILLIS);
  }

  void recordClaim(long sequence) {
    claimSequence = sequence;
  }

  /** Some host has stored the outcome of the oldest open order. */
  void recordProgress() {
    timeoutMillis = MINIMUM_TIMEOUT_MILLIS;
  }
}
