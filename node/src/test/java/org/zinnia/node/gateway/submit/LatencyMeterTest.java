package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyMeterTest {
  @Test
  void reportsTheLongestRecentSampleAndNothingDuringAStall() {
    var meter = new LatencyMeter();
    meter.recordSample(900, 3_000);
    meter.recordSample(400, 3_160);

    assertThat(meter.getLatencyMillis(3_140)).isEqualTo(900);
    assertThat(meter.getLatencyMillis(3_300)).isEqualTo(400);
    assertThat(meter.getLatencyMillis(3_450)).isZero();
  }
}
