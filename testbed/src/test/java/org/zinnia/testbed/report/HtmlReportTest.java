package org.zinnia.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.testbed.check.Promise;
import org.zinnia.testbed.check.Verdicts;
import tools.jackson.databind.node.JsonNodeFactory;

class HtmlReportTest {
  @Test
  void saysThatWritesWereDownAtTheEnd() {
    var figures =
        JsonNodeFactory.instance
            .objectNode()
            .put("longest_stall_s", 130)
            .put("recovery_s", 2.3)
            .put("end_stall_s", 130);

    assertThat(TextReport.describeOutage(figures))
        .contains("still down at the end", "first fork")
        .doesNotContain("at most");
  }

  @Test
  void beginsWithTheLongestWaitWhenOnlyOneSideRefusedWrites() {
    var figures = JsonNodeFactory.instance.objectNode().put("longest_stall_s", 2.3);
    figures.putObject("latency_ms").put("max", 38_000).put("worst_bank", 2);

    assertThat(TextReport.describeOutage(figures))
        .startsWith("The slowest transfer waited 38.0 s")
        .contains("at all replicas together for at most 2.3 s");
    assertThat(TextReport.describeOutage(figures.put("pending_count", 5)))
        .startsWith("Transfers that were never saved: 5.");
  }

  @Test
  void namesTheFirstViolationOfEachBrokenPromise() {
    var verdicts = new Verdicts();
    assertThat(HtmlReport.renderFailures(verdicts)).isEmpty();
    verdicts.addViolation(Promise.values()[0], "<first>");
    verdicts.addViolation(Promise.values()[0], "second");
    verdicts.addViolation(Promise.values()[1], "other");

    assertThat(HtmlReport.renderFailures(verdicts))
        .containsSubsequence(Promise.values()[0].getName(), "&lt;first&gt;", "other")
        .doesNotContain("second");
  }

  @Test
  void givesNoLatencyWithoutAFinalTransfer() {
    List<String> lines = new ArrayList<>();
    TextReport.addFigures(lines, JsonNodeFactory.instance.objectNode());

    assertThat(lines).noneMatch(line -> line.contains("p50 0 ms"));
  }

  @Test
  void statesHowManyViolationsItOmits() {
    var verdicts = new Verdicts();
    IntStream.range(0, 310)
        .forEach(index -> verdicts.addViolation(Promise.values()[0], "case " + index));
    verdicts.addViolation(Promise.values()[1], "single");

    assertThat(HtmlReport.renderChecks(verdicts))
        .containsOnlyOnce("These are the first")
        .contains("10 of 310 violations");
  }
}
