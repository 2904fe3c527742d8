package org.zinnia.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaLauncherTest {
  private static final List<String> DEFAULTS =
      List.of("-Xmx256m", "-Xms256m", "-XX:NewRatio=3", "-XX:+UseParallelGC");

  @ParameterizedTest
  @CsvSource({
    "'', -XX:MaxHeapSize=268435456",
    "-Xmx128m, -XX:MaxHeapSize=134217728",
    "-XX:MaxHeapSize=128m, -XX:MaxHeapSize=134217728",
    "-Xms512m, -XX:InitialHeapSize=536870912",
    "-XX:+UseG1GC, -XX:+UseG1GC"
  })
  void startsAJvmWithOneOverriddenOption(String userOptions, String expectedFlag)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ReplicaLauncher.mergeOptions(DEFAULTS, userOptions));
    command.addAll(List.of("-XX:+PrintCommandLineFlags", "-version"));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains(expectedFlag);
  }
}
