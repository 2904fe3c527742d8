package org.zinnia.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

class SeededRunTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsEveryPromiseThroughACrashAndAFork() {
    var output = new StringWriter();
    int exitCode =
        CommandRunner.createCommandLine(new CheckPromisesCommand())
            .setOut(new PrintWriter(output))
            .execute(
                "--json",
                "--seed=1",
                "--replicas=4",
                "--faults=kill,fork",
                "--busy-rate=0",
                "--output-dir=" + directory);
    assertThat(exitCode).as("%s in %s", output, directory).isZero();
    JsonNode checks =
        Documents.parseJson(output.toString().getBytes(StandardCharsets.UTF_8)).path("checks");
    for (String name :
        List.of(
            "history_is_identical",
            "final_is_in_history",
            "balance_is_correct",
            "controls_are_enforced")) {
      assertThat(checks.path(name).path("case_count").asInt()).as(name).isPositive();
    }
  }
}
