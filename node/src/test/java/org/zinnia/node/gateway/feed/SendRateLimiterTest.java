package org.zinnia.node.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendRateLimiterTest {
  private final SendRateLimiter limiter = new SendRateLimiter(1_000, 500);

  @Test
  void delaysEachStreamByTheBytesOfAll() {
    assertThat(limiter.recordSend(100_000, -50)).isEqualTo(100);
    assertThat(limiter.recordSend(30_000, -40)).isEqualTo(120);
  }

  @Test
  void accumulatesBatchesThatTakeLessThanAMillisecond() {
    assertThat(limiter.recordSend(600, 0)).isZero();
    assertThat(limiter.recordSend(600, 0)).isOne();
  }

  @Test
  void keepsNeitherIdleTimeNorBytesBeyondTheMaximumDelay() {
    assertThat(limiter.recordSend(9_000_000, 0)).isEqualTo(500);
    assertThat(limiter.recordSend(10_000, 500)).isEqualTo(10);
    assertThat(limiter.recordSend(10_000, 60_000)).isEqualTo(10);
  }
}
