package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.cli.base.CommandRunner;

/** Checks the manual's examples without a chain. scripts/test-manual runs many of them. */
class ManualTest {
  private static final Path ROOT_DIRECTORY = Path.of("..");
  private static final Pattern COMMAND =
      Pattern.compile("(?m)(?:^ *|^bin/|-u zinnia |--rm .OPTIONS )zinnia ([^#>&\\n]*)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cli",
        "consortium",
        "http-gateway",
        "installation",
        "operations",
        "payment-files",
        "payments",
        "runbook",
        "upgrade",
        "upgrade-to-0.4"
      })
  void parsesEveryCommand(String page) throws IOException {
    String script =
        String.join("\n", listCodeBlocks(page, "sh"))
            .replace("\\\n", " ")
            .replace("$CALLER", "--genesis genesis.json --gateway 0:1 --key gateway.key")
            .replace("$ADMIN", "--admin-key admin.key --genesis genesis.json");
    List<String> commands = COMMAND.matcher(script).results().map(match -> match.group(1)).toList();

    assertThat(commands).isNotEmpty();
    for (String command : commands) {
      String[] words =
          Pattern.compile("'[^']*'|\\S+")
              .matcher(command)
              .results()
              .map(MatchResult::group)
              .toArray(String[]::new);
      assertThatNoException()
          .as(command)
          .isThrownBy(
              () -> CommandRunner.createCommandLine(new ZinniaCommand(), words).parseArgs(words));
    }
  }

  /** Other tests run these programs. The indexes count the Java blocks of the page. */
  @ParameterizedTest
  @CsvSource({
    "gateway, 0, 1, examples/java/SubmitTransfer.java",
    "gateway, 1, 4, bank-example/src/main/java/org/zinnia/example/CoreBankingService.java",
    "event-feed, 1, 2, examples/java/ReadAccount.java"
  })
  void quotesTheExampleProgram(String page, int firstIndex, int endIndex, String program)
      throws IOException {
    String source = Files.readString(ROOT_DIRECTORY.resolve(program));

    assertThat(listCodeBlocks(page, "java").subList(firstIndex, endIndex))
        .allSatisfy(block -> assertThat(source).containsIgnoringWhitespaces(block));
  }

  private static List<String> listCodeBlocks(String page, String language) throws IOException {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(ROOT_DIRECTORY.resolve("docs/" + page + ".md")))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
