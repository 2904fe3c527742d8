package org.zinnia.ledger.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.DisplacedSegment;

/**
 * The blocks that one decision displaced and that have a result, in replay order, read on demand.
 */
public final class DisplacedBlocks {
  static final int NO_BLOCK = -1;

  /**
   * A segment of the decision.
   *
   * @param index the segment's position in the decision
   * @param parentBlockIndex the nearest displaced ancestor of its first block, or {@link #NO_BLOCK}
   * @param chainIndex that of the preceding block's segment if that block is {@code
   *     parentBlockIndex}, and otherwise {@code index}
   */
  public record Segment(
      int index, long forkHeight, boolean isCommitted, int parentBlockIndex, int chainIndex) {}

  private record Reference(BlockId id, Segment segment, long timeMillis, int resultCount) {}

  private final ReplayPlan plan;
  private final RuleVersion rules;
  private final BlockSource source;
  private final List<Reference> references = new ArrayList<>();
  private final long winnerHeight;
  private final long hashSeed;
  private final long attestedHeight;
  private final boolean presumesCommits;
  private @Nullable BlockId lastTip;
  private boolean isSingleChain = true;
  private long resultCount;

  /** Only this calls {@code headers}. Throws {@link MissingBlockException} if one is missing. */
  public DisplacedBlocks(
      ReplayPlan plan, Function<BlockId, @Nullable BlockHeader> headers, BlockSource source) {
    this.plan = plan;
    rules = plan.rules();
    presumesCommits = plan.presumesCommits();
    this.source = source;
    winnerHeight = plan.winner().height();
    hashSeed = plan.winner().computeId().hash().word0();
    attestedHeight = Math.min(plan.attestedHeight(), winnerHeight);
    Map<BlockId, Integer> nearestBlockIndexes = new HashMap<>();
    for (int index = 0; index < plan.displaced().size(); index++) {
      addSegment(index, plan.displaced().get(index), headers, nearestBlockIndexes);
    }
  }

  public ReplayPlan getPlan() {
    return plan;
  }

  public RuleVersion getRules() {
    return rules;
  }

  public int getBlockCount() {
    return references.size();
  }

  public long getResultCount() {
    return resultCount;
  }

  /** Returns whether each segment extends the one before it. */
  public boolean isSingleChain() {
    return isSingleChain;
  }

  /** Returns a value that nobody knew when the entries of either branch were signed. */
  public long getHashSeed() {
    return hashSeed;
  }

  public long getWinnerHeight() {
    return winnerHeight;
  }

  long getAttestedHeight() {
    return attestedHeight;
  }

  public Segment getSegment(int blockIndex) {
    return references.get(blockIndex).segment;
  }

  /**
   * Returns the last value that precedes {@code address} on its branch, or null.
   *
   * @param valuesBySegment gives the values of a segment index by their {@link ReplayBlock} address
   */
  public <T> @Nullable T findPrecedingValue(
      long address, IntFunction<@Nullable NavigableMap<Long, T>> valuesBySegment) {
    long limit = address;
    while (ReplayBlock.getBlockIndex(limit) != NO_BLOCK) {
      Segment segment = getSegment(ReplayBlock.getBlockIndex(limit));
      NavigableMap<Long, T> values = valuesBySegment.apply(segment.index());
      Map.Entry<Long, T> preceding = values == null ? null : values.lowerEntry(limit);
      if (preceding != null) {
        return preceding.getValue();
      }
      limit = ReplayBlock.createAddress(segment.parentBlockIndex(), Integer.MAX_VALUE);
    }
    return null;
  }

  /** Returns the {@link ReplayBlock} address so many results after {@code address}, or the end. */
  long skipResults(long address, int skippedCount) {
    int blockIndex = ReplayBlock.getBlockIndex(address);
    int position = (int) address + skippedCount;
    while (blockIndex < references.size() && position >= references.get(blockIndex).resultCount) {
      position -= references.get(blockIndex++).resultCount;
    }
    return ReplayBlock.createAddress(blockIndex, blockIndex < references.size() ? position : 0);
  }

  BlockId getId(int blockIndex) {
    return references.get(blockIndex).id;
  }

  public @Nullable BlockId findCommittedId(long height) {
    return source.getCommittedId(height);
  }

