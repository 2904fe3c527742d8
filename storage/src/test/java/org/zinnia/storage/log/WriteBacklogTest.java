package org.zinnia.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteBacklogTest {
  private final WriteBacklog backlog = new WriteBacklog();

  @Test
  void isOverTheLimitOnASlowDiskUntilASyncStarts() {
    backlog.recordWrite(1_000_000, Duration.ofMillis(65).toNanos());
    backlog.recordAppend(1_000_000);
    assertThat(backlog.isOverLimit()).isTrue();

    backlog.recordSyncStart();
    assertThat(backlog.isOverLimit()).isFalse();
  }

  @Test
  void permitsManyBlocksOnAFastDisk() {
    backlog.recordWrite(1_000_000, Duration.ofMillis(2).toNanos());
    backlog.recordAppend(16_000_000);

    assertThat(backlog.isOverLimit()).isFalse();
  }

  @Test
  void permitsTheMinimumAfterWritesThatMeasureOnlyTheLatency() {
    backlog.recordWrite(200, Duration.ofMillis(2).toNanos());
    backlog.recordAppend((int) WriteBacklog.MINIMUM_BYTES);

    assertThat(backlog.isOverLimit()).isFalse();
  }
}
