package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.simulator.world.Trace;

class SeededRunTest {
  @ParameterizedTest(name = "{0} replicas, {1} malicious")
  @CsvSource({
    "4, 0, 80",
    "4, 1, 80",
    "4, 2, 60",
    "7, 0, 40",
    "7, 1, 40",
    "7, 2, 40",
    "7, 3, 40",
    "7, 4, 40",
    "31, 0, 2",
    "31, 10, 2",
    "31, 11, 2",
    "31, 14, 2",
    "31, 17, 2",
    "31, 20, 2"
  })
  void keepsEveryPromise(int replicaCount, int maliciousCount, int runCount) {
    int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
    long forkCount =
        LongStream.rangeClosed(1, runCount)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    threadCount, seed -> executePassingRun(seed, replicaCount, maliciousCount)))
            .filter(RunResult::hasForked)
            .count();
    if (maliciousCount > Thresholds.getFaultBound(replicaCount)) {
      assertThat(2 * forkCount)
          .as("twice the number of runs that forked")
          .isGreaterThanOrEqualTo(runCount);
    }
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "83773, a winner block is corrupt before the replay",
    "85227, no peer holds the state of the highest checkpoint",
    "1069, two final claims of other journals moved the anchor back"
  })
  void keepsEveryPromiseInARunThatOnceFailed(long seed, String description) {
    var result =
        RunResult.executeRun(
            RandomScenario.createOptions(seed, null, null), Trace.Level.OFF, _ -> {});

    assertThat(result.report()).as(description).isEmpty();
  }

  @Test
  void repeatsARunExactly() {
    for (long seed = 1; seed <= 8; seed++) {
      var options = RandomScenario.createOptions(seed, 7, null);
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      long eventCount =
          RunResult.executeRun(options, Trace.Level.MESSAGES, first::add).eventCount();
      RunResult.executeRun(
          RandomScenario.createOptions(seed, 7, options.malicious().size()),
          Trace.Level.MESSAGES,
          second::add);

      assertThat(second).isEqualTo(first);
      assertThat(RunResult.executeRun(options, Trace.Level.OFF, _ -> {}).eventCount())
          .isEqualTo(eventCount);
    }
  }

  private static RunResult executePassingRun(long seed, int replicaCount, int maliciousCount) {
    var result =
        RunResult.executeRun(
            RandomScenario.createOptions(seed, replicaCount, maliciousCount),
            Trace.Level.OFF,
            _ -> {});
    assertThat(result.report()).as(result.formatCommand()).isEmpty();
    return result;
  }
}
