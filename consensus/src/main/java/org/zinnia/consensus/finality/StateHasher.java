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
  /** About 4 MB, or half a million accounts. */
  private static final int PAGES_PER_TICK = 512;

  private final Environment environment;
  private final Predicate<BlockId> isRequired;
  private final Consumer<ExecutedBlock> onHashed;
  private @Nullable ExecutedBlock nextBlock;
  private @Nullable Runnable nextSlice;
  private @Nullable BlockId currentId;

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
    environment.<Optional<Digest>>runInBackground(
        () ->
            snapshot.hashPages(firstPage, PAGES_PER_TICK)
                ? Optional.empty()
                : Optional.of(snapshot.getStateRoot()),
        stateRoot -> {
          if (stateRoot.isEmpty()) {
            nextSlice = () -> hashSlice(block, firstPage + PAGES_PER_TICK);
            return;
          }
          currentId = null;
          onHashed.accept(block);
          hashNextBlock();
        });
  }
}
