package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;

/**
 * The next entries of a replay pass, with the address and the original outcome of each. An address
 * is a block's index in {@link DisplacedBlocks} and an entry's position in that block.
 */
public final class ReplayBlock {
  private final int epoch;
  private final DisplacedBlocks blocks;
  private final LedgerState state;
  private final List<Batch> batches = new ArrayList<>();
  private final UnsignedBatchBuilder unsignedBatches;
  private final LongArrayList addresses = new LongArrayList();
  private final List<Outcome> originalOutcomes = new ArrayList<>();

  /** Only {@link RuleVersion#ORIGINAL} keeps the signatures. */
  private final ByteWriter openBatch = new ByteWriter();

  private int scannedCount;

  /** Where the pass continues: an address in the first pass, a list index in a retry pass. */
  private long nextOffset;

  private boolean isEndOfPass;

  private ReplayBlock(int epoch, DisplacedBlocks blocks, LedgerState state) {
    this.epoch = epoch;
    this.blocks = blocks;
    this.state = state;
    unsignedBatches =
        new UnsignedBatchBuilder(
            epoch,
            Batch.REPLAY_ORIGIN,
            LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES,
            /* isLegacy= */ true);
  }

  /** Collects the entries from {@code startAddress} on. */
  static ReplayBlock createForFirstPass(
      int epoch, DisplacedBlocks blocks, LedgerState state, long startAddress) {
    ReplayBlock result = new ReplayBlock(epoch, blocks, state);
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
   * Collects the entries from {@code startIndex} of the ascending addresses in {@code deferred}.
   */
  static ReplayBlock createForRetryPass(
      int epoch,
      DisplacedBlocks blocks,
      LedgerState state,
      LongArrayList deferred,
      DeferredEntryCache cache,
      int startIndex) {
    ReplayBlock result = new ReplayBlock(epoch, blocks, state);
    int index = startIndex;
    BlockScanner scanner = null;
    int scannedBlockIndex = -1;
    while (index < deferred.size() && !result.isFull()) {
      long address = deferred.getLong(index++);
      Batch cached = cache.findEntry(address);
      if (cached != null) {
        result.addEntry(cached, 0, Outcome.APPLIED, address);
        continue;
      }
      if (scanner == null || scannedBlockIndex != getBlockIndex(address)) {
        scannedBlockIndex = getBlockIndex(address);
        scanner = new BlockScanner(blocks.readBlock(scannedBlockIndex));
      }
      result.addEntry(scanner, address);
    }
    return result.finishBlock(index, index == deferred.size());
  }

  static long createAddress(int blockIndex, int position) {
    return ((long) blockIndex << Integer.SIZE) | position;
  }

  static int getBlockIndex(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  public List<Batch> getBatches() {
    return Collections.unmodifiableList(batches);
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean isEndOfPass() {
    return isEndOfPass;
  }

  long getAddress(int position) {
    return addresses.getLong(position);
  }

  Outcome getOriginalOutcome(int position) {
    return originalOutcomes.get(position);
  }

  /**
   * Only {@link RuleVersion#ORIGINAL} checks signatures. A gateway registered at or below the fork
   * has the same key on both branches, and the displaced block is certified. An admin key may have
   * been rotated on either branch.
   */
  boolean needsSignatureCheck(Gateway gateway, int position) {
    return gateway.isAdmin()
        || (gateway.getRegistrationHeight() > 0
            && gateway.getRegistrationHeight()
                > blocks.getSegment(getBlockIndex(getAddress(position))).forkHeight());
  }

  /** Selects keys for the entries of {@link #getBatches} that need a signature check. */
  public @Nullable PublicKey selectKey(Batch batch, int index) {
    Gateway gateway = state.findGateway(batch.getGatewayId(index));
    int position = batches.indexOf(batch) * Batch.MAXIMUM_ENTRY_COUNT + index;
    return gateway != null && needsSignatureCheck(gateway, position) ? gateway.getKey() : null;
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

  /** A duplicate that was rejected or cancelled stays in, as the trigger of the repayment rule. */
  private void addEntry(Batch batch, int index, Outcome outcome, long address) {
    scannedCount++;
    if (outcome.isSkipped()
        || (outcome == Outcome.APPLIED
            && state.isUsed(batch.getGatewayId(index), batch.getSequence(index)))) {
      return;
    }
    addresses.add(address);
    originalOutcomes.add(outcome);
    if (blocks.getRules() != RuleVersion.ORIGINAL) {
      unsignedBatches.addContent(batch, index);
      return;
    }
    openBatch.write(batch.getEntry(index));
    if (addresses.size() % Batch.MAXIMUM_ENTRY_COUNT == 0) {
      closeBatch();
    }
  }

  private void closeBatch() {
    if (openBatch.getLength() > 0) {
      batches.add(Batch.decodeLegacyEntries(epoch, Batch.REPLAY_ORIGIN, openBatch.toBytes()));
      openBatch.clear();
    }
  }

  private ReplayBlock finishBlock(long offset, boolean isEnd) {
    closeBatch();
    batches.addAll(unsignedBatches.buildBatches());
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
