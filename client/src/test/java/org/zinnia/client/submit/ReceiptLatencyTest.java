package org.zinnia.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReceiptLatencyTest {
  private final ReceiptLatency latency = new ReceiptLatency();

  @Test
  void raisesThePeakButDoesNotPaceAfterOneSlowReceipt() {
    recordSamples(400, 50);
    recordSamples(1_200, 1);

    assertThat(latency.getPeakMillis()).isEqualTo(1_200);
    assertThat(latency.getRequestIntervalMillis()).isZero();
  }

  @Test
  void pacesRequestsOnlyWhileReceiptsAreSlow() {
    recordSamples(600, 50);
    assertThat(latency.getRequestIntervalMillis()).isBetween(45L, 50L);
    recordSamples(5_000, 50);
    assertThat(latency.getRequestIntervalMillis()).isEqualTo(120);

    recordSamples(400, 50);
    assertThat(latency.getRequestIntervalMillis()).isZero();
    assertThat(latency.getPeakMillis()).isLessThan(433);
  }

  @Test
  void decaysTheMeanToTheUsualLatencyAndNoFurther() {
    recordSamples(3_000, 1);

    for (int index = 0; index < 100; index++) {
      latency.decayMean(400);
    }

    assertThat(latency.getMeanMillis()).isBetween(400L, 410L);
  }

  private void recordSamples(long sampleMillis, int count) {
    for (int index = 0; index < count; index++) {
      latency.recordSample(sampleMillis);
    }
  }
}
