package org.zinnia.testbed.load;

import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Blocks a sender while its client rejects submissions because too many are not final. The waiting
 * transfer counts as pending, and latencies count from the scheduled time.
 */
final class SubmissionRetry {
  private static final long RETRY_INTERVAL_MILLIS = 10;

  private SubmissionRetry() {}

  /** Rethrows a rejection if {@code isClientStopped}, because no retry can then succeed. */
  static <T> T submitUntilAccepted(Supplier<T> submitter, BooleanSupplier isClientStopped)
      throws InterruptedException {
    while (true) {
      try {
        return submitter.get();
      } catch (RejectedExecutionException exception) {
        if (isClientStopped.getAsBoolean()) {
          throw exception;
        }
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    }
  }
}
