package org.zinnia.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.FullBlock;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;

/**
 * The blocks that one decision displaced and that have a result, in replay order, read on demand.
 */
final class DisplacedBlocks {
  private record Reference(BlockId id, long forkHeight) {}

  private final BlockSource source;
  private final List<Reference> references = new ArrayList<>();
  private final long winnerHeight;
  private final int segmentCount;

  DisplacedBlocks(Decision decision, BlockSource source) {
    this.source = source;
    winnerHeight = decision.winner().height();
    segmentCount = decision.displaced().size();
    decision.displaced().forEach(this::addSegment);
  }

  int getBlockCount() {
    return references.size();
  }

  boolean hasSeveralSegments() {
    return segmentCount > 1;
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

  FullBlock readBlock(int blockIndex) {
    BlockId id = references.get(blockIndex).id;
    return requireStored(source.getBlock(id), "displaced block", id.height(), id);
  }

  FullBlock readCommittedBlock(long height) {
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
