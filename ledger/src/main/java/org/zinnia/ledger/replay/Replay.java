package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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

  private final DeferredEntryCache deferredEntries = new DeferredEntryCache();

  private @Nullable PendingReplayBlock pendingBlock;

  protected Replay(ReplayIndex index, BlockExecutor executor) {
    blocks = index.getBlocks();
    lookups = index.getLookups();
    this.executor = executor;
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
    PendingReplayBlock pending = pendingBlock;
    pendingBlock = null;
    if (pending != null && cursor.pass == 0 && pending.getOffset() == cursor.offset) {
      return pending.getBlock();
    }
    return cursor.pass == 0
        ? ReplayBlock.createForFirstPass(epoch, this, cursor.offset)
        : ReplayBlock.createForRetryPass(
            epoch, this, deferredByPass.get(cursor.pass - 1), deferredEntries, (int) cursor.offset);
  }

  /**
   * Returns a task for any thread, which collects the block after {@code next}. It does nothing if
   * those entries depend on outcomes, as they do in a retry pass and before version 4.
   */
  Runnable prepareReadAhead(int epoch, ReplayBlock next, Function<List<Batch>, WinnerHits> search) {
    if (!isFirstPass() || next.isEndOfPass() || blocks.getRules().isLegacy()) {
      return () -> {};
    }
    pendingBlock =
        new PendingReplayBlock(
            next.getNextOffset(),
            () -> {
              ReplayBlock block = ReplayBlock.createForFirstPass(epoch, this, next.getNextOffset());
              block.setWinnerHits(search.apply(block.getBatches()));
              return block;
            });
    return pendingBlock::collectAhead;
  }

  /** A pending block has the epoch in which it was prepared. */
  void discardPendingBlock() {
    pendingBlock = null;
  }

  protected byte[] executeBlock(ReplayBlock block, BlockVerdicts verdicts) {
    byte[] outcomes =
        executor.executeEntries(
            block.getBatches(),
            verdicts.payments(),
            (batch, index, position) -> {
              Outcome outcome = replayEntry(block, batch, index, position, verdicts);
              if (outcome == Outcome.SKIPPED_DEFERRED) {
                deferredEntries.addEntry(block.getAddress(position), batch, index);
              }
              return outcome;
            });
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
      } else if (cursor.pass > 0) {
        deferredEntries.removeEntry(block.getAddress(position));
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
