package org.zinnia.promises.run;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;

/** Waits for conditions. */
final class Waits {
  /** Long enough for a saturated machine. Reaching it is a violation. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  @FunctionalInterface
  interface Condition {
    boolean isMet() throws IOException;
  }

  private Waits() {}

  static void waitUntil(String description, Condition condition)
      throws IOException, InterruptedException, TimeoutException {
    if (!pollUntil(TIMEOUT, condition)) {
      throw new TimeoutException("waited " + TIMEOUT.toSeconds() + " s until " + description);
    }
  }

  /** Returns false if {@code timeout} passes first. */
  static boolean pollUntil(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(100);
    }
    return true;
  }
}
