package org.zinnia.testbed.check;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.scenario.ClusterShape;

/** Measures the blocks of all branches above each epoch's fork. Takes blocks in export order. */
final class DivergenceCounter {
  private final Map<Integer, Long> lowestDisplacedHeightByEpoch = new HashMap<>();
  private long byteCount;
  private long displacedBlockCount;

  void addBlock(ExportedBlock block) {
    BlockHeader header = block.header();
    if (block.isDisplaced()) {
      lowestDisplacedHeightByEpoch.merge(header.epoch(), header.height(), Math::min);
      displacedBlockCount++;
    }
    if (header.height()
        >= lowestDisplacedHeightByEpoch.getOrDefault(header.epoch(), Long.MAX_VALUE)) {
      byteCount +=
          block.evidenceBytes() + (long) header.resultCount() * ClusterShape.TRANSFER_LENGTH;
    }
  }

  /**
   * Counts headers, certificates and the entries that were not skipped, each as if signed alone.
   */
  long getByteCount() {
    return byteCount;
  }

  long getDisplacedBlockCount() {
    return displacedBlockCount;
  }
}
