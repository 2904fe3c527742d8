package org.zinnia.testbed.record;

import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Microseconds since 1970 that never step back within a process. Every record uses this time. */
public final class WallClock {
  private static final long ORIGIN_MICROS = readSystemMicros() - System.nanoTime() / 1000;

  private WallClock() {}

  public static long getMicros() {
    return ORIGIN_MICROS + System.nanoTime() / 1000;
  }

  public static void sleepUntil(long timeMicros) throws InterruptedException {
    for (long now = getMicros(); now < timeMicros; now = getMicros()) {
      LockSupport.parkNanos((timeMicros - now) * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  private static long readSystemMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }
}
