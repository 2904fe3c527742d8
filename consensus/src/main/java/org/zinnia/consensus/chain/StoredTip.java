package org.zinnia.consensus.chain;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.BlockId;

/**
 * How far the chain can advance without a download. A rollback or a restart leaves blocks in the
 * store that are not committed, and a snapshot would be fetched in their place.
 */
final class StoredTip {
  /** About an hour of blocks. The headers of a longer winner take too much heap to wait for. */
  private static final int MAXIMUM_AWAITED_HEADER_COUNT = 1 << 16;

  private final ReplicaContext context;
  private @Nullable BlockId storedId;
  private boolean isWinnerPolled;
  private boolean isWinnerCounted;
  private long deadlineMillis = Long.MAX_VALUE;

  StoredTip(ReplicaContext context) {
    this.context = context;
  }

  /** Call this when the epoch changes, or a snapshot replaces the chain. */
  void clear() {
    storedId = null;
    isWinnerPolled = false;
    isWinnerCounted = false;
    deadlineMillis = Long.MAX_VALUE;
  }

  /** Takes a block of the target chain that is stored with its uncommitted ancestors. */
  void setStoredId(@Nullable BlockId id) {
    storedId = id;
  }

  /**
   * Counts the winner's stored blocks once, wherever they are in the branch.
   *
   * @param winner null while headers are missing
   */
  void countWinnerBlocks(@Nullable Branch winner) {
    isWinnerPolled = true;
    if (winner != null && !isWinnerCounted) {
      isWinnerCounted = true;
      long storedCount = winner.suffix().stream().filter(context.getStore()::hasBlock).count();
      storedId = winner.getId(winner.forkHeight() + storedCount);
    }
  }

  /** Returns null, for at most the stall timeout, while the winner's blocks are not counted. */
  @Nullable BlockId pollTip(boolean isReconciled) {
    BlockId tip = Objects.requireNonNull(context.getStore().getCommittedTip());
    if (!isReconciled && !isWinnerCounted && tip.height() > 0 && isCountAwaited(tip)) {
      return null;
    }
    return storedId != null && storedId.height() > tip.height() ? storedId : tip;
  }

  private boolean isCountAwaited(BlockId tip) {
    long nowMillis = context.getTimeMillis();
    if (deadlineMillis == Long.MAX_VALUE && !context.getPeers().getReachablePeers().isEmpty()) {
      deadlineMillis = nowMillis + context.getTimeouts().getStallMillis();
    }
    long winnerHeight = context.getHistory().getStartHeader(context.getEpoch()).height();
    return nowMillis < deadlineMillis
        && (!isWinnerPolled || winnerHeight - tip.height() <= MAXIMUM_AWAITED_HEADER_COUNT);
  }
}
