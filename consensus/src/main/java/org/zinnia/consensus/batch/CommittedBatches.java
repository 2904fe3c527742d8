package org.zinnia.consensus.batch;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.HeapShare;

/** The digests of the epoch's latest committed blocks, and the newest of their batches. */
final class CommittedBatches {
  /** A block must not repeat a batch of this many nearest ancestors. */
  static final int ANCESTOR_COUNT = 256;

  /** With its signature checks and lookup, for each unit of {@link PooledBatch#cost}. */
  private static final int BYTES_PER_COST = 256;

  private final ArrayDeque<List<Digest>> blocks = new ArrayDeque<>();
  private final Map<Digest, Long> heights = new HashMap<>();
  private final LinkedHashMap<Digest, PooledBatch> servedBatches = new LinkedHashMap<>();
  private int servedCost;
  private long tipHeight;

  void addBlock(long height, List<Digest> digests) {
    tipHeight = height;
    blocks.addLast(digests);
    digests.forEach(digest -> heights.put(digest, height));
    if (blocks.size() > ANCESTOR_COUNT) {
      blocks.removeFirst().forEach(digest -> heights.remove(digest, height - ANCESTOR_COUNT));
    }
  }

  /**
   * A quorum can commit a block before the request of a distant voter arrives, and that voter would
   * otherwise have to fetch whole blocks. The largest share is about half a second at full load.
   */
  void retainBatch(PooledBatch pooled, HeapBudget budget) {
    if (servedBatches.putIfAbsent(pooled.getDigest(), pooled) == null) {
      servedCost += pooled.cost;
    }
    while (servedCost > budget.getBytes(HeapShare.SERVED_BATCHES) / BYTES_PER_COST) {
      servedCost -= servedBatches.pollFirstEntry().getValue().cost;
    }
  }

  @Nullable PooledBatch findBatch(Digest digest) {
    return servedBatches.get(digest);
  }

  /** Returns whether one of the latest {@code blockCount} blocks names {@code digest}. */
  boolean isInLatestBlocks(Digest digest, long blockCount) {
    Long height = heights.get(digest);
    return height != null && tipHeight - height < blockCount;
  }

  /** Returns whether one of the nearest ancestors of a block at {@code height} names it. */
  boolean isInAncestors(Digest digest, long height) {
    return isInLatestBlocks(digest, ANCESTOR_COUNT + tipHeight + 1 - height);
  }

  /** False for a while after a restart from a snapshot. */
  boolean isComplete(long epochBlockCount) {
    return blocks.size() >= Math.min(ANCESTOR_COUNT, epochBlockCount);
  }

  void clear() {
    blocks.clear();
    heights.clear();
    servedBatches.clear();
    servedCost = 0;
  }
}
