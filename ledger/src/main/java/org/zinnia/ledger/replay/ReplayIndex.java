package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * What a replay must know of the displaced blocks before its first block. It depends on no state,
 * so it can be built on another thread while the winner executes.
 */
public class ReplayIndex {
  /** Reading a block costs as much as this many entries. */
  static final int BLOCK_COST = 64;

  /** An applied registration, rotation or change of limits, at its {@link ReplayBlock} address. */
  record KeyChange(long address, int adminId, Operation operation) {}

  private final DisplacedBlocks blocks;
  private final List<KeyChange> keyChanges = new ArrayList<>();

  /** By gateway, the lowest fork of a commit-certified segment with one of its entries. */
  private final Int2LongOpenHashMap lowestForkHeights = new Int2LongOpenHashMap();

  private int indexedBlockCount;
  private @Nullable DisplacedLookups lookups;

  public ReplayIndex(DisplacedBlocks blocks) {
    this.blocks = blocks;
    lowestForkHeights.defaultReturnValue(Long.MAX_VALUE);
  }

  public final DisplacedBlocks getBlocks() {
    return blocks;
  }

  /** Call this before the first block is indexed. */
  public final void setLookups(DisplacedLookups newLookups) {
    lookups = newLookups;
  }

  final @Nullable DisplacedLookups getLookups() {
    return lookups;
  }

  public boolean isComplete() {
    return indexedBlockCount == blocks.getBlockCount();
  }

  /** Returns whether {@link #indexBlocks} has work for which the next block is stored. */
  public boolean hasWork(Predicate<BlockId> isStored) {
    return !isComplete() && isStored.test(blocks.getId(indexedBlockCount));
  }

  /** Reads blocks for about {@code entryCount} entries, or until one is not stored yet. */
  public final void indexBlocks(long entryCount, Predicate<BlockId> isStored) {
    for (long remainingCount = entryCount; remainingCount > 0 && hasWork(isStored); ) {
      FullBlock block = indexNextBlock();
      remainingCount -= BLOCK_COST + (block == null ? 0 : block.getOutcomes().length);
    }
  }

  /** {@code state} must be that of the winner. The replay takes this index over. */
  public Replay createReplay(LedgerState state, BlockExecutor executor) {
    return new PaymentReplay(this, state, executor);
  }

  /**
   * Returns the block that it read, or null. After a {@link MissingBlockException}, the next call
   * continues at that block.
   */
  protected @Nullable FullBlock indexNextBlock() {
    FullBlock block = blocks.scanBlock(indexedBlockCount);
    byte[] outcomes = block.getOutcomes();
    int position = 0;
    if (lookups != null) {
      lookups.addBlock(block, indexedBlockCount, blocks.getSegment(indexedBlockCount).forkHeight());
    }
    for (Batch batch : block.batches()) {
      for (int index = 0; index < batch.getEntryCount(); index++, position++) {
        long address = ReplayBlock.createAddress(indexedBlockCount, position);
        indexEntry(batch, index, Outcome.fromCode(outcomes[position]), address);
      }
    }
    indexedBlockCount++;
    return block;
  }

  protected void indexEntry(Batch batch, int index, Outcome outcome, long address) {
    int gatewayId = batch.getGatewayId(index);
    int kind = batch.getOperationKind(index);
    DisplacedBlocks.Segment segment = blocks.getSegment(ReplayBlock.getBlockIndex(address));
    if (outcome == Outcome.APPLIED
        && (kind == Operation.REGISTER_GATEWAY
            || kind == Operation.ROTATE_ADMIN_KEY
            || kind == Operation.LIMIT_GATEWAY)) {
      keyChanges.add(new KeyChange(address, gatewayId, batch.getOperation(index)));
    } else if (segment.isCommitted()
        && Ids.getGatewayIndex(gatewayId) != 0
        && segment.forkHeight() < findLowestForkHeight(gatewayId)) {
      lowestForkHeights.put(createKey(gatewayId), segment.forkHeight());
    }
  }

  /** Banks choose the ids, but did not know the seed. The function is a bijection. */
  protected final int createKey(int gatewayId) {
    return HashCommon.murmurHash3(gatewayId + (int) blocks.getHashSeed());
  }

  List<KeyChange> getKeyChanges() {
    return keyChanges;
  }

  /** Returns {@code Long.MAX_VALUE} if no commit-certified segment has an entry of the gateway. */
  long findLowestForkHeight(int gatewayId) {
    return lowestForkHeights.get(createKey(gatewayId));
  }
}
