package org.zinnia.consensus.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Replaces the content-only blocks of the committed chain and of the displaced branches by whole
 * ones. It works in passes, so a block that no peer holds whole delays no other.
 */
final class SignatureBackfill {
  /** Each takes at least a second, so about 150 Mbit/s. New writes and feeds need the links. */
  private static final int WINDOW_ENTRY_COUNT = 131_072;

  private static final int STEP_BLOCK_COUNT = 256;
  private static final int MAXIMUM_BACKOFF_EXPONENT = 6;

  /**
   * The blocks from {@code id} down: to the committed chain, or along it.
   *
   * @param mayBeLost whether no decision has them, so that no replica may hold them
   */
  private record Walk(BlockId id, boolean isDisplaced, BankSet holders, boolean mayBeLost) {
    Walk(BlockId id, boolean isDisplaced, BankSet holders) {
      this(id, isDisplaced, holders, false);
    }
  }

  private final ReplicaContext context;
  private final ChainStore store;
  private final BlockFetcher fetcher;
  private final SignatureGap gap;
  private final ArrayDeque<Walk> walks = new ArrayDeque<>();
  private final List<BlockId> window = new ArrayList<>();
  private BankSet windowHolders = BankSet.EMPTY;
  private int requestedCount;
  private long passChangeCount = -1;
  private long missingCount;
  private long previousMissingCount = Long.MAX_VALUE;
  private int failedPassCount;
  private long nextPassMillis = Long.MIN_VALUE;
  private long nextWindowMillis = Long.MIN_VALUE;

  SignatureBackfill(ReplicaContext context, BlockFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
    store = context.getStore();
    gap = fetcher.getSignatureGap();
  }

  /** Call this only outside a recovery, once the history is backfilled. */
  void requestBlocks() {
    if (!gap.isOpen() || context.getTimeMillis() < nextPassMillis || !pollWindow()) {
      return;
    }
    if (!window.stream().allMatch(store::hasWholeBlock)) {
      // Otherwise a lost block would take a busy holder's only answer in every pass.
      nextWindowMillis = context.getTimeMillis() + SyncServer.BUSY_INTERVAL_MILLIS;
    }
    window.clear();
    requestedCount = 0;
    if (context.getTimeMillis() < nextWindowMillis) {
      return;
    }
    if (walks.isEmpty()) {
      if (passChangeCount >= 0) {
        finishPass();
        return;
      }
      beginPass();
    }
    fillWindow();
    pollWindow();
  }

  /** Returns whether each block of the window has been requested, and answered or given up. */
  private boolean pollWindow() {
    requestedCount +=
        fetcher.requestWholeBlocks(window.subList(requestedCount, window.size()), windowHolders);
    return requestedCount == window.size() && window.stream().noneMatch(fetcher::isRequested);
  }

  private void beginPass() {
    passChangeCount = gap.getChangeCount();
    missingCount = 0;
    List<EpochRecord> records = context.getHistory().getRecords();
    // Only the replicas that voted for a branch are known to hold it whole. The others may by now.
    boolean prefersVoters = failedPassCount % 2 == 0;
    BlockId startId = context.getHistory().getStartHeader(context.getEpoch()).computeId();
    walks.add(
        new Walk(
            startId,
            false,
            prefersVoters && !records.isEmpty()
                ? records.getLast().decision().findSigners(startId)
                : BankSet.EMPTY));
    for (EpochRecord record : records) {
      Decision decision = record.decision();
      decision
          .displaced()
          .forEach(
              segment ->
                  walks.add(
                      new Walk(
                          segment.tip(),
                          true,
                          prefersVoters ? decision.findSigners(segment.tip()) : BankSet.EMPTY)));
    }
    gap.streamLateTips().forEach(tip -> walks.add(new Walk(tip, true, BankSet.EMPTY, true)));
  }

  private void fillWindow() {
    Walk walk = walks.removeFirst();
    windowHolders = walk.holders;
    BlockId id = walk.id;
    int entryCount = 0;
    for (int count = 0; count < STEP_BLOCK_COUNT && entryCount < WINDOW_ENTRY_COUNT; count++) {
      if (id.height() < gap.getLowestHeight()
          || (walk.isDisplaced && Branch.isCommitted(store, id))) {
        return;
      }
      BlockHeader header = store.getHeader(id);
      if (header == null) {
        // A repair or a download brings this block, and the next pass continues below it.
        missingCount += walk.mayBeLost ? 0 : 1;
        return;
      }
      if (!store.hasWholeBlock(id)) {
        window.add(id);
        missingCount++;
        entryCount += header.resultCount();
        nextWindowMillis = context.getTimeMillis() + 1_000L * entryCount / WINDOW_ENTRY_COUNT;
      }
      id = header.getParentId();
    }
    walks.addFirst(new Walk(id, walk.isDisplaced, walk.holders, walk.mayBeLost));
  }

  private void finishPass() {
    if (missingCount == 0 && passChangeCount == gap.getChangeCount()) {
      gap.close();
    }
    failedPassCount =
        missingCount > 0 && missingCount >= previousMissingCount ? failedPassCount + 1 : 0;
    previousMissingCount = gap.isOpen() ? missingCount : Long.MAX_VALUE;
    int exponent = Math.min(MAXIMUM_BACKOFF_EXPONENT, failedPassCount / 4);
    nextPassMillis =
        context.getTimeMillis() + (context.getConfig().gossipIntervalMillis() << exponent);
    passChangeCount = -1;
  }
}
