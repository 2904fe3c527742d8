package org.zinnia.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the fuzzer in JVMs that lack what the vector kernel needs, or have narrower vectors. */
class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "-Xshare:auto, vector=false",
    "--add-modules=jdk.incubator.vector -XX:-UseFMA, vector=false",
    "--add-modules=jdk.incubator.vector -XX:TieredStopAtLevel=1, vector=false",
    "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=16, vector=false",
    "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=32, signatures=",
  })
  void agreesWithTheLibrary(String options, String expectedOutput, @TempDir Path directory)
      throws Exception {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options.split(" ")));
    command.addAll(List.of("-Xmx256m", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(DifferentialFuzzer.class.getName(), "2", "60"));
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(Files.readString(log)).contains(expectedOutput);
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
