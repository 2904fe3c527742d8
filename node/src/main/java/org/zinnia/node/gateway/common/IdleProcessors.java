package org.zinnia.node.gateway.common;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Measures the share of the machine's processor time that was idle in about the last second. Unlike
 * the JDK's processor load, it does not count the time that a hypervisor withholds as idle.
 * Thread-safe.
 */
public final class IdleProcessors {
  public static final Path STAT_FILE = Path.of("/proc/stat");

  private static final long SAMPLE_INTERVAL_MILLIS = 100;
  private static final double AVERAGING_MILLIS = 1_000;

  // The counters after "cpu": user, nice, system, idle, iowait, irq, softirq and steal.
  private static final int COUNTER_COUNT = 8;
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;

  private final Path statFile;
  private boolean hasSample;
  private long sampleMillis;
  private long idleTicks;
  private long totalTicks;
  private double idleShare;

  public IdleProcessors(Path statFile) {
    this.statFile = statFile;
  }

  /** Returns 0 without a readable file. It rises from 0 after a second without a call. */
  public synchronized double measureIdleShare(long nowMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (hasSample && elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
      return idleShare;
    }
    long[] ticks = readTicks();
    long idle = ticks[IDLE_INDEX] + ticks[IO_WAIT_INDEX];
    long total = 0;
    for (long count : ticks) {
      total += count;
    }
    if (!hasSample || elapsedMillis > AVERAGING_MILLIS || total <= totalTicks) {
      idleShare = 0;
    } else {
      double share = (double) (idle - idleTicks) / (total - totalTicks);
      idleShare += (share - idleShare) * elapsedMillis / AVERAGING_MILLIS;
    }
    hasSample = true;
    sampleMillis = nowMillis;
    idleTicks = idle;
    totalTicks = total;
    return idleShare;
  }

  private long[] readTicks() {
    try (BufferedReader reader = Files.newBufferedReader(statFile)) {
      long[] ticks =
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(Objects.requireNonNullElse(reader.readLine(), ""))
              .skip(1)
              .limit(COUNTER_COUNT)
              .mapToLong(Long::parseLong)
              .toArray();
      return ticks.length == COUNTER_COUNT ? ticks : new long[COUNTER_COUNT];
    } catch (IOException | NumberFormatException exception) {
      return new long[COUNTER_COUNT];
    }
  }
}
