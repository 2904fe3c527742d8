package org.zinnia.history.audit;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Two logs compared from {@code lowestHeight} to {@code highestHeight}, which both store.
 *
 * @param firstDifferentHeight null if they have the same blocks there
 */
public record LogComparison(
    long lowestHeight, long highestHeight, @Nullable Long firstDifferentHeight) {

  /** A block hash covers all earlier blocks, so this reads only a logarithmic number of hashes. */
  public static LogComparison compareLogs(ChainStore first, ChainStore second) {
    long lowest = Math.max(first.getLowestHeight(), second.getLowestHeight());
    long highest = Math.min(getTipHeight(first), getTipHeight(second));
    InvalidDataException.require(lowest <= highest, "the logs store no common height");
    long low = lowest;
    long high = highest + 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (requireId(first, middle).equals(requireId(second, middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return new LogComparison(lowest, highest, low > highest ? null : Long.valueOf(low));
  }

  private static long getTipHeight(ChainStore store) {
    BlockId tip = store.getCommittedTip();
    return tip == null ? -1 : tip.height();
  }

  private static BlockId requireId(ChainStore store, long height) {
    BlockId id = store.getCommittedId(height);
    if (id == null) {
      throw new InvalidDataException("a log lacks the block at height " + height);
    }
    return id;
  }
}