  long getTimeMillis(int blockIndex) {
    return references.get(blockIndex).timeMillis;
  }

  /** Returns the latest time of these blocks and the winner. */
  public long getLatestTimeMillis() {
    return references.stream()
        .mapToLong(Reference::timeMillis)
        .reduce(plan.winner().timestampMillis(), Math::max);
  }

  public long getLowestForkHeight() {
    return references.stream()
        .mapToLong(reference -> reference.segment.forkHeight)
        .min()
        .orElse(winnerHeight);
  }

  /** Reads a block of a scan in ascending order. */
  public FullBlock scanBlock(int blockIndex) {
    if (blockIndex + BlockSource.PREFETCH_DISTANCE < references.size()) {
      source.prefetchBlock(references.get(blockIndex + BlockSource.PREFETCH_DISTANCE).id);
    }
    return readBlock(blockIndex);
  }

  /**
   * The current rules see only results, so it changes nothing whether a block is stored whole. The
   * original rules need the whole block.
   */
  FullBlock readBlock(int blockIndex) {
    BlockId id = references.get(blockIndex).id;
    FullBlock block = requireStored(source.getBlock(id), "displaced block", id.height(), id);
    return rules != RuleVersion.ORIGINAL
        ? block.retainResults()
        : requireStored(
            block.isContentOnly() ? null : block, "whole displaced block", id.height(), id);
  }

  public FullBlock scanCommittedBlock(long height) {
    if (height + BlockSource.PREFETCH_DISTANCE <= winnerHeight) {
      source.prefetchBlock(source.getCommittedId(height + BlockSource.PREFETCH_DISTANCE));
    }
    return readCommittedBlock(height);
  }

  /** Throws while the index is being fetched, because a scan would read far more of the archive. */
  public long findEntryHeight(int gatewayId, long sequence) {
    long height = source.findEntryHeight(gatewayId, sequence);
    if (height == BlockSource.PENDING_HEIGHT) {
      throw new MissingBlockException("entry index of the chain", winnerHeight, null);
    }
    return height;
  }

  public FullBlock readCommittedBlock(long height) {
    return requireStored(source.getCommittedBlock(height), "committed block", height, null);
  }

  /**
   * {@code nearestBlockIndexes} maps each displaced block to itself or its nearest ancestor with a
   * result.
   */
  private void addSegment(
      int index,
      DisplacedSegment displaced,
      Function<BlockId, @Nullable BlockHeader> headers,
      Map<BlockId, Integer> nearestBlockIndexes) {
    List<BlockId> descendingIds = new ArrayList<>();
    Map<BlockId, BlockHeader> headersWithResults = new HashMap<>();
    BlockId id = displaced.tip();
    while (id.height() > displaced.parentHeight()) {
      BlockHeader header = requireStored(headers.apply(id), "displaced header", id.height(), id);
      descendingIds.add(id);
      // Only a faulty quorum puts results of version 4 before the upgrade block is final.
      if (header.resultCount() > 0 && (header.isLegacy() || !rules.isLegacy())) {
        headersWithResults.put(id, header);
        resultCount += header.resultCount();
      }
      id = header.getParentId();
    }
    isSingleChain &= lastTip == null || lastTip.equals(id);
    lastTip = displaced.tip();
    int nearestIndex = nearestBlockIndexes.getOrDefault(id, NO_BLOCK);
    boolean extendsPreviousBlock =
        nearestIndex != NO_BLOCK && nearestIndex == references.size() - 1;
    Segment segment =
        new Segment(
            index,
            displaced.forkHeight(),
            displaced.isCommitted() || presumesCommits,
            nearestIndex,
            extendsPreviousBlock ? getSegment(nearestIndex).chainIndex() : index);
    for (BlockId next : descendingIds.reversed()) {
      BlockHeader header = headersWithResults.get(next);
      if (header != null) {
        nearestIndex = references.size();
        references.add(
            new Reference(next, segment, header.timestampMillis(), header.resultCount()));
      }
      nearestBlockIndexes.put(next, nearestIndex);
    }
  }

  private static <T> T requireStored(
      @Nullable T value, String description, long height, @Nullable BlockId displacedId) {
    if (value == null) {
      throw new MissingBlockException(description, height, displacedId);
    }
    return value;
  }
}
