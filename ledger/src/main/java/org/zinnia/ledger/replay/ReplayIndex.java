package org.zinnia.ledger.replay;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * What a replay must know of both branches before its first block. It depends only on their blocks,
 * so it can be built on another thread while the winner executes.
 */
public final class ReplayIndex {
  /** Reading a block costs as much as this many entries. */
  static final int BLOCK_COST = 64;

  /** An applied registration, rotation or change of limits, at its {@link ReplayBlock} address. */
  record KeyChange(long address, int adminId, Operation operation) {}

  /** An applied claim, at its {@link ReplayBlock} address. */
  record DisplacedClaim(long address, int gatewayId, long sequence, Operation.Claim claim) {}

  private final ReplayPlan plan;
  private final DisplacedBlocks blocks;
  private final RepaymentIndex repayments;
  private final List<KeyChange> keyChanges = new ArrayList<>();

  /** By gateway, the lowest fork of a commit-certified segment that applied one of its entries. */
  private final Int2LongOpenHashMap lowestForkHeights = new Int2LongOpenHashMap();

  /** By gateway, the highest ordinary sequence number of a displaced entry. */
  private final Int2LongOpenHashMap highestSequences = new Int2LongOpenHashMap();

  private final List<DisplacedClaim> claims = new ArrayList<>();
  private int indexedBlockCount;

  /**
   * Creates an index that reads every block of the winner above the lowest fork, if a displaced
   * entry was rejected. Throws {@link MissingBlockException} if a displaced header is missing.
   */
  public ReplayIndex(
      ReplayPlan plan, Function<BlockId, @Nullable BlockHeader> headers, BlockSource source) {
    this(plan, headers, source, null);
  }

  /** With {@code winnerState}, only the winner's blocks that used a rejected number are read. */
  ReplayIndex(
      ReplayPlan plan,
      Function<BlockId, @Nullable BlockHeader> headers,
      BlockSource source,
      @Nullable LedgerState winnerState) {
    this.plan = plan;
    blocks = new DisplacedBlocks(plan, headers, source);
    repayments = new RepaymentIndex(blocks, winnerState);
    lowestForkHeights.defaultReturnValue(Long.MAX_VALUE);
    highestSequences.defaultReturnValue(-1);
  }

  public boolean isComplete() {
    return repayments.isComplete();
  }

  /** Returns whether {@link #indexBlocks} has work for which the next block is stored. */
  public boolean hasWork(Predicate<BlockId> isStored) {
    if (!hasIndexedDisplacedBlocks()) {
      return isStored.test(blocks.getId(indexedBlockCount));
    }
    long height = repayments.getNextWinnerHeight();
    BlockId id = height == 0 ? null : blocks.findCommittedId(height);
    return !isComplete() && (id == null || isStored.test(id));
  }

  /** Reads blocks for about {@code entryCount} entries, or until one is not stored yet. */
  public void indexBlocks(long entryCount, Predicate<BlockId> isStored) {
    for (long remainingCount = entryCount; remainingCount > 0 && hasWork(isStored); ) {
      FullBlock block = indexNextBlock();
      remainingCount -= BLOCK_COST + (block == null ? 0 : block.getOutcomes().length);
    }
  }

  public ReplayPlan getPlan() {
    return plan;
  }

  DisplacedBlocks getBlocks() {
    return blocks;
  }

  RepaymentIndex getRepayments() {
    return repayments;
  }

  boolean hasIndexedDisplacedBlocks() {
    return indexedBlockCount == blocks.getBlockCount();
  }

  /** Returns them by ascending address. */
  List<DisplacedClaim> getClaims() {
    return claims;
  }

  /** Returns -1 if the gateway has no displaced entry with an ordinary number. */
  long findHighestSequence(int gatewayId) {
    return highestSequences.get(createKey(gatewayId));
  }

  List<KeyChange> getKeyChanges() {
    return keyChanges;
  }

  /**
   * Returns {@code Long.MAX_VALUE} if no commit-certified segment applied an entry of the gateway.
   */
  long findLowestForkHeight(int gatewayId) {
    return lowestForkHeights.get(createKey(gatewayId));
  }

  /**
   * Returns the block that it read, or null. After a {@link MissingBlockException}, the next call
   * continues at that block.
   */
  @Nullable FullBlock indexNextBlock() {
    if (hasIndexedDisplacedBlocks()) {
      return repayments.indexNextBlock();
    }
    FullBlock block = blocks.scanBlock(indexedBlockCount);
    repayments.indexDisplacedBlock(block);
    indexAppliedEntries(indexedBlockCount++, block);
    return block;
  }

  private void indexAppliedEntries(int blockIndex, FullBlock block) {
    DisplacedBlocks.Segment segment = blocks.getSegment(blockIndex);
    byte[] outcomes = block.getOutcomes();
    int position = 0;
    for (Batch batch : block.batches()) {
      for (int index = 0; index < batch.getEntryCount(); index++, position++) {
        int gatewayId = batch.getGatewayId(index);
        long sequence = batch.getSequence(index);
        if (sequence < Claims.FIRST_SEQUENCE) {
          highestSequences.mergeLong(createKey(gatewayId), sequence, Math::max);
        }
        if (outcomes[position] != Outcome.APPLIED.getCode()) {
          continue;
        }
        int kind = batch.getOperationKind(index);
        if (kind == Operation.REGISTER_GATEWAY
            || kind == Operation.ROTATE_ADMIN_KEY
            || kind == Operation.LIMIT_GATEWAY) {
          keyChanges.add(
              new KeyChange(
                  ReplayBlock.createAddress(blockIndex, position),
                  gatewayId,
                  batch.getOperation(index)));
        } else if (Claims.isClaimSequence(gatewayId, sequence)
            && plan.rules() == RuleVersion.CURRENT
            && batch.getOperation(index) instanceof Operation.Claim claim) {
          claims.add(
              new DisplacedClaim(
                  ReplayBlock.createAddress(blockIndex, position), gatewayId, sequence, claim));
        } else if (segment.isCommitted()
            && Ids.getGatewayIndex(gatewayId) != 0
            && segment.forkHeight() < findLowestForkHeight(gatewayId)) {
          lowestForkHeights.put(createKey(gatewayId), segment.forkHeight());
        }
      }
    }
  }

  /** Banks choose the ids, but did not know the seed. The function is a bijection. */
  private int createKey(int gatewayId) {
    return HashCommon.murmurHash3(gatewayId + (int) blocks.getHashSeed());
  }
}
