package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** An operator copies the commands that the console shows, so each must have all its arguments. */
class ConsoleCommandsTest {
  private static final Pattern COMMAND = Pattern.compile("[\"`]zinnia ([^\"`]+)[\"`]");

  /** The console's banner shows the status texts of the consensus module. */
  @ParameterizedTest
  @ValueSource(strings = {"../node/src/main/resources/console", "../consensus/src/main/java"})
  void showsOnlyCommandsThatParse(String sourceDirectory) throws IOException {
    List<String> commands = listCommands(Path.of(sourceDirectory));

    assertThat(commands).hasSizeGreaterThanOrEqualTo(4);
    for (String command : commands) {
      String[] arguments = command.replace("${id}", "0").split(" ", -1);
      assertThatCode(() -> new CommandLine(new ZinniaCommand()).parseArgs(arguments))
          .as(command)
          .doesNotThrowAnyException();
      // The parser accepts these commands without a source, and they then fail.
      if (Stream.of("status --all", "trust export", "incident export")
          .anyMatch(command::startsWith)) {
        assertThat(command).endsWith("--config node.toml");
      }
    }
  }

  private static List<String> listCommands(Path sourceDirectory) throws IOException {
    List<String> commands = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(sourceDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        COMMAND
            .matcher(Files.readString(file))
            .results()
            .forEach(match -> commands.add(match.group(1)));
      }
    }
    return commands;
  }
}
