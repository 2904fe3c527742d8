package org.zinnia.testbed.record;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.zinnia.testbed.record.UsageSample.ThreadGroupCpu;

/**
 * Measures this process's CPU time by thread group, which is a thread's name without its numbers.
 * The groups {@code gc} and {@code compiler} exist only on Linux, and {@code other} has the rest.
 */
final class ThreadCpuMeter {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final Pattern NUMBER_SUFFIX = Pattern.compile("[-# 0-9]+$");
  private static final Pattern GC_NAME =
      Pattern.compile("GC Thread|G1 |VM Thread|ZWorker|ZDriver|Shenandoah");
  private static final Pattern COMPILER_NAME = Pattern.compile("C[12] Compiler");

  /** The key of a native task is its negated id. An empty name marks one that is not measured. */
  private Map<Long, Reading> previousReadings = Map.of();

  private long previousProcessMicros;

  private record Reading(String group, long cpuMicros) {}

  /** Returns the use since the previous call. */
  Map<String, ThreadGroupCpu> measureGroups() {
    Map<Long, Reading> readings = new HashMap<>();
    readJavaThreads(readings);
    readNativeTasks(readings);
    long processMicros = ProcessUsage.getCpuMicros();
    Map<String, ThreadGroupCpu> groups = new TreeMap<>();
    readings.forEach(
        (key, reading) -> {
          Reading previous = previousReadings.get(key);
          long micros = reading.cpuMicros - (previous == null ? 0 : previous.cpuMicros);
          if (micros > 0) {
            ThreadGroupCpu sum = groups.getOrDefault(reading.group, ThreadGroupCpu.IDLE);
            groups.put(
                reading.group,
                new ThreadGroupCpu(
                    sum.totalMicros() + micros, Math.max(sum.busiestThreadMicros(), micros)));
          }
        });
    long groupMicros = groups.values().stream().mapToLong(ThreadGroupCpu::totalMicros).sum();
    groups.put("other", new ThreadGroupCpu(processMicros - previousProcessMicros - groupMicros, 0));
    previousReadings = readings;
    previousProcessMicros = processMicros;
    return groups;
  }

  private void readJavaThreads(Map<Long, Reading> readings) {
    long[] ids = THREADS.getAllThreadIds();
    long[] cpuNanos = THREADS.getThreadCpuTime(ids);
    for (int index = 0; index < ids.length; index++) {
      Reading previous = previousReadings.get(ids[index]);
      String group = previous == null ? findJavaGroup(ids[index]) : previous.group;
      readings.put(ids[index], new Reading(group, cpuNanos[index] / 1000));
    }
  }

  private static String findJavaGroup(long id) {
    ThreadInfo info = THREADS.getThreadInfo(id);
    return info == null ? "ended" : NUMBER_SUFFIX.matcher(info.getThreadName()).replaceFirst("");
  }

  private void readNativeTasks(Map<Long, Reading> readings) {
    for (String id : Objects.requireNonNullElse(TASK_DIRECTORY.toFile().list(), new String[0])) {
      long key = -Long.parseLong(id);
      Reading previous = previousReadings.get(key);
      if (previous != null && previous.group.isEmpty()) {
        readings.put(key, previous);
        continue;
      }
      try {
        readings.put(key, parseTask(Files.readString(TASK_DIRECTORY.resolve(id).resolve("stat"))));
      } catch (IOException exception) {
        // The task has ended since the listing.
      }
    }
  }

  /** The fields after the name in parentheses have utime and stime at indexes 11 and 12. */
  private static Reading parseTask(String stat) {
    String name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
    boolean isGc = GC_NAME.matcher(name).lookingAt();
    if (!isGc && !COMPILER_NAME.matcher(name).lookingAt()) {
      return new Reading("", 0);
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    long tickCount = Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
    return new Reading(isGc ? "gc" : "compiler", tickCount * UsageSampler.TICK_MICROS);
  }
}
