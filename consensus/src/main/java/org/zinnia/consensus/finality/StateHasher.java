package org.zinnia.consensus.finality;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.chain.ExecutedBlock;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;

/**
 * Computes state roots in the background, one at a time. Every replica reaches a checkpoint at
 * once, so one slice for each tick avoids a burst.
 */
final class StateHasher {
  /** About 2 MB, or a quarter of a million accounts. */
  private static final int MINIMUM_PAGES_PER_TICK = 512;

  /**
   * A root must be done before the next checkpoint block, or the replicas would skip different ones
   * and certify none.
   */
  private static final int MAXIMUM_SLICE_COUNT = 40;

  private final Environment environment;
  private final Predicate<BlockId> isRequired;
  private final Consumer<ExecutedBlock> onHashed;
  private @Nullable ExecutedBlock nextBlock;
  private @Nullable Runnable nextSlice;
  private @Nullable BlockId currentId;
  private long tickCount;

  /**
   * @param isRequired whether a waiting block must not be skipped in favor of a later one
   * @param onHashed receives a block whose snapshot then returns its state root at once
   */
  StateHasher(
      Environment environment, Predicate<BlockId> isRequired, Consumer<ExecutedBlock> onHashed) {
    this.environment = environment;
    this.isRequired = isRequired;
    this.onHashed = onHashed;
  }

  /** Takes a block with a snapshot. Of those that arrive during one computation, one is kept. */
  void addBlock(ExecutedBlock block) {
    if (nextBlock == null || !isRequired.test(nextBlock.id())) {
      nextBlock = block;
      hashNextBlock();
    }
  }

  /** Returns whether the state of block {@code id} is being hashed, or waits for that. */
  boolean hasBlock(BlockId id) {
    return id.equals(currentId) || (nextBlock != null && nextBlock.id().equals(id));
  }

  /** Call this periodically. */
  void runTimers() {
    tickCount++;
    Runnable slice = nextSlice;
    nextSlice = null;
    if (slice != null) {
      slice.run();
    }
  }

  private void hashNextBlock() {
    ExecutedBlock block = nextBlock;
    if (currentId == null && block != null) {
      nextBlock = null;
      currentId = block.id();
      hashSlice(block, 0);
    }
  }

  private void hashSlice(ExecutedBlock block, int firstPage) {
    LedgerSnapshot snapshot = Objects.requireNonNull(block.snapshot());
    int pageCount =
        Math.max(
            MINIMUM_PAGES_PER_TICK, Math.ceilDiv(snapshot.getPageCount(), MAXIMUM_SLICE_COUNT));
    long startTickCount = tickCount;
    environment.<Optional<Digest>>runInBackground(
        () ->
            snapshot.hashPages(firstPage, pageCount)
                ? Optional.empty()
                : Optional.of(snapshot.getStateRoot()),
        stateRoot -> {
          if (stateRoot.isEmpty()) {
            if (tickCount == startTickCount) {
              nextSlice = () -> hashSlice(block, firstPage + pageCount);
            } else {
              hashSlice(block, firstPage + pageCount);
            }
            return;
          }
          currentId = null;
          onHashed.accept(block);
          hashNextBlock();
        });
  }
}
