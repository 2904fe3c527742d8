package org.zinnia.consensus.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.port.ChainStore;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.FullBlock;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Fills in the history below a fetched checkpoint and the displaced blocks of all epochs, and
 * fetches again committed blocks that turn out to be corrupt.
 */
public final class Backfill {
  /** Few requests at a time leave the links and the disk to live traffic. */
  private static final int MISSING_ENTRY_COUNT = 65_536;

  /** Requests continue this far beyond a block that a distant peer has yet to deliver. */
  private static final int WINDOW_ENTRY_COUNT = 4 * MISSING_ENTRY_COUNT;

  private static final int WINDOW_BLOCK_COUNT = 1_024;
  private static final int STEP_ENTRY_COUNT = 16_384;

  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final Set<BlockId> corruptBlocks = BoundedMap.createSet(Message.MAXIMUM_BLOCK_COUNT);
  private final ArrayDeque<DisplacedSegment> displacedSegments = new ArrayDeque<>();
  private int queuedEpochCount;
  private long requestedChangeCount = -1;

  public Backfill(ReplicaContext context, BlockFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
  }

  /** Fetches the block at {@code height} again if it is committed and not readable. */
  public void repairBlock(long height) {
    BlockId id = context.getStore().getCommittedId(height);
    if (id != null) {
      corruptBlocks.add(id);
    }
  }

  /** Returns whether more work is ready at once. */
  public boolean runTasks() {
    ChainStore store = context.getStore();
    boolean hasMoreWork = store.getLowestHeight() > 0 && linkStoredBlocks(store);
    if (requestedChangeCount != fetcher.getChangeCount()) {
      requestedChangeCount = fetcher.getChangeCount();
      corruptBlocks.removeIf(store::hasBlock);
      fetcher.requestBlocks(List.copyOf(corruptBlocks), BankSet.EMPTY);
      if (store.getLowestHeight() > 0) {
        requestOlderBlocks(store);
      } else {
        requestDisplacedBlocks();
      }
    }
    return hasMoreWork;
  }

  private boolean linkStoredBlocks(ChainStore store) {
    int entryCount = 0;
    while (store.getLowestHeight() > 0 && entryCount < STEP_ENTRY_COUNT) {
      BlockId id = findNextId(store);
      FullBlock block = id == null ? null : store.getBlock(id);
      if (id == null || block == null) {
        return false;
      }
      store.backfillBlock(id, block);
      entryCount += 16 + block.getOutcomes().length;
    }
    return store.getLowestHeight() > 0;
  }

  private void requestOlderBlocks(ChainStore store) {
    List<BlockId> ids = new ArrayList<>();
    int blockCount = 0;
    int entryCount = 0;
    int missingEntryCount = 0;
    BlockId id = findNextId(store);
    while (id != null
        && blockCount++ < WINDOW_BLOCK_COUNT
        && entryCount < WINDOW_ENTRY_COUNT
        && missingEntryCount < MISSING_ENTRY_COUNT) {
      BlockHeader header = fetcher.getHeader(id);
      if (header == null) {
        fetcher.requestHeaders(id, Message.MAXIMUM_HEADER_COUNT, BankSet.EMPTY);
        break;
      }
      if (!store.hasBlock(id)) {
        ids.add(id);
        missingEntryCount += header.resultCount();
      }
      entryCount += header.resultCount();
      id = id.height() == 0 ? null : header.getParentId();
    }
    fetcher.requestBlocks(ids, BankSet.EMPTY);
  }

  private void requestDisplacedBlocks() {
    List<EpochRecord> records = context.getHistory().getRecords();
    while (queuedEpochCount < records.size()) {
      displacedSegments.addAll(records.get(queuedEpochCount++).decision().displaced());
    }
    while (!displacedSegments.isEmpty()
        && fetcher.getDownload(displacedSegments.getFirst().tip(), BankSet.EMPTY).pollBlocks()
            != null) {
      displacedSegments.removeFirst();
    }
  }

  private @Nullable BlockId findNextId(ChainStore store) {
    BlockId lowestId = store.getCommittedId(store.getLowestHeight());
    BlockHeader lowestHeader = lowestId == null ? null : store.getHeader(lowestId);
    return lowestHeader == null ? null : lowestHeader.getParentId();
  }
}
