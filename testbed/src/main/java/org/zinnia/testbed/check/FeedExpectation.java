package org.zinnia.testbed.check;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.ClusterShape;

/** The events that the history has for each bank, by block. */
final class FeedExpectation {
  private final ClusterShape shape;
  private final List<Block> blocks = new ArrayList<>();

  /**
   * The arrays are indexed by bank.
   *
   * @param hasReaderTransfer whether the block applies a transfer of the gateway that reads the
   *     feed
   */
  record Block(BlockId id, int[] eventCounts, long[] digests, boolean[] hasReaderTransfer) {}

  FeedExpectation(ClusterShape shape) {
    this.shape = shape;
  }

  void addBlock(ExportedBlock exported) {
    if (exported.isDisplaced() || exported.results().isEmpty()) {
      return;
    }
    int bankCount = shape.replicaCount();
    Block block =
        new Block(
            exported.header().computeId(),
            new int[bankCount],
            new long[bankCount],
            new boolean[bankCount]);
    for (ExportedBlock.Result result : exported.results()) {
      // The replay reports an entry that is not a transfer of the load.
      if (result.outcome() == Outcome.APPLIED
          && Math.min(result.gateway(), Math.min(result.debitAccount(), result.creditAccount()))
              >= 0) {
        addTransfer(block, result);
      }
    }
    blocks.add(block);
  }

  List<Block> getBlocks() {
    return blocks;
  }

  private void addTransfer(Block block, ExportedBlock.Result result) {
    long digest = TrafficRecord.FeedChange.computeDigest(result.gateway(), result.orderNumber());
    int debitBank = shape.getBank(result.debitAccount());
    int creditBank = shape.getBank(result.creditAccount());
    block.eventCounts[debitBank]++;
    block.digests[debitBank] += digest;
    block.hasReaderTransfer[debitBank] |= result.gateway() == debitBank;
    if (creditBank != debitBank) {
      block.eventCounts[creditBank]++;
      block.digests[creditBank] += digest;
    }
  }
}
