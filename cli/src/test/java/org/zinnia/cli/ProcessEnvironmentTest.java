package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The locale, a damaged argument and a failing standard output never change a result silently. */
@EnabledOnOs(OS.LINUX)
class ProcessEnvironmentTest {
  private static final String SUBMIT =
      "transfer submit --from 0:0 --to 1:0 --amount 1 --genesis absent --gateway 0:1 --key absent"
          + TestConsortium.CREATED_AT
          + " ";

  @TempDir Path directory;

  @Test
  void refusesAnArgumentThatTheLocaleCannotDecode() throws Exception {
    String arguments = SUBMIT + "--idempotency-key Müller-17";

    CommandRun run = runInShell("C", "", arguments);

    assertThat(run.errorOutput()).contains("argument 18", "LC_ALL=C.UTF-8");
    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(runInShell("C.UTF-8", "", arguments).errorOutput()).contains("no such file");
  }

  @Test
  void refusesAnIdempotencyKeyWithADecomposedLetter() throws Exception {
    assertThat(runInShell("C.UTF-8", "", SUBMIT + "--idempotency-key Mu\u0308ller").errorOutput())
        .contains("normalization form C");
  }

  @Test
  void refusesATruncatedReference() {
    CommandRun run =
        CommandRun.execute(directory, SUBMIT + "--reference eb6305c9-1f7f-49de-aed0-16487c27b42");

    assertThat(run.errorOutput()).contains("is not a UUID of 32 or 8-4-4-4-12");
    assertThat(run.exitCode()).isOne();
  }

  @Test
  void readsAPaymentMessageInALocaleWithOtherDigits() throws Exception {
    Files.writeString(
        directory.resolve("file.xml"),
        Files.readString(Path.of("../examples/payment-files/pacs.009.xml"))
            .replace("TESTZZZ000", "BANKDEF")
            .replace("USD", "EUR"));
    try (var consortium = new TestConsortium(directory)) {
      consortium.startChain();

      CommandRun run =
          runInShell(
              "C.UTF-8",
              "-Duser.language=ar -Duser.country=SA",
              "transfer submit file.xml --dry-run --genesis genesis.json --gateway 0:1 --key bank0/gateway.key");

      assertThat(run.exitCode()).as(run.errorOutput()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--json"})
  void exitsAsUnavailableIfStandardOutputFails(String option) throws Exception {
    CommandRun run = runInShell("C", "", "key generate test.key " + option + " >/dev/full");

    assertThat(run.errorOutput()).contains("cannot write to standard output");
    assertThat(run.exitCode()).isEqualTo(3);
  }

  /** A script passes the arguments as UTF-8, whatever the locale of this JVM is. */
  private CommandRun runInShell(String locale, String javaOptions, String arguments)
      throws IOException, InterruptedException {
    Path script =
        Files.writeString(
            directory.resolve("run.sh"),
            "exec \"$JAVA_HOME/bin/java\" -Xmx256m %s %s %s"
                .formatted(javaOptions, ZinniaCommand.class.getName(), arguments));
    Path errorFile = directory.resolve("error.log");
    var builder =
        new ProcessBuilder("sh", script.toString())
            .directory(directory.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("LC_ALL", locale);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new CommandRun(process.waitFor(), output, Files.readString(errorFile));
  }
}
