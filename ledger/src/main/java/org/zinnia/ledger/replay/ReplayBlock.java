package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.payments.WinnerHits;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

/**
 * The next entries of a replay pass, with the address and the original outcome of each. An address
 * is a block's index in {@link DisplacedBlocks} and an entry's position in that block.
 */
public final class ReplayBlock {
  private final int epoch;
  private final Replay replay;
  private final ReplayBatchBuilder builder;
  private final LongArrayList addresses = new LongArrayList();
  private final List<Outcome> originalOutcomes = new ArrayList<>();
  private List<Batch> batches = List.of();
  private WinnerHits winnerHits = WinnerHits.NONE;
  private int scannedCount;

  /** Where the pass continues: an address in the first pass, a list index in a retry pass. */
  private long nextOffset;

  private boolean isEndOfPass;

  private ReplayBlock(int epoch, Replay replay) {
    this.epoch = epoch;
    this.replay = replay;
    builder = replay.createBatchBuilder(epoch);
  }

  /** Collects the entries from {@code startAddress} on. */
  static ReplayBlock createForFirstPass(int epoch, Replay replay, long startAddress) {
    ReplayBlock result = new ReplayBlock(epoch, replay);
    DisplacedBlocks blocks = replay.getBlocks();
    long address = startAddress;
    while (getBlockIndex(address) < blocks.getBlockCount() && !result.isFull()) {
      BlockScanner scanner = new BlockScanner(blocks.scanBlock(getBlockIndex(address)));
      while ((int) address < scanner.outcomes.length && !result.isFull()) {
        result.addEntry(scanner, address++);
      }
      if ((int) address == scanner.outcomes.length) {
        address = createAddress(getBlockIndex(address) + 1, 0);
      }
    }
    return result.finishBlock(address, getBlockIndex(address) == blocks.getBlockCount());
  }

  /**
   * Collects the entries from {@code startIndex} of the ascending addresses in {@code deferred},
   * which are those of {@code previousPass}.
   */
  static ReplayBlock createForRetryPass(
      int epoch,
      Replay replay,
      int previousPass,
      LongArrayList deferred,
      DeferredEntryCache cache,
      int startIndex) {
    ReplayBlock result = new ReplayBlock(epoch, replay);
    DisplacedBlocks blocks = replay.getBlocks();
    int index = startIndex;
    BlockScanner scanner = null;
    int scannedBlockIndex = -1;
    while (index < deferred.size() && !result.isFull()) {
      long address = deferred.getLong(index++);
      if (cache.tryReadEntry(
          previousPass,
          address,
          (batch, entryIndex) -> result.addEntry(batch, entryIndex, Outcome.APPLIED, address))) {
        continue;
      }
      if (scanner == null || scannedBlockIndex != getBlockIndex(address)) {
        scannedBlockIndex = getBlockIndex(address);
        scanner = new BlockScanner(blocks.scanBlock(scannedBlockIndex));
      }
      result.addEntry(scanner, address);
    }
    return result.finishBlock(index, index == deferred.size());
  }

  public static long createAddress(int blockIndex, int position) {
    return ((long) blockIndex << Integer.SIZE) | position;
  }

  public static int getBlockIndex(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  public List<Batch> getBatches() {
    return batches;
  }

  /** Returns for each batch its {@link DisplacedLookups lookup}, or null. The list is mutable. */
  public List<@Nullable BatchLookup> createLookups() {
    DisplacedLookups source = replay.getLookups();
    List<@Nullable BatchLookup> lookups = new ArrayList<>();
    int position = 0;
    for (Batch batch : batches) {
      lookups.add(
          source == null ? null : source.createLookup(this, position, batch.getEntryCount()));
      position += batch.getEntryCount();
    }
    return lookups;
  }

  public WinnerHits getWinnerHits() {
    return winnerHits;
  }

  void setWinnerHits(WinnerHits hits) {
    winnerHits = hits;
  }

  int getEpoch() {
    return epoch;
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean isEndOfPass() {
    return isEndOfPass;
  }

  public long getAddress(int position) {
    return addresses.getLong(position);
  }

  public Outcome getOriginalOutcome(int position) {
    return originalOutcomes.get(position);
  }

  /** Selects keys for the entries of {@link #getBatches} that need a signature check. */
  public @Nullable PublicKey selectKey(Batch batch, int index) {
    return replay.selectKey(this, batch, index);
  }

  public boolean hasSameEntries(List<Batch> otherBatches) {
    return otherBatches.size() == batches.size()
        && IntStream.range(0, batches.size())
            .allMatch(index -> batches.get(index).hasSameEntries(otherBatches.get(index)));
  }

  private boolean isFull() {
    return addresses.size() == LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES
        || scannedCount == LedgerLimits.MAXIMUM_REPLAY_BLOCK_SCAN;
  }

  private void addEntry(BlockScanner scanner, long address) {
    int position = (int) address;
    Batch batch = scanner.seekBatch(position);
    Outcome outcome = Outcome.fromCode(scanner.outcomes[position]);
    addEntry(batch, position - scanner.batchStart, outcome, address);
  }

  private void addEntry(Batch batch, int index, Outcome outcome, long address) {
    scannedCount++;
    if (!outcome.isSkipped() && replay.isReplayed(batch, index, outcome)) {
      addresses.add(address);
      originalOutcomes.add(outcome);
      builder.addEntry(batch, index);
    }
  }

  private ReplayBlock finishBlock(long offset, boolean isEnd) {
    batches = List.copyOf(builder.buildBatches());
    nextOffset = offset;
    isEndOfPass = isEnd;
    return this;
  }

  /** Finds the batches of ascending positions in one block. */
  private static final class BlockScanner {
    private final List<Batch> batches;
    private final byte[] outcomes;
    private int batchIndex;
    private int batchStart;

    BlockScanner(FullBlock block) {
      batches = block.batches();
      outcomes = block.getOutcomes();
    }

    Batch seekBatch(int position) {
      while (position >= batchStart + batches.get(batchIndex).getEntryCount()) {
        batchStart += batches.get(batchIndex++).getEntryCount();
      }
      return batches.get(batchIndex);
    }
  }
}
