package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.execution.BlockVerdicts;
import org.zinnia.ledger.payments.WinnerHits;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

/**
 * The replay of one decision: a pass over its displaced blocks, then passes over deferred entries.
 * A subclass has the rules of the decision's version.
 */
public abstract class Replay {
  /** Collecting a block can take longer than executing it, so several threads must take part. */
  private static final int READ_AHEAD_BLOCK_COUNT = 4;

  /**
   * @param offset see {@link ReplayBlock#getNextOffset}
   * @param hasProgress whether this pass has applied an entry
   * @param isFinalPass whether this pass rejects instead of deferring
   * @param deferredCount how many entries this pass has deferred
   */
  private record Cursor(
      int pass,
      long offset,
      boolean hasProgress,
      boolean isFinalPass,
      int deferredCount,
      boolean isFinished) {}

  private final DisplacedBlocks blocks;

  private final @Nullable DisplacedLookups lookups;
  private final BlockExecutor executor;

  /** The initial cursor and the cursor after each executed block. */
  private final List<Cursor> cursors =
      new ArrayList<>(List.of(new Cursor(0, 0, false, false, 0, false)));

  /** The addresses that each pass deferred. */
  private final List<LongArrayList> deferredByPass = new ArrayList<>();

  private final DeferredEntryCache deferredEntries;

  /** Blocks of the first pass, in order. */
  private final ArrayDeque<PendingReplayBlock> pendingBlocks = new ArrayDeque<>();

  protected Replay(ReplayIndex index, BlockExecutor executor) {
    blocks = index.getBlocks();
    lookups = index.getLookups();
    this.executor = executor;
    deferredEntries = new DeferredEntryCache(executor.getKeyTableLimits());
    for (int pass = 0; pass <= LedgerLimits.MAXIMUM_RETRY_PASSES; pass++) {
      deferredByPass.add(new LongArrayList());
    }
  }

  /** Returns whether the replay has read all that it must know before its first block. */
  protected abstract boolean isPrepared();

  /**
   * Does one step of that reading, and returns the block that it read, or null. After a {@link
   * MissingBlockException}, the next call continues at that block.
   */
  protected abstract @Nullable FullBlock indexNextBlock();

  /** Returns whether a displaced result is in the next block. */
  protected abstract boolean isReplayed(Batch batch, int index, Outcome original);

  protected abstract Outcome replayEntry(
      ReplayBlock block, Batch batch, int index, int position, BlockVerdicts verdicts);

  /** Takes note that {@code later} follows this replay in the queue. */
  protected void addSuccessor(Replay later) {}

  protected ReplayBatchBuilder createBatchBuilder(int epoch) {
    return ReplayBatchBuilder.createUnsigned(epoch, blocks.getRules().isLegacy());
  }

  /** Returns the key under which to verify an entry of {@code block}, or null for none. */
  protected @Nullable PublicKey selectKey(ReplayBlock block, Batch batch, int index) {
    return null;
  }

  protected final boolean isFirstPass() {
    return cursors.getLast().pass == 0;
  }

  protected final Outcome deferIfUnfunded(Outcome outcome) {
    return outcome == Outcome.REJECTED_INSUFFICIENT_FUNDS && !cursors.getLast().isFinalPass
        ? Outcome.SKIPPED_DEFERRED
        : outcome;
  }

  DisplacedBlocks getBlocks() {
    return blocks;
  }

  @Nullable DisplacedLookups getLookups() {
    return lookups;
  }

  /** Reads blocks until {@link #isPrepared} or they cost {@code entryCount} entries. */
  void indexBlocks(long entryCount) {
    for (long remainingCount = entryCount; remainingCount > 0 && !isPrepared(); ) {
      FullBlock block = indexNextBlock();
      remainingCount -= ReplayIndex.BLOCK_COST + (block == null ? 0 : block.getOutcomes().length);
    }
  }

  boolean isFinished() {
    return cursors.getLast().isFinished;
  }

  /** Returns the displaced blocks that the first pass has not finished, and 1 in a retry pass. */
  long getBlocksRemaining() {
    Cursor cursor = cursors.getLast();
    if (cursor.isFinished) {
      return 0;
    }
    return cursor.pass == 0 ? blocks.getBlockCount() - ReplayBlock.getBlockIndex(cursor.offset) : 1;
  }

