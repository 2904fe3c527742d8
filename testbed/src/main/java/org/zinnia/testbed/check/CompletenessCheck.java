package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.testbed.record.TrafficRecord;

/** Finds the processes that left no records. The other checks see only what was recorded. */
final class CompletenessCheck {
  private CompletenessCheck() {}

  /** A directory can hold several loads, so each shard must have run as often as its siblings. */
  static void checkShards(List<TrafficRecord.Started> starts, Verdicts verdicts) {
    Map<Integer, int[]> runCountsByShardCount = new TreeMap<>();
    for (TrafficRecord.Started started : starts) {
      runCountsByShardCount
          .computeIfAbsent(started.shardCount(), int[]::new)[started.shardIndex()]++;
    }
    for (int[] runCounts : runCountsByShardCount.values()) {
      int expectedCount = Arrays.stream(runCounts).max().orElseThrow();
      for (int index = 0; index < runCounts.length; index++) {
        int shardIndex = index;
        verdicts.checkCase(
            Promise.RECORDS_ARE_COMPLETE,
            runCounts[index] == expectedCount,
            () ->
                "load shard %d of %d has %d record files; expected %d"
                    .formatted(shardIndex, runCounts.length, runCounts[shardIndex], expectedCount));
      }
    }
  }

  static void checkReplicas(List<StatusTimeline> timelines, Verdicts verdicts) {
    for (int index = 0; index < timelines.size(); index++) {
      int replica = index;
      verdicts.checkCase(
          Promise.RECORDS_ARE_COMPLETE,
          !timelines.get(replica).getSamples().isEmpty(),
          () ->
              "replica "
                  + replica
                  + " has no status sample: it never started, or its records were not copied");
    }
  }
}
