package org.zinnia.node.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogPhaseTest {
  private final BacklogPhase phase = new BacklogPhase();

  @Test
  void defersReadsUntilTheQueueHasBeenEmptyForASecond() {
    resumeAfter(4_000, 1);

    phase.recordLoad(true, 0, 6_000);
    assertThat(phase.isActive()).isTrue();
    phase.recordLoad(false, 0, 6_999);
    assertThat(phase.isActive()).isTrue();
    assertThat(phase.isDeferringReads()).isTrue();
    phase.recordLoad(false, 0, 7_000);
    assertThat(phase.isActive()).isFalse();
    assertThat(phase.isDeferringReads()).isFalse();
  }

  @Test
  void defersReadsWhileTheBacklogOfOtherReplicasDelaysItsReceipts() {
    resumeAfter(4_000, 1);

    phase.recordLoad(false, 1_300, 6_000);
    assertThat(phase.isActive()).isTrue();
    phase.recordLoad(false, 500, 7_000);
    assertThat(phase.isActive()).isFalse();
  }

  @Test
  void defersReadsWhileAGatewayHoldsItsBacklogBack() {
    resumeAfter(4_000, 1);

    phase.recordCallerBacklog(6_000);
    phase.recordLoad(false, 0, 6_999);
    assertThat(phase.isDeferringReads()).isTrue();
    phase.recordCallerBacklog(16_000);
    phase.recordLoad(false, 0, 16_000);
    assertThat(phase.isDeferringReads()).isFalse();
  }

  @Test
  void endsAfterThreeTimesTheOutageAlthoughAGatewayKeepsTheQueueFull() {
    resumeAfter(4_000, 1);

    phase.recordLoad(true, 0, 15_999);
    assertThat(phase.isActive()).isTrue();
    phase.recordLoad(true, 0, 16_000);
    assertThat(phase.isActive()).isFalse();
  }

  @Test
  void boundsThePhaseAfterALongOutage() {
    resumeAfter(3_600_000, 1);

    assertThat(phase.isPausingLookups(3_629_999)).isTrue();
    assertThat(phase.isPausingLookups(3_630_000)).isFalse();
    phase.recordLoad(true, 0, 3_600_000 + BacklogPhase.MAXIMUM_DRAIN_MILLIS);
    assertThat(phase.isActive()).isFalse();
  }

  @Test
  void defersNothingAfterAnOutageWithinOneEpoch() {
    resumeAfter(4_000, 0);

    assertThat(phase.isActive()).isTrue();
    assertThat(phase.isDeferringReads()).isFalse();
  }

  @Test
  void hasNoBacklogAfterAStart() {
    phase.recordUnwritable(false, 0);
    phase.recordWritable(3, 4_000);

    assertThat(phase.isActive()).isFalse();
    assertThat(phase.takeBatchLimit()).isEqualTo(Integer.MAX_VALUE);
  }

  private void resumeAfter(long outageMillis, int epoch) {
    phase.recordWritable(0, 0);
    phase.recordUnwritable(false, 0);
    phase.recordWritable(epoch, outageMillis);
  }
}
