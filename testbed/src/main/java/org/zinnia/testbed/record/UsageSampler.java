package org.zinnia.testbed.record;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.jspecify.annotations.Nullable;

/** Appends a {@link UsageSample} of this process to a file each second. */
public final class UsageSampler {
  /** The unit of the CPU times in /proc. */
  static final long TICK_MICROS = 10_000;

  private static final long INTERVAL_MILLIS = 1000;
  private static final Path STAT_FILE = Path.of("/proc/stat");

  private final Path file;
  private final LongSupplier peerBytes;
  private final @Nullable Path uplinkCounterFile;
  private final ThreadCpuMeter threads = new ThreadCpuMeter();
  private final AtomicLong gcPauseMillis = new AtomicLong();
  private final AtomicLong longestGcPauseMillis = new AtomicLong();

  private record Totals(
      long timeMicros, long machineCpuMicros, long stealMicros, long peerBytes, long uplinkBytes) {}

  /** {@code uplinkName} is the network interface to measure, or null for only {@code peerBytes}. */
  public UsageSampler(Path file, LongSupplier peerBytes, @Nullable String uplinkName) {
    this.file = file;
    this.peerBytes = peerBytes;
    uplinkCounterFile =
        uplinkName == null ? null : Path.of("/sys/class/net", uplinkName, "statistics/tx_bytes");
  }

  /** Runs until it is interrupted. */
  public void runSampling() throws IOException, InterruptedException {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      // A concurrent collector has one bean for its pauses and one for its cycles.
      if (!collector.getName().endsWith("Cycles")) {
        ((NotificationEmitter) collector)
            .addNotificationListener((notification, _) -> recordPause(notification), null, null);
      }
    }
    threads.measureGroups();
    for (Totals previous = readTotals(); ; ) {
      Thread.sleep(INTERVAL_MILLIS);
      Totals totals = readTotals();
      UsageSample sample =
          new UsageSample(
              totals.timeMicros,
              totals.timeMicros - previous.timeMicros,
              threads.measureGroups(),
              gcPauseMillis.getAndSet(0),
              longestGcPauseMillis.getAndSet(0),
              totals.machineCpuMicros - previous.machineCpuMicros,
              totals.stealMicros - previous.stealMicros,
              totals.peerBytes - previous.peerBytes,
              totals.uplinkBytes - previous.uplinkBytes);
      JsonLines.appendValues(file, List.of(sample));
      previous = totals;
    }
  }

  private void recordPause(Notification notification) {
    long millis =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData())
            .getGcInfo()
            .getDuration();
    gcPauseMillis.addAndGet(millis);
    longestGcPauseMillis.accumulateAndGet(millis, Math::max);
  }

  private Totals readTotals() throws IOException {
    long[] ticks = readMachineTicks();
    long sentBytes = peerBytes.getAsLong();
    return new Totals(
        WallClock.getMicros(),
        (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) * TICK_MICROS,
        ticks[7] * TICK_MICROS,
        sentBytes,
        uplinkCounterFile != null && Files.exists(uplinkCounterFile)
            ? Long.parseLong(Files.readString(uplinkCounterFile).strip())
            : sentBytes);
  }

  /** Returns user, nice, system, idle, iowait, irq, softirq and steal; zeros except on Linux. */
  private static long[] readMachineTicks() throws IOException {
    if (!Files.exists(STAT_FILE)) {
      return new long[8];
    }
    try (BufferedReader reader = Files.newBufferedReader(STAT_FILE)) {
      return Arrays.stream(reader.readLine().split(" +", -1))
          .skip(1)
          .limit(8)
          .mapToLong(Long::parseLong)
          .toArray();
    }
  }
}
