package org.zinnia.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.MisbehaviorMode;

class ScenarioParserTest {
  private static final String VALID =
      """
      {"replicas": 4, "gateways": 8, "accounts": 100, "opening_balance": 5, "wan": "harsh",
       "load": {"rate": 10, "duration_s": 9, "warmup_s": 2},
       "events": [
         {"at_s": 3, "action": "kill", "replicas": "leader"},
         {"at_s": 1, "action": "fork", "mode": "cross-view", "malicious": [1, 3], "sides": [[0], [2]]}]}
      """;

  @TempDir Path directory;

  @Test
  void parsesEveryBundledScenario() throws IOException {
    try (var files = Files.list(Path.of("../scenarios"))) {
      var scenarioFiles = files.filter(file -> file.toString().endsWith(".json")).toList();
      assertThat(scenarioFiles).isNotEmpty();
      for (var file : scenarioFiles) {
        assertThat(ScenarioParser.parseFile(file).load().rate()).isPositive();
      }
    }
  }

  @Test
  void readsHowManyMaliciousReplicasMayLeadInARow() throws IOException {
    String text =
        VALID.replace(
            "\"kill\", \"replicas\": \"leader\"",
            "\"misbehave\", \"mode\": \"censor\", \"leading\": 2, \"replicas\": [1, 3]");

    assertThat(parseText(text).events().getLast().event())
        .isEqualTo(new Event.Misbehave(MisbehaviorMode.CENSOR, BankSet.of(1, 3), 2));
    assertThatThrownBy(() -> parseText(text.replace("\"leading\": 2", "\"leading\": 3")))
        .hasMessageContaining("leading is 3; expected an integer from 1 to 2");
  }

  @Test
  void sortsEventsAndCountsTheirTimesFromTheEndOfTheWarmup() throws IOException {
    var scenario = parseText(VALID);
    assertThat(scenario.events().stream().map(scenario::getOffsetMicros))
        .containsExactly(3_000_000L, 5_000_000L);
    assertThat(scenario.events().getLast().event())
        .isEqualTo(new Event.ProcessFault(Event.ProcessAction.KILL, null, false));
    assertThat(scenario.getMaliciousReplicas()).isEqualTo(BankSet.of(1, 3));
    assertThat(scenario.getDeadlineOffsetMicros()).isEqualTo(131_000_000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "rate"           | "rates"        | load has the unknown key "rates"
          "rate": 10       | "rate": "10"   | load.rate is "10"; expected a number
          "rate": 10       | "rate": 0      | load.rate must be above 0
          "rate": 10       | "rate": 10, "bank_shares": [0.6, 0.5] | expected a sum of at most 1
          "rate": 10       | "rate": 10, "hot_gateway_count": 2 | hot_gateway_count without bank_shares
          "kill", "replicas": "leader" | "change-load", "hot_banks": [1] | one for each of load.bank_shares
          "kill"           | "limit-cpu", "percent": 0 | percent is 0; expected an integer from 1 to 100
          "replicas": 4    | "replicas": 3  | replicas is 3; expected an integer from 4 to 128
          "gateways": 8,   | ''             | lacks the key "gateways"
          "harsh"          | "fast"         | expected none, reference, heavy-loss, harsh or an existing file
          "kill"           | "crash"        | events[0].action is "crash"; expected one of kill, stop
          "leader"         | [4]            | events[0].replicas[0] is 4; expected an integer from 0 to 3
          "leader"         | [1, 1]         | lists a replica twice
          [[0], [2]]       | [[0], [0, 2]]  | on more than one side
          [[0], [2]]       | [[0, 1], [2]]  | has malicious replicas [1] in sides
          [1, 3]           | [1]            | must list each replica in malicious or in sides
          "kill", "replicas": "leader" | "readmit", "replicas": [] | names no replica
          "kill", "replicas": "leader" | "reveal" | without an earlier hidden-certificate fork
          """)
  void namesTheInvalidField(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> parseText(VALID.replace(original, replacement)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("scenario.json")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void takesTheDurationFromATraceAndNamesAnInvalidRow() throws IOException {
    var text = VALID.replace("\"rate\": 10, \"duration_s\": 9", "\"trace\": \"trace.csv\"");
    var rows = "time_us,gateway,debit_account,credit_account,amount\n0,1,1,2,5\n4999999,7,3,99,1\n";
    Files.writeString(directory.resolve("trace.csv"), rows);
    assertThat(parseText(text).load().getEndMicros()).isEqualTo(5_000_000);

    Files.writeString(
        directory.resolve("trace.csv"),
        "Amount, note, Gateway, debit_account, credit_account, time_us\n5, a, 1, 1, 2, 2999999\n");
    assertThat(parseText(text).load().getEndMicros()).isEqualTo(3_000_000);

    Files.writeString(directory.resolve("trace.csv"), rows + "5000000,8,0,1,1\n");
    assertThatThrownBy(() -> parseText(text)).hasMessageContaining("row 4 has gateway=8");
    Files.writeString(directory.resolve("trace.csv"), rows + "3,0,0,1,1\n");
    assertThatThrownBy(() -> parseText(text)).hasMessageContaining("row 4 has time_us=3");
  }

  private Scenario parseText(String text) throws IOException {
    return ScenarioParser.parseFile(Files.writeString(directory.resolve("scenario.json"), text));
  }
}
