package org.zinnia.consensus.sync;

import java.util.HashSet;
import java.util.Set;
import org.zinnia.protocol.chain.BlockId;

/**
 * Limits what a replica fetches under the certificates of closed epochs, whose keys can invent any
 * number of blocks. Each start and each epoch has a new budget.
 */
final class LateFetchBudget {
  /** About twice a branch of ten minutes at 60,000 entries a second. */
  private static final long BUDGET_BYTES = 8L << 30;

  /** This charge limits the headers in memory to 131,072. */
  private static final long HEADER_BYTES = 64 << 10;

  private final Set<BlockId> unstoredIds = new HashSet<>();
  private long remainingBytes = BUDGET_BYTES;

  boolean isExhausted() {
    return remainingBytes <= 0;
  }

  /**
   * Returns whether the block is not stored, and a closed epoch's certificate led to its header.
   */
  boolean isCharged(BlockId id) {
    return unstoredIds.contains(id);
  }

  void renewBudget() {
    remainingBytes = BUDGET_BYTES;
  }

  void chargeHeader(BlockId id) {
    remainingBytes -= unstoredIds.add(id) ? HEADER_BYTES : 0;
  }

  /** Only a block whose header was charged costs anything. */
  void chargeBlock(BlockId id, long byteCount) {
    remainingBytes -= unstoredIds.remove(id) ? byteCount : 0;
  }
}
