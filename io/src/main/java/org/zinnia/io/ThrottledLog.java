package org.zinnia.io;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;
import org.slf4j.spi.NOPLoggingEventBuilder;

/** A log of events that a remote party can provoke: one line for each interval. Thread-safe. */
public final class ThrottledLog {
  private static final long INTERVAL_MILLIS = 5_000;

  private final Logger logger;
  private final AtomicLong nextMillis = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong suppressedCount = new AtomicLong();

  public ThrottledLog(Class<?> owner) {
    logger = LoggerFactory.getLogger(owner);
  }

  public LoggingEventBuilder atWarn() {
    long now = MonotonicClock.getMillis();
    long next = nextMillis.get();
    if (now < next || !nextMillis.compareAndSet(next, now + INTERVAL_MILLIS)) {
      suppressedCount.incrementAndGet();
      return NOPLoggingEventBuilder.singleton();
    }
    return logger.atWarn().addKeyValue("suppressed_count", suppressedCount.getAndSet(0));
  }
}
