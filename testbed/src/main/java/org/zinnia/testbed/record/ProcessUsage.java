package org.zinnia.testbed.record;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The resources of this process and its machine. */
public final class ProcessUsage {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final Path STATUS_FILE = Path.of("/proc/self/status");

  private ProcessUsage() {}

  public static long getCpuMicros() {
    return SYSTEM.getProcessCpuTime() / 1000;
  }

  /** Takes a container's limit into account. */
  public static long getMachineMemoryBytes() {
    return SYSTEM.getTotalMemorySize();
  }

  /** Returns 0 on systems other than Linux. */
  public static long readPeakResidentBytes() throws IOException {
    if (!Files.exists(STATUS_FILE)) {
      return 0;
    }
    return Files.readAllLines(STATUS_FILE).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(
            line ->
                1024
                    * Long.parseLong(
                        line.substring("VmHWM:".length(), line.length() - "kB".length()).strip()))
        .sum();
  }
}
