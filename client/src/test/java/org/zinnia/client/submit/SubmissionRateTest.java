package org.zinnia.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubmissionRateTest {
  private static final int STEP_MILLIS = 50;

  private final SubmissionRate rate = new SubmissionRate();
  private long nowMillis;

  @Test
  void staysQuietBelowAThousandEntriesInASecond() {
    submitEntries(20_000, STEP_MILLIS, false);
    submitEntries(0, 5_000, false);
    submitEntries(900, 60_000, false);

    assertThat(rate.isBusy()).isFalse();
  }

  @Test
  void followsARiseWithinHalfASecondAndAFallAfterTheBacklog() {
    submitEntries(9_000, 500, false);
    assertThat(rate.countStreams()).isBetween(9, 12);

    submitEntries(0, 60_000, true);
    assertThat(rate.isBusy()).isTrue();
    submitEntries(0, STEP_MILLIS, false);
    assertThat(rate.isBusy()).isFalse();
  }

  private void submitEntries(int entriesPerSecond, long durationMillis, boolean hasBacklog) {
    for (long step = 0; step < durationMillis / STEP_MILLIS; step++) {
      for (int count = 0; count < entriesPerSecond * STEP_MILLIS / 1_000; count++) {
        rate.recordSubmission();
      }
      nowMillis += STEP_MILLIS;
      rate.updateRate(hasBacklog, nowMillis);
    }
  }
}
