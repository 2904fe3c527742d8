package org.zinnia.node.gateway.common;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Measures the share of this process's processors that was idle in about the last second. That is
 * the time which the host has left idle, as far as a container's limit lets the process use it.
 * Unlike the JDK's processor load, it does not count the time that a hypervisor withholds as idle.
 * Thread-safe.
 */
public final class IdleProcessors {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;
  private static final double AVERAGING_MILLIS = 1_000;

  /** The unit of /proc/stat. */
  private static final long TICK_MILLIS = 10;

  /** The fields "cpu", user, nice and system precede idle and iowait. */
  private static final int IDLE_INDEX = 4;

  private record Sample(long timeMillis, long hostIdleMillis, long processMillis) {}

  private final Path statFile;
  private final int processorCount;
  private final LongSupplier processMillis;
  private Sample last = new Sample(Long.MIN_VALUE / 2, 0, 0);
  private double idleShare;

  public IdleProcessors() {
    this(
        Path.of("/proc/stat"),
        Runtime.getRuntime().availableProcessors(),
        () -> ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis());
  }

  /** {@code processMillis} gives the processor time of this process. */
  IdleProcessors(Path statFile, int processorCount, LongSupplier processMillis) {
    this.statFile = statFile;
    this.processorCount = processorCount;
    this.processMillis = processMillis;
  }

  /** Returns 0 without a readable file. It rises from 0 after a second without a call. */
  public synchronized double measureIdleShare(long nowMillis) {
    long elapsedMillis = nowMillis - last.timeMillis;
    if (elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
      return idleShare;
    }
    Sample next = new Sample(nowMillis, readHostIdleMillis(), processMillis.getAsLong());
    if (elapsedMillis > AVERAGING_MILLIS) {
      idleShare = 0;
    } else {
      double capacityMillis = (double) elapsedMillis * processorCount;
      double idleMillis =
          Math.min(
              (double) (next.hostIdleMillis - last.hostIdleMillis),
              capacityMillis - (next.processMillis - last.processMillis));
      double share = Math.max(0, idleMillis) / capacityMillis;
      idleShare += (share - idleShare) * elapsedMillis / AVERAGING_MILLIS;
    }
    last = next;
    return idleShare;
  }

  private long readHostIdleMillis() {
    try (BufferedReader reader = Files.newBufferedReader(statFile)) {
      return TICK_MILLIS
          * Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(Objects.requireNonNullElse(reader.readLine(), ""))
              .skip(IDLE_INDEX)
              .limit(2)
              .mapToLong(Long::parseLong)
              .sum();
    } catch (IOException | NumberFormatException exception) {
      return 0;
    }
  }
}
