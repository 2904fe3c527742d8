package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockedLogTest {
  @TempDir Path directory;

  @Test
  void votesWhileStandardErrorIsAFullPipeAndWritesItsLogAfterwards() throws Exception {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();
      banks.stopNode("bank0");
      banks.stopNode("bank3");
      Process process = startNodeWithFullPipe(directory.resolve("bank0/node.toml"));
      try {
        banks.runJson(
            0,
            "transfer submit --from 1:0 --to 2:0 --amount 1 --idempotency-key order --wait saved"
                + " --timeout 120 --gateway 1:1 --key @bank1/gateway.key"
                + TestConsortium.GENESIS);

        assertThat(
                process
                    .errorReader()
                    .lines()
                    .filter(line -> line.contains("peer connected"))
                    .findFirst())
            .isPresent();
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startNodeWithFullPipe(Path configFile) throws IOException {
    Files.writeString(
        configFile,
        "\nminimum_free_bytes = 0\nreserve_bytes = 0\nworker_threads = 0\n",
        StandardOpenOption.APPEND);
    return new ProcessBuilder(
            "sh",
            "-c",
            "unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS; head -c 2000000 /dev/zero >&2 & exec \"$@\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx384m",
            // Without these two, the JVM writes warnings to the pipe.
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"),
            ZinniaCommand.class.getName(),
            "node",
            "start",
            "--config",
            configFile.toString())
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
