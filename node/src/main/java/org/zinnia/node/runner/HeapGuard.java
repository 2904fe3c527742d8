package org.zinnia.node.runner;

import java.util.function.Consumer;
import org.zinnia.protocol.memory.HeapBudget;

/**
 * Pauses a node whose heap is exhausted until it has room again. It keeps a {@link HeapReserve}
 * only if the budget is overcommitted, so it costs a large heap nothing. One thread calls it.
 */
final class HeapGuard {
  /** A failed attempt causes several full collections. */
  static final long RETRY_DELAY_MILLIS = 5_000;

  /** Longer than a peer's batches stay in the pool. */
  static final long MAXIMUM_PAUSE_MILLIS = 45_000;

  static final long UNGUARDED_MILLIS = 120_000;

  /** A reserve, as {@link HeapReserve} describes it. */
  interface Reserve {
    boolean isFilled();

    boolean tryFill();
  }

  private final Reserve reserve;
  private final Consumer<Boolean> onPauseChanged;
  private boolean wasFilled;
  private boolean isPaused;
  private long pauseStartMillis;
  private long nextAttemptMillis = Long.MIN_VALUE;

  HeapGuard(Reserve reserve, Consumer<Boolean> onPauseChanged) {
    this.reserve = reserve;
    this.onPauseChanged = onPauseChanged;
  }

  void checkReserve(HeapBudget budget, long faultyBatchBytes, long nowMillis) {
    if (wasFilled && !reserve.isFilled()) {
      wasFilled = false;
      setPaused(true, nowMillis);
    }
    if (wasFilled
        || nowMillis < nextAttemptMillis
        || !(isPaused || budget.isOvercommitted(faultyBatchBytes))) {
      return;
    }
    wasFilled = reserve.isFilled() || reserve.tryFill();
    // If the state fits, the rest can be data that only progress releases, such as a recovery's.
    boolean isTimedOut =
        isPaused
            && nowMillis - pauseStartMillis >= MAXIMUM_PAUSE_MILLIS
            && budget.getHeapBytes() >= budget.getLoadedHeapBytes();
    if (!wasFilled) {
      nextAttemptMillis = nowMillis + (isTimedOut ? UNGUARDED_MILLIS : RETRY_DELAY_MILLIS);
    }
    setPaused(!wasFilled && !isTimedOut, nowMillis);
  }

  private void setPaused(boolean shouldPause, long nowMillis) {
    if (isPaused != shouldPause) {
      isPaused = shouldPause;
      pauseStartMillis = nowMillis;
      onPauseChanged.accept(shouldPause);
    }
  }
}
