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

  /**
   * The journal describes each failure. A run also depends on the code, so a seed need not take the
   * path on which it failed.
   */
  @ParameterizedTest(name = "seed {0}")
  @CsvSource({
    "1069,,",
    "26174,,",
    "35139,,",
    "40658,,",
    "42236,,",
    "9102731,,",
    "9120241,,",
    "9148633,,",
    "9159128,,",
    "46086,,",
    "57476,,",
    "66462,,",
    "81161,,",
    "83773,,",
    "85227,,",
    "89459,,",
    "100154,,",
    "296189,,",
    "1040974,,",
    "100769,,",
    "101688,,",
    "334, 4, 2",
    "528, 4, 2",
    "3641, 4, 2",
    "4717, 4, 2",
    "11150, 4, 2",
    "310315, 4, 2",
    "316950, 4, 2",
    "512596, 4, 2",
    "3480816, 4, 1",
    "1080070, 7, 2",
    "3591499, 7, 2",
    "5161, 7, 3",
    "2297, 7, 4",
    "3340, 7, 4",
    "413940, 31, 20",
    "9144367, 7, 3"
  })
  void keepsEveryPromiseInARunThatOnceFailed(
      long seed, Integer replicaCount, Integer maliciousCount) {
    executePassingRun(seed, replicaCount, maliciousCount);
  }

  @Test
  void completesAFeedWhoseOwnReplicaKeepsLosingItsQuorum() {
    executePassingRun(407_784, 4, 2);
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

  private static RunResult executePassingRun(
      long seed, Integer replicaCount, Integer maliciousCount) {
    var result =
        RunResult.executeRun(
            RandomScenario.createOptions(seed, replicaCount, maliciousCount),
            Trace.Level.OFF,
            _ -> {});
    assertThat(result.report()).as(result.formatCommand()).isEmpty();
    return result;
  }
}