  /** Reads every stored block that the result needs, so that its execution cannot fail halfway. */
  ReplayBlock createNextBlock(int epoch) {
    indexBlocks(Long.MAX_VALUE);
    Cursor cursor = cursors.getLast();
    PendingReplayBlock pending = pendingBlocks.pollFirst();
    if (pending != null && cursor.pass == 0 && pending.getOffset() == cursor.offset) {
      return pending.getBlock();
    }
    pendingBlocks.clear();
    return cursor.pass == 0
        ? ReplayBlock.createForFirstPass(epoch, this, cursor.offset)
        : ReplayBlock.createForRetryPass(
            epoch,
            this,
            cursor.pass - 1,
            deferredByPass.get(cursor.pass - 1),
            deferredEntries,
            (int) cursor.offset);
  }

  /**
   * Returns a task for any thread, which collects the blocks after {@code next}. It does nothing if
   * those entries depend on outcomes, as they do in a retry pass and before version 4.
   */
  Runnable prepareReadAhead(
      int epoch, ReplayBlock next, Supplier<Function<List<Batch>, WinnerHits>> searches) {
    if (!isFirstPass() || next.isEndOfPass() || blocks.getRules().isLegacy()) {
      return () -> {};
    }
    while (pendingBlocks.size() < READ_AHEAD_BLOCK_COUNT) {
      // A wrong offset, after entries that are not replayed, only discards the pending blocks.
      long offset =
          pendingBlocks.isEmpty()
              ? next.getNextOffset()
              : blocks.skipResults(
                  pendingBlocks.getLast().getOffset(), LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES);
      if (ReplayBlock.getBlockIndex(offset) == blocks.getBlockCount()) {
        break;
      }
      Function<List<Batch>, WinnerHits> search = searches.get();
      pendingBlocks.add(
          new PendingReplayBlock(
              offset,
              () -> {
                ReplayBlock block = ReplayBlock.createForFirstPass(epoch, this, offset);
                block.setWinnerHits(search.apply(block.getBatches()));
                return block;
              }));
    }
    List<PendingReplayBlock> pending = List.copyOf(pendingBlocks);
    return () -> pending.forEach(PendingReplayBlock::collectAhead);
  }

  /** A pending block has the epoch in which it was prepared. */
  void discardPendingBlocks() {
    pendingBlocks.clear();
  }

  protected byte[] executeBlock(ReplayBlock block, BlockVerdicts verdicts) {
    byte[] outcomes =
        executor.executeEntries(
            block.getBatches(),
            verdicts.payments(),
            (batch, index, position) -> replayEntry(block, batch, index, position, verdicts));
    deferredEntries.addBlock(
        cursors.getLast().pass, block, outcomes, () -> createBatchBuilder(block.getEpoch()));
    advanceCursor(block, outcomes);
    return outcomes;
  }

  /** Restores the cursor from before the last executed block. */
  protected void rewindCursor() {
    cursors.removeLast();
    Cursor cursor = cursors.getLast();
    deferredByPass.get(cursor.pass).size(cursor.deferredCount);
  }

  private void advanceCursor(ReplayBlock block, byte[] outcomes) {
    Cursor cursor = cursors.getLast();
    LongArrayList deferred = deferredByPass.get(cursor.pass);
    boolean hasProgress = cursor.hasProgress;
    for (int position = 0; position < outcomes.length; position++) {
      hasProgress |= outcomes[position] == Outcome.APPLIED.getCode();
      if (outcomes[position] == Outcome.SKIPPED_DEFERRED.getCode()) {
        deferred.add(block.getAddress(position));
      }
    }
    if (block.isEndOfPass()) {
      int nextPass = cursor.pass + 1;
      boolean isFinalPass = !hasProgress || nextPass == LedgerLimits.MAXIMUM_RETRY_PASSES;
      cursors.add(new Cursor(nextPass, 0, false, isFinalPass, 0, deferred.isEmpty()));
      if (deferred.isEmpty()) {
        deferredEntries.clear();
      }
    } else {
      cursors.add(
          new Cursor(
              cursor.pass,
              block.getNextOffset(),
              hasProgress,
              cursor.isFinalPass,
              deferred.size(),
              false));
    }
  }
}
