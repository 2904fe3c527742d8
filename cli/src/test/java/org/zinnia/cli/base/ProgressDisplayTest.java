package org.zinnia.cli.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.base.ProgressDisplay.formatLine;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.zinnia.storage.Progress;

class ProgressDisplayTest {
  private static final Duration ELAPSED = Duration.ofSeconds(4);

  @Test
  void statesTheRateAndTheRemainingTime() {
    assertThat(formatLine(new Progress("Verifying entries", 9_000, 7_459_000), 8_000, ELAPSED))
        .isEqualTo("Verifying entries: 9,000 of 7,459,000, 2,000 a second, 1:02:05 left");
  }

  @Test
  void omitsWhatIsNotKnown() {
    assertThat(formatLine(new Progress("Copying segments", 10, 0), 10, ELAPSED))
        .isEqualTo("Copying segments: 10, 2.5 a second");
    assertThat(formatLine(new Progress("Copying segments", 0, 9), 0, ELAPSED))
        .isEqualTo("Copying segments");
  }
}
