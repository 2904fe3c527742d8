package org.zinnia.cli.option;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import picocli.CommandLine;

class WaitOptionsTest {
  private static final int TOTAL_COUNT = 600_000;

  @ParameterizedTest
  @CsvSource({"true, 600, 600000", "false, 0, 524288"})
  void createsFurtherSubmissionsOnlyWhileEarlierOnesEnd(
      boolean isDone, int timeoutSeconds, int expectedCount) throws InterruptedException {
    var options = CommandLine.populateCommand(new WaitOptions(), "--timeout=" + timeoutSeconds);
    Submission submission =
        Reflection.newProxy(
            Submission.class,
            (_, method, _) ->
                method.getName().equals("getCurrentResult") ? SubmissionResult.UNKNOWN : isDone);
    var createdCount = new AtomicInteger();
    var source =
        Stream.generate(
                () -> {
                  createdCount.incrementAndGet();
                  return submission;
                })
            .limit(TOTAL_COUNT);

    options.awaitSubmissions(source.iterator(), TOTAL_COUNT, _ -> {}, () -> false);

    assertThat(createdCount.get()).isBetween(expectedCount, expectedCount + 1);
  }
}
