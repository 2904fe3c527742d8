package org.zinnia.node.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.node.gateway.common.BacklogPhase;

/** Writes resume in a new epoch at 10 s, on a machine with a tenth of its processors idle. */
class FeedThrottleTest {
  private static final long RESUME_MILLIS = 10_000;
  private static final long PROMPT_LATENCY_MILLIS = 400;
  private static final long LATE_LATENCY_MILLIS = 1_500;

  private final BacklogPhase backlog = new BacklogPhase();
  private double idleShare = 0.1;
  private final FeedThrottle throttle = new FeedThrottle(backlog, _ -> idleShare);
  private long nowMillis = RESUME_MILLIS;

  @BeforeEach
  void resumeWrites() {
    backlog.recordWritable(0, 0);
    backlog.recordUnwritable(false, 0);
    backlog.recordWritable(1, RESUME_MILLIS);
  }

  @Test
  void doesNotPauseOnABusyMachineWhoseReceiptsArePrompt() {
    recordLatency(PROMPT_LATENCY_MILLIS, 5_000);

    assertThat(throttle.isDeferred(nowMillis)).isFalse();
    assertThat(throttle.computePauseMillis(true, 20, nowMillis)).isZero();
    assertThat(throttle.hasLowPriority(true)).isTrue();
    assertThat(throttle.hasLowPriority(false)).isFalse();
  }

  @Test
  void pausesACatchUpWhileReceiptsAreLateAndFewProcessorsAreIdle() {
    recordLatency(PROMPT_LATENCY_MILLIS, 5_000);
    recordLatency(LATE_LATENCY_MILLIS, 6_000);

    assertThat(throttle.computePauseMillis(true, 20, nowMillis)).isEqualTo(40);
    assertThat(throttle.computePauseMillis(true, 900, nowMillis)).isEqualTo(500);
    assertThat(throttle.computePauseMillis(false, 20, nowMillis)).isZero();
    idleShare = 0.3;
    assertThat(throttle.computePauseMillis(true, 20, nowMillis)).isZero();
  }

  @Test
  void endsEveryLimitAfterAMinuteAlthoughReceiptsStayLate() {
    recordLatency(LATE_LATENCY_MILLIS, 29_999);
    assertThat(throttle.isDeferred(nowMillis)).isTrue();
    recordLatency(LATE_LATENCY_MILLIS, 59_999);
    assertThat(throttle.computePauseMillis(true, 20, nowMillis)).isPositive();

    recordLatency(LATE_LATENCY_MILLIS, 60_000);

    assertThat(throttle.isDeferred(nowMillis)).isFalse();
    assertThat(throttle.computePauseMillis(true, 20, nowMillis)).isZero();
    assertThat(throttle.hasLowPriority(true)).isFalse();
  }

  private void recordLatency(long latencyMillis, long millisAfterResume) {
    nowMillis = RESUME_MILLIS + millisAfterResume;
    backlog.recordLoad(false, latencyMillis, nowMillis);
  }
}
