package org.zinnia.consensus.sync;

import java.util.List;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;

/** Fetches again the blocks, of any branch, that some reader of the store has found damaged. */
final class BlockRepair {
  private static final int BLOCKS_PER_ATTEMPT = 256;
  private static final int MAXIMUM_BACKOFF_EXPONENT = 6;

  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private List<BlockId> requestedIds = List.of();
  private int failedAttemptCount;
  private long attemptMillis = Long.MIN_VALUE / 2;

  BlockRepair(ReplicaContext context, BlockFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
  }

  /**
   * A block can be one that no peer holds. Each miss keeps other requests from that peer for a
   * while, so the attempts slow down once every peer has been asked.
   */
  void requestBlocks() {
    if (requestedIds.stream().anyMatch(fetcher::isRequested)) {
      return;
    }
    int exponent =
        Math.min(MAXIMUM_BACKOFF_EXPONENT, failedAttemptCount / context.getCommittee().getSize());
    if (context.getTimeMillis() - attemptMillis
        < context.getConfig().gossipIntervalMillis() << exponent) {
      return;
    }
    ChainStore store = context.getStore();
    boolean hasFailed = !requestedIds.isEmpty() && requestedIds.stream().noneMatch(store::hasBlock);
    failedAttemptCount = hasFailed ? failedAttemptCount + 1 : 0;
    attemptMillis = context.getTimeMillis();
    List<BlockId> ids = store.listDamagedBlocks(BLOCKS_PER_ATTEMPT);
    requestedIds = ids.subList(0, fetcher.requestBlocks(ids, BankSet.EMPTY));
  }
}
