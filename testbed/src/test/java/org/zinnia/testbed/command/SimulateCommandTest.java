package org.zinnia.testbed.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

class SimulateCommandTest {
  @Test
  void printsTheSummaryAsJson() {
    var output = new StringWriter();
    int exitCode =
        new CommandLine(new SimulateCommand())
            .setOut(new PrintWriter(output))
            .execute(
                "--seed",
                "5",
                "--runs",
                "6",
                "--replicas",
                "4",
                "--malicious",
                "2",
                "--threads",
                "2",
                "--json");

    var json = JsonMapper.shared().readTree(output.toString());
    assertThat(exitCode).isZero();
    assertThat(json.at("/groups/0/runs").asInt()).isEqualTo(6);
    assertThat(json.at("/groups/0/forked").asInt()).isPositive();
    assertThat(json.get("failures")).isEmpty();
  }
}
