package org.zinnia.ledger.replay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;

/**
 * The blocks that one decision displaced and that have a result, in replay order, read on demand.
 */
public final class DisplacedBlocks {
  private record Reference(BlockId id, long forkHeight) {}

  private final BlockSource source;
  private final List<Reference> references = new ArrayList<>();
  private final long winnerHeight;
  private final long hashSeed;
  private @Nullable BlockId lastTip;
  private boolean isSingleChain = true;

  public DisplacedBlocks(Decision decision, BlockSource source) {
    this.source = source;
    winnerHeight = decision.winner().height();
    hashSeed = decision.winner().computeId().hash().word0();
    decision.displaced().forEach(this::addSegment);
  }

  public int getBlockCount() {
    return references.size();
  }

  /** Returns whether each segment extends the one before it. */
  boolean isSingleChain() {
    return isSingleChain;
  }

  /** Returns a value that nobody knew when the entries of either branch were signed. */
  long getHashSeed() {
    return hashSeed;
  }

  long getWinnerHeight() {
    return winnerHeight;
  }

  long getForkHeight(int blockIndex) {
    return references.get(blockIndex).forkHeight;
  }

  long getLowestForkHeight() {
    return references.stream().mapToLong(Reference::forkHeight).min().orElse(winnerHeight);
  }

  /** Reads a block of a scan in ascending order. */
  FullBlock scanBlock(int blockIndex) {
    if (blockIndex + BlockSource.PREFETCH_DISTANCE < references.size()) {
      source.prefetchBlock(references.get(blockIndex + BlockSource.PREFETCH_DISTANCE).id);
    }
    return readBlock(blockIndex);
  }

  FullBlock readBlock(int blockIndex) {
    BlockId id = references.get(blockIndex).id;
    return requireStored(source.getBlock(id), "displaced block", id.height(), id);
  }

  FullBlock scanCommittedBlock(long height) {
    if (height + BlockSource.PREFETCH_DISTANCE <= winnerHeight) {
      source.prefetchBlock(source.getCommittedId(height + BlockSource.PREFETCH_DISTANCE));
    }
    return requireStored(source.getCommittedBlock(height), "committed block", height, null);
  }

  private void addSegment(DisplacedSegment segment) {
    int startIndex = references.size();
    BlockId id = segment.tip();
    while (id.height() > segment.parentHeight()) {
      BlockHeader header = requireStored(source.getHeader(id), "displaced header", id.height(), id);
      if (header.resultCount() > 0) {
        references.add(new Reference(id, segment.forkHeight()));
      }
      id = header.getParentId();
    }
    isSingleChain &= lastTip == null || lastTip.equals(id);
    lastTip = segment.tip();
    Collections.reverse(references.subList(startIndex, references.size()));
  }

  private static <T> T requireStored(
      @Nullable T value, String description, long height, @Nullable BlockId displacedId) {
    if (value == null) {
      throw new MissingBlockException(description, height, displacedId);
    }
    return value;
  }
}
