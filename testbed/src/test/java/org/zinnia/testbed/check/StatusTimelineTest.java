package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.consensus.api.ReplicaState.ACTIVE;
import static org.zinnia.consensus.api.ReplicaState.CONFLICT;
import static org.zinnia.consensus.api.ReplicaState.RECOVERING;
import static org.zinnia.consensus.api.ReplicaStatus.Phase.DECIDING;
import static org.zinnia.consensus.api.ReplicaStatus.Phase.RECONCILING;
import static org.zinnia.consensus.api.ReplicaStatus.Phase.REPLAYING;
import static org.zinnia.consensus.api.ReplicaStatus.Phase.REPORTING;
import static org.zinnia.testbed.record.StatusSamples.createSample;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.testbed.record.StatusSample;

/** Two forks. No sample shows the short state {@code CONFLICT} of the second. */
class StatusTimelineTest {
  private static final long SECOND_MICROS = 1_000_000;

  private final StatusTimeline timeline =
      new StatusTimeline(
          List.of(
              createSample(SECOND_MICROS, CONFLICT, REPORTING, 0, 10),
              createSample(2 * SECOND_MICROS, RECOVERING, DECIDING, 0, 10),
              createSample(3 * SECOND_MICROS, RECOVERING, REPLAYING, 1, 12),
              createSample(4 * SECOND_MICROS, ACTIVE, 1, 20),
              createSample(5 * SECOND_MICROS, RECOVERING, DECIDING, 1, 30)));

  @Test
  void countsAReplayTowardsNeitherConflict() {
    assertThat(timeline.streamConflictSamples(0))
        .extracting(StatusSample::timeMicros)
        .containsExactly(SECOND_MICROS, 2 * SECOND_MICROS);
    assertThat(timeline.streamConflictSamples(1))
        .extracting(StatusSample::timeMicros)
        .containsExactly(5 * SECOND_MICROS);
  }

  @Test
  void isReplayingOnlyBelowTheBlockAndAtTheStartOfItsEpoch() {
    assertThat(timeline.isReplayingBelow(2 * SECOND_MICROS, 1, 13)).isTrue();
    assertThat(timeline.isReplayingBelow(2 * SECOND_MICROS, 1, 12)).isFalse();
    assertThat(timeline.isReplayingBelow(SECOND_MICROS, 1, 13)).isFalse();
    assertThat(timeline.isReplayingBelow(SECOND_MICROS, 0, 13)).isFalse();
    assertThat(timeline.isReplayingBelow(4 * SECOND_MICROS, 1, 31)).isFalse();
  }

  @Test
  void countsARestartedProcessThatDecidesTowardsTheConflict() {
    var sample = createSample(SECOND_MICROS, RECOVERING, DECIDING, 1, 30);
    var restarted = new StatusTimeline(List.of(sample));

    assertThat(restarted.streamConflictSamples(1)).containsExactly(sample);
    assertThat(restarted.isReplayingBelow(0, 1, 31)).isFalse();
  }

  @Test
  void isNotReplayingWhileItReconciles() {
    var reconciling =
        new StatusTimeline(List.of(createSample(SECOND_MICROS, RECOVERING, RECONCILING, 1, 12)));

    assertThat(reconciling.streamConflictSamples(1)).isEmpty();
    assertThat(reconciling.isReplayingBelow(0, 1, 13)).isFalse();
  }
}
