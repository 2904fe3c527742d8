package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;

/**
 * Fetches the blocks below the lowest committed height, newest first. They arrive in any order and
 * go to the store, from where they are read in the background and added to the committed chain.
 */
final class HistoryDownload {
  /** About 32 MB, which leaves a fifth of the block requests to the live chain. */
  private static final int MISSING_ENTRY_COUNT = 262_144;

  private static final int MISSING_BLOCK_COUNT = 4_096;
  private static final int STEP_ENTRY_COUNT = 16_384;

  /** A block costs as much as this many entries. */
  private static final int BLOCK_COST = 16;

  private final ReplicaContext context;
  private final ChainStore store;
  private final BlockFetcher fetcher;

  /** The result count of each block above {@link #cursor} that is not stored, newest first. */
  private final Map<BlockId, Integer> missingBlocks = new LinkedHashMap<>();

  /** The next block to examine; null before the first and after the genesis block. */
  private @Nullable BlockId cursor;

  private boolean isReading;

  HistoryDownload(ReplicaContext context, BlockFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
    store = context.getStore();
  }

  /** Call this while a backfill is outstanding, whenever the fetcher has changed. */
  void requestBlocks() {
    BlockId nextId = findNextId();
    if (nextId == null) {
      return;
    }
    missingBlocks.keySet().removeIf(id -> !fetcher.isRequested(id) && store.hasBlock(id));
    // This is the start, a block that has become unreadable, or a reset to another checkpoint.
    if (!missingBlocks.containsKey(nextId) && !store.hasBlock(nextId)) {
      missingBlocks.clear();
      cursor = nextId;
    }
    advanceCursor();
    fetcher.requestBlocks(List.copyOf(missingBlocks.keySet()), BankSet.EMPTY);
    linkStoredBlocks();
  }

  private void advanceCursor() {
    int entryCount = missingBlocks.values().stream().mapToInt(Integer::intValue).sum();
    for (int blockCount = missingBlocks.size();
        cursor != null && blockCount < MISSING_BLOCK_COUNT && entryCount < MISSING_ENTRY_COUNT;
        blockCount++) {
      BlockId id = cursor;
      BlockHeader header = fetcher.getHeader(id);
      if (header == null) {
        fetcher.requestHeaders(id, Message.MAXIMUM_HEADER_COUNT, BankSet.EMPTY);
        return;
      }
      if (!store.hasBlock(id)) {
        missingBlocks.put(id, header.resultCount());
        entryCount += header.resultCount();
      }
      cursor = id.height() == 0 ? null : header.getParentId();
    }
  }

  private void linkStoredBlocks() {
    BlockId firstId = isReading ? null : findNextId();
    if (firstId != null && store.hasBlock(firstId)) {
      isReading = true;
      context
          .getEnvironment()
          .runInBackground(() -> readAncestors(firstId), blocks -> linkBlocks(firstId, blocks));
    }
  }

  /** Any thread. Stops at the first block that is not stored. */
  private List<FullBlock> readAncestors(BlockId firstId) {
    List<FullBlock> blocks = new ArrayList<>();
    BlockId id = firstId;
    for (int entryCount = 0; id != null && entryCount < STEP_ENTRY_COUNT; ) {
      if (!(store.readBlock(id) instanceof StoreRead.Present<FullBlock>(FullBlock block))) {
        break;
      }
      blocks.add(block);
      entryCount += BLOCK_COST + block.getOutcomes().length;
      id = id.height() == 0 ? null : block.getHeader().getParentId();
    }
    return blocks;
  }

  private void linkBlocks(BlockId firstId, List<FullBlock> blocks) {
    isReading = false;
    // The committed chain can have been replaced during the read.
    if (!blocks.isEmpty() && firstId.equals(findNextId())) {
      for (FullBlock block : blocks) {
        BlockId id = block.getHeader().computeId();
        if (store.joinReplacedChain(id)) {
          break;
        }
        store.backfillBlock(id, block);
      }
      linkStoredBlocks();
    }
  }

  private @Nullable BlockId findNextId() {
    long lowestHeight = store.getLowestHeight();
    BlockId lowestId = lowestHeight == 0 ? null : store.getCommittedId(lowestHeight);
    BlockHeader lowestHeader = lowestId == null ? null : store.getHeader(lowestId);
    return lowestHeader == null ? null : lowestHeader.getParentId();
  }
}
