package org.zinnia.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CpuLimiterTest {
  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  void stopsAndContinuesTheProcessAndLeavesItRunning() throws Exception {
    var target = new ProcessBuilder("cat").start();
    try {
      var limiter = new CpuLimiter(target, 25);
      for (boolean expected : new boolean[] {true, false, true}) {
        while (isStopped(target) != expected) {
          Thread.sleep(1);
        }
      }

      limiter.endLimit();

      assertThat(isStopped(target)).isFalse();
    } finally {
      target.destroyForcibly();
    }
  }

  private static boolean isStopped(Process process) throws IOException {
    return Files.readString(Path.of("/proc/" + process.pid() + "/stat")).contains(") T ");
  }
}
