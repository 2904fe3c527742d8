package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.protocol.document.Documents;

/** Runs bin/zinnia in an installation whose classes come from this test's class path. */
class LauncherTest {
  @ParameterizedTest
  @CsvSource({"'', true", "-Xshare:off, false"})
  void printsOnlyTheResultWithADamagedCache(
      String userOptions, boolean isCacheTried, @TempDir Path home)
      throws IOException, InterruptedException {
    Path javaHome = Path.of(System.getProperty("java.home"));
    FileTrees.copyTree(Path.of("../bin"), home.resolve("bin"));
    Path cacheDirectory = Files.createDirectories(home.resolve("lib/cache"));
    Files.copy(javaHome.resolve("release"), cacheDirectory.resolve("release"));
    Files.write(cacheDirectory.resolve("command.aot"), new byte[8192]);
    var builder =
        new ProcessBuilder("bash", "bin/zinnia", "key", "generate", "test.key", "--json")
            .directory(home.toFile())
            .redirectError(home.resolve("error.log").toFile());
    builder.environment().put("JAVA_HOME", javaHome.toString());
    builder.environment().put("ZINNIA_CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("ZINNIA_JAVA_OPTS", userOptions);

    Process process = builder.start();
    byte[] output = process.getInputStream().readAllBytes();

    int exitCode = process.waitFor();
    String errorOutput = Files.readString(home.resolve("error.log"));
    assertThat(exitCode).as(errorOutput).isZero();
    assertThat(Documents.parseJson(output).get("file").asString()).isEqualTo("test.key");
    assertThat(errorOutput.contains("[aot")).as(errorOutput).isEqualTo(isCacheTried);
  }
}
