package org.zinnia.testbed.replica;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Emulates a slow or stopped disk. A lower delay also shortens the sync that is under way. */
final class SyncDelay {
  private static final long POLL_NANOS = 1_000_000;

  private volatile long delayNanos;

  void setDelayMillis(int delayMillis) {
    delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  void awaitDelay() {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < delayNanos) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
