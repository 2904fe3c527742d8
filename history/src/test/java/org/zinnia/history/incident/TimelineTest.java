package org.zinnia.history.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final Timeline EMPTY = new Timeline(List.of());

  @Test
  void keepsTheFirstFreezeAndTheLastRollback() {
    Timeline timeline = EMPTY;
    for (long time = 1; time <= 3; time++) {
      for (var kind :
          List.of(Timeline.Kind.PROOF_OBTAINED, Timeline.Kind.FROZEN, Timeline.Kind.ROLLED_BACK)) {
        timeline = timeline.addEvent(new Timeline.Event(time, kind, kind.name()));
      }
    }

    assertThat(timeline.events()).map(Timeline.Event::timeMillis).containsExactly(1L, 1L, 3L);
  }

  @Test
  void recordsTheEndAfterARestartLoop() {
    Timeline timeline = EMPTY;
    for (long time = 0; time < 1000; time++) {
      timeline = timeline.addEvent(new Timeline.Event(time, Timeline.Kind.RESTARTED, ""));
    }
    var end = new Timeline.Event(1000, Timeline.Kind.WRITES_RESUMED, "");

    assertThat(timeline.addEvent(end).events())
        .hasSize(Timeline.MAXIMUM_EVENT_COUNT + 1)
        .endsWith(end);
  }
}
