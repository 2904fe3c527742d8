package org.zinnia.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

/** Runs the testbed's command in this process. */
public final class TestbedRuns {
  private static final String SHAPE =
      "\"gateways\": 8, \"accounts\": 100, \"opening_balance\": 9000";

  private TestbedRuns() {}

  static String writeScenario(Path directory, String events) throws IOException {
    return writeScenario(directory, 4, events);
  }

  static String writeScenario(Path directory, int replicaCount, String events) throws IOException {
    var text =
        "{\"replicas\": "
            + replicaCount
            + ", "
            + SHAPE
            + ", \"load\": {\"rate\": 50, \"duration_s\": 8}, \"events\": ["
            + events
            + "]}";
    return Files.writeString(directory.resolve("scenario.json"), text).toString();
  }

  static JsonNode runCommand(int expectedExitCode, String... arguments) {
    return runCommand(new TestbedCommand(), expectedExitCode, arguments);
  }

  public static JsonNode runCommand(BaseCommand root, int expectedExitCode, String... arguments) {
    return executeCommand(root, List.of(arguments)).requireExitCode(expectedExitCode);
  }

  public record CommandResult(int exitCode, String output, String errors) {
    /** Returns the JSON output. */
    public JsonNode requireExitCode(int expected) {
      // A report is long, and CI's summary has only the start of the message.
      var violations = output.lines().filter(line -> line.contains("\"message\":")).toList();
      assertThat(exitCode).as("%s%n%s%s", violations, output, errors).isEqualTo(expected);
      return Documents.parseJson(output.getBytes(StandardCharsets.UTF_8));
    }
  }

  public static CommandResult executeCommand(BaseCommand root, List<String> arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        CommandRunner.createCommandLine(root)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(Stream.concat(arguments.stream(), Stream.of("--json")).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }
}
