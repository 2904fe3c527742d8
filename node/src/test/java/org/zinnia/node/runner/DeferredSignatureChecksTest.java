package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;

class DeferredSignatureChecksTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<List<Batch>> calls = new ArrayList<>();
  private final DeferredSignatureChecks checks =
      new DeferredSignatureChecks(channel.eventLoop(), calls::add);

  @Test
  void checksSmallBatchesTogetherAfterTheDelay() {
    Batch first = createBatch(1);
    Batch second = createBatch(2);
    checks.addBatches(List.of(first));
    checks.addBatches(List.of(second));
    assertThat(calls).isEmpty();

    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();

    assertThat(calls).containsExactly(List.of(first, second));
  }

  @Test
  void checksAtOnceAtTheEntryLimit() {
    Batch first = createBatch(DeferredSignatureChecks.MAXIMUM_ENTRY_COUNT - 1);
    Batch second = createBatch(1);
    checks.addBatches(List.of(first));
    checks.addBatches(List.of(second));
    checks.addBatches(List.of(createBatch(1)));

    assertThat(calls).containsExactly(List.of(first, second));
  }

  private static Batch createBatch(int entryCount) {
    return new Batch(0, 0, new byte[entryCount * Entry.LENGTH]);
  }
}
