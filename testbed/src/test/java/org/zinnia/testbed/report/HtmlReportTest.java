package org.zinnia.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.testbed.check.Promise;
import org.zinnia.testbed.check.Verdicts;

class HtmlReportTest {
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
