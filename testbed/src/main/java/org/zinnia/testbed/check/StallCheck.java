package org.zinnia.testbed.check;

import java.util.List;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Scenario;

/** Checks that a replica which commits nothing does not go on reporting {@code ACTIVE}. */
final class StallCheck {
  /** A replica reports {@code NO_QUORUM} after 10 s without a commit. */
  private static final long MAXIMUM_STALL_MICROS = 15_000_000;

  /** A longer gap between samples is a pause of the process, in which it reported nothing. */
  private static final long MAXIMUM_GAP_MICROS = 1_000_000;

  private StallCheck() {}

  static void checkTimeline(
      CheckInput input, int replica, StatusTimeline timeline, Verdicts verdicts) {
    Scenario scenario = input.scenario();
    long limitMicros =
        scenario == null ? MAXIMUM_STALL_MICROS : scenario.scaleTimeout(MAXIMUM_STALL_MICROS);
    List<StatusSample> samples = timeline.getSamples();
    long stallMicros = 0;
    for (int index = 1; index < samples.size(); index++) {
      StatusSample previous = samples.get(index - 1);
      StatusSample sample = samples.get(index);
      boolean isStalled =
          sample.processId() == previous.processId()
              && sample.epoch() == previous.epoch()
              && sample.height() == previous.height();
      long gapMicros = Math.min(MAXIMUM_GAP_MICROS, sample.timeMicros() - previous.timeMicros());
      stallMicros = isStalled ? stallMicros + gapMicros : 0;
      if (stallMicros > limitMicros) {
        verdicts.checkCase(
            Promise.STALL_IS_VISIBLE,
            sample.state() != ReplicaState.ACTIVE,
            () ->
                "replica %d is ACTIVE after more than %d s at height %d"
                    .formatted(replica, limitMicros / 1_000_000, sample.height()));
      }
    }
  }
}
