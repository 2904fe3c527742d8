package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class ConventionsTest {
  @TempDir Path directory;

  static Stream<String> listCommands() {
    return listCommands(new CommandLine(new ZinniaCommand()));
  }

  private static Stream<String> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command.getCommandSpec().qualifiedName()),
        command.getSubcommands().values().stream().flatMap(ConventionsTest::listCommands));
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void hasHelpWithAnExampleAndAJsonOption(String command) {
    var run = CommandRun.execute(directory, (command + " --help").substring("zinnia ".length()));

    assertThat(run.exitCode()).isZero();
    assertThat(run.output()).contains("--json").doesNotContain("Default: null");
    assertThat(run.output().substring(run.output().indexOf("Example:"))).contains(command);
  }

  @ParameterizedTest
  @CsvSource({"genesis create", "proposal create retention"})
  void showsNoDefaultForTheRequiredRetentionEntries(String command) {
    assertThat(CommandRun.execute(directory, command + " --help").output())
        .containsPattern("executed;\\s+1\\s+at\\s+least\\.")
        .doesNotContainPattern("least\\.\\s+Default");
  }

  @ParameterizedTest
  @CsvSource({
    "key, 2, expected one of the commands",
    "key show, 2, FILE",
    "kee, 2, kee",
    "key show @absent.key, 2, absent.key: no such file",
    "key show @invalid, 1, private key must start with",
    "key generate @invalid, 1, already exists",
    "verify @invalid --genesis @invalid, 1, invalid JSON at line 1",
    "node start --config @invalid, 2, invalid TOML",
    "node init --dir @node --genesis @invalid --member @invalid --transport-key @invalid, 2, --replica-key",
    "transfer pending, 2, was removed: no host stores transfers",
    "transfer prove-unused 7, 2, transfer cancel --idempotency-key",
    "transfer cancel --all, 2, by their payment file",
    "transfer submit @invalid --journal=standby, 2, zinnia journal import",
    "transfer submit @invalid --first-sequence 5, 2, no sequence number",
    "transfer cancel 3 4 --genesis @invalid --gateway 0:1 --key @invalid, 2, --idempotency-key",
    "transfer get invoice-17 --genesis @invalid --gateway 0:1 --key @invalid, 1, use --idempotency-key",
    "transfer cancel --idempotency-key a --created-at 2999-01-01T00:00Z --genesis @invalid --gateway 0:1 --key @invalid, 1, over a minute after",
    "transfer submit --from 0:0 --to 0:1 --amount 5 --reference 00000000000000000000000000000000 --genesis @invalid --gateway 0:1 --key @invalid, 1, nil UUID",
    "journal import --gateway 0:1 --key @invalid --genesis @invalid, 2, DIRECTORY or --database",
    "journal import @a --gateway 0:0 --key @invalid --genesis @invalid, 2, admin identity",
    "status --all, 2, requires --genesis",
    "status --operator nonsense, 1, host:port",
    "account get 7 --genesis @invalid --gateway 0:1 --key @invalid, 1, bank:index",
    "transfer submit --from 0:0 --to 0:1 --amount -5 --genesis @invalid --gateway 0:1 --key @invalid, 1, not positive"
  })
  void reportsAnErrorWithItsCauseAndExitCode(
      String arguments, int expectedExitCode, String expectedMessage) throws IOException {
    Files.writeString(directory.resolve("invalid"), "not valid");

    var run = CommandRun.execute(directory, arguments + " --json");

    assertThat(run.exitCode()).isEqualTo(expectedExitCode);
    assertThat(run.errorOutput()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(run.parseOutput().get("error").asString()).contains(expectedMessage);
    assertThat(directory.resolve("invalid")).hasContent("not valid");
  }

  @Test
  void escapesControlCharactersInText() {
    var run = CommandRun.execute(directory, "key generate @a\033[2Jb");

    assertThat(run.output()).contains("a\\u001b[2Jb").doesNotContain("\033");
  }
}
