package org.zinnia.client.submit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.transport.NettyLoop;

/**
 * A result of a submission, and the futures that wait for it. Each caller gets a future of its own,
 * so that its timeout affects no other. That takes one object, where a copy of a shared future
 * takes four. Thread-safe.
 */
final class ResultSlot {
  private static final class Waiter extends CompletableFuture<SubmissionResult> {
    @Nullable Waiter next;

    void completeWith(Object value) {
      if (value instanceof SubmissionResult result) {
        complete(result);
      } else {
        completeExceptionally((RuntimeException) value);
      }
    }
  }

  /** A {@link SubmissionResult}, a {@link RuntimeException}, or null until there is one. */
  private volatile @Nullable Object value;

  private @Nullable Waiter newestWaiter;

  /** How many futures can be created before the complete ones are unlinked again. */
  private int remainingCreationCount;

  boolean isDone() {
    return value != null;
  }

  SubmissionResult getResultNow() {
    return value instanceof SubmissionResult result ? result : SubmissionResult.UNKNOWN;
  }

  synchronized CompletableFuture<SubmissionResult> createFuture() {
    Waiter waiter = new Waiter();
    Object current = value;
    if (current != null) {
      waiter.completeWith(current);
      return waiter;
    }
    if (--remainingCreationCount < 0) {
      remainingCreationCount = unlinkCompleteWaiters();
    }
    waiter.next = newestWaiter;
    newestWaiter = waiter;
    return waiter;
  }

  /**
   * Returns {@link SubmissionResult#UNKNOWN} after {@code timeout}, or if the client has stopped.
   */
  SubmissionResult awaitResult(Duration timeout) throws InterruptedException {
    if (!isDone() && timeout.isPositive()) {
      NettyLoop.requireBlockingAllowed("waiting for a submission");
    }
    CompletableFuture<SubmissionResult> future = createFuture();
    try {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException exception) {
      return SubmissionResult.UNKNOWN;
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException failure
          && !(failure instanceof UnavailableException)) {
        throw failure;
      }
      return SubmissionResult.UNKNOWN;
    } finally {
      future.complete(SubmissionResult.UNKNOWN);
    }
  }

  void setResult(SubmissionResult result) {
    setValue(result);
  }

  void setFailure(RuntimeException failure) {
    setValue(failure);
  }

  /** Later futures wait for another result. Those that are complete stay so. */
  void withdrawResult() {
    value = null;
  }

  /**
   * Returns how many waiters remain. Callers time out in any order, so it visits all of them. The
   * list stays within about twice that number, at a constant cost for each future.
   */
  private int unlinkCompleteWaiters() {
    int waiterCount = 0;
    Waiter previous = null;
    for (Waiter waiter = newestWaiter; waiter != null; waiter = waiter.next) {
      if (!waiter.isDone()) {
        previous = waiter;
        waiterCount++;
      } else if (previous == null) {
        newestWaiter = waiter.next;
      } else {
        previous.next = waiter.next;
      }
    }
    return waiterCount;
  }

  /** The callbacks run outside the lock. */
  private void setValue(Object newValue) {
    Waiter waiter;
    synchronized (this) {
      value = newValue;
      waiter = newestWaiter;
      newestWaiter = null;
      remainingCreationCount = 0;
    }
    while (waiter != null) {
      Waiter next = waiter.next;
      waiter.next = null;
      waiter.completeWith(newValue);
      waiter = next;
    }
  }
}
