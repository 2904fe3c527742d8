package org.zinnia.node.runner;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.io.DeadlineTimer;
import org.zinnia.io.MonotonicClock;
import org.zinnia.protocol.entry.Batch;

/**
 * Collects arriving batches, to check their signatures in fewer and larger calls. Each call evicts
 * the socket code's data from the processor's caches, so this helps if one thread does both.
 * Execution checks a batch itself if a block orders it earlier. Confined to its loop.
 */
final class DeferredSignatureChecks {
  static final int MAXIMUM_ENTRY_COUNT = 1_024;
  private static final long MAXIMUM_DELAY_MILLIS = 15;

  private final Consumer<List<Batch>> checker;
  private final DeadlineTimer timer;
  private List<Batch> batches = new ArrayList<>();
  private int entryCount;

  DeferredSignatureChecks(EventLoop loop, Consumer<List<Batch>> checker) {
    this.checker = checker;
    timer = new DeadlineTimer(loop, this::checkBatches);
  }

  void addBatches(List<Batch> arrived) {
    batches.addAll(arrived);
    entryCount += arrived.stream().mapToInt(Batch::getEntryCount).sum();
    if (entryCount >= MAXIMUM_ENTRY_COUNT) {
      checkBatches();
    } else {
      timer.requestRun(MonotonicClock.getMillis() + MAXIMUM_DELAY_MILLIS);
    }
  }

  private void checkBatches() {
    List<Batch> collected = batches;
    batches = new ArrayList<>();
    entryCount = 0;
    checker.accept(collected);
  }
}
