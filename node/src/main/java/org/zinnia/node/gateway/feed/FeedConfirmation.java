package org.zinnia.node.gateway.feed;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.node.host.ReplicaHost;

/**
 * Repeats {@link ReplicaHost#confirmRead} for one feed until it succeeds, so that no unmarked batch
 * comes from a state that is older than the call. Not thread-safe.
 */
final class FeedConfirmation {
  enum State {
    /** The first attempt has not ended. */
    PENDING,
    FAILED,
    CONFIRMED
  }

  private final ReplicaHost host;
  private @Nullable CompletableFuture<Boolean> attempt;
  private long deadlineMillis;
  private State state = State.PENDING;

  FeedConfirmation(ReplicaHost host) {
    this.host = host;
  }

  /** Call this before reading the head that the result applies to. */
  State pollState(long nowMillis) {
    if (attempt != null && (attempt.isDone() || nowMillis >= deadlineMillis)) {
      state = attempt.getNow(false) ? State.CONFIRMED : State.FAILED;
      attempt = null;
    }
    return state;
  }

  /** Does nothing while an attempt runs, and after one has succeeded. */
  void startAttempt(long nowMillis) {
    if (attempt == null && state != State.CONFIRMED) {
      attempt = host.confirmRead();
      deadlineMillis = nowMillis + ReplicaHost.CONFIRMATION_TIMEOUT_MILLIS;
    }
  }
}
