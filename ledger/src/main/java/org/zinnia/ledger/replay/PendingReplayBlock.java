package org.zinnia.ledger.replay;

import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.MissingBlockException;

/** A replay block that another thread may collect before the ledger needs it. */
final class PendingReplayBlock {
  private final long offset;
  private final Supplier<ReplayBlock> collector;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private @Nullable ReplayBlock block;

  PendingReplayBlock(long offset, Supplier<ReplayBlock> collector) {
    this.offset = offset;
    this.collector = collector;
  }

  /** Returns the block's first address in the first pass. */
  long getOffset() {
    return offset;
  }

  /** Any thread, any number of times. */
  void collectAhead() {
    try {
      if (isStarted.compareAndSet(false, true)) {
        getBlock();
      }
    } catch (MissingBlockException | UncheckedIOException _) {
      // The ledger's thread reads the block again, and handles the failure.
    }
  }

  /** Waits for a thread that is collecting the block, and otherwise collects it. */
  synchronized ReplayBlock getBlock() {
    if (block == null) {
      block = collector.get();
    }
    return block;
  }
}
