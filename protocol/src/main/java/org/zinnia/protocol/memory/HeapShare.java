package org.zinnia.protocol.memory;

/**
 * The uses of a node's heap beside one copy of its state. {@link HeapBudget} sizes them in
 * proportion to their weights, within their bounds. See journal/heap-budget.md.
 */
public enum HeapShare {
  /** Everything that has no limit of its own in bytes, such as headers, votes and connections. */
  OTHER(60, 8, 256),

  /** The ledger's table of the newest ids and references. */
  RECENT_KEYS(11, 10, 82),

  /** The open table of the payment index and those that wait for their write. */
  INDEX_TABLES(40, 10, 340),

  QUEUED_LOG(4, 3, 64),
  WRITTEN_BLOCKS(4, 2, 8),
  READ_BLOCKS(3, 2, 8),

  /** A recovery reads each fetched block three times. The maximum is a minute of the peak load. */
  CONTENT_BLOCKS(2, 4, 256),

  UNCOMMITTED_BLOCKS(4, 4, 128),
  PREFETCHED_BLOCKS(4, 3, 32),
  BATCH_LOCATIONS(1, 1, 8),
  SEQUENCE_PAGES(1, 1, 8),

  /** Blocks with their results trees, for receipts and feeds. */
  READ_RESULTS(7, 4, 50),

  /** At most four full blocks, because every collection of the young generation copies them. */
  TIP_RESULTS(4, 2, 13),

  /** The maximum is about four minutes at 300,000 entries a second. */
  RESULT_OUTLINES(2, 2, 24),

  /** The blocks of the last fork, which every feed and many lookups read. */
  FORK_RESULTS(2, 8, 4_096),

  WAITING_LOOKUPS(4, 2, 2_048),
  WAITING_REQUESTS(6, 2, 512),

  /**
   * At the maximum, ten faulty banks and a correct one get 46 MiB each: more than a catch-up holds.
   */
  PEER_BUFFERS(40, 24, 512),

  BATCH_POOL(12, 6, 512),

  /** Committed batches that a distant voter can still request. */
  SERVED_BATCHES(4, 4, 32),

  /** Derived replay blocks that are not committed. */
  REPLAY_BLOCKS(14, 12, 1_200),

  /**
   * The balances that only a checkpoint or a second ledger has, and the keys of a fork's branches.
   * This share also gets one copy of the balances first, or half of the spare heap if that is less.
   */
  STATE_COPIES(8, 36, Integer.MAX_VALUE);

  private final long minimumBytes;
  private final int weight;
  private final long maximumBytes;

  HeapShare(long minimumMebibytes, int weight, long maximumMebibytes) {
    minimumBytes = minimumMebibytes << 20;
    this.weight = weight;
    maximumBytes = maximumMebibytes << 20;
  }

  /** Returns the size in the process's budget, which falls while the state grows. Any thread. */
  public long getBytes() {
    return HeapBudget.getCurrent().getBytes(this);
  }

  long computeBytes(long bytesPerWeight) {
    return Math.clamp(bytesPerWeight * weight, minimumBytes, maximumBytes);
  }
}
