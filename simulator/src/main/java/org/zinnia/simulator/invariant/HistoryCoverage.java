package org.zinnia.simulator.invariant;

import java.util.HashSet;
import java.util.Set;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Coverage;
import org.zinnia.simulator.world.MemoryDisk;

/** Counts the outcomes, group sizes and horizon moves in the longest honest history. */
public final class HistoryCoverage {
  private HistoryCoverage() {}

  public static void countEvents(Cluster cluster) {
    Coverage coverage = cluster.getCoverage();
    MemoryDisk disk = FinalAudit.findLongestHistory(cluster.getHonestHosts()).getDisk();
    Set<EntryKey> usedKeys = new HashSet<>();
    long horizonHeight = 0;
    FullBlock block;
    for (long height = 1; (block = disk.getCommittedBlock(height)) != null; height++) {
      BlockHeader header = block.getHeader();
      if (header.getHorizon().height() > horizonHeight) {
        coverage.countEvent(horizonHeight == 0 ? "HORIZON_MOVED" : "IDS_FORGOTTEN");
        horizonHeight = header.getHorizon().height();
      }
      String prefix = header.hasFlag(BlockHeader.REPLAY) ? "REPLAY_" : "";
      for (byte code : block.getOutcomes()) {
        coverage.countEvent(prefix + Outcome.fromCode(code));
      }
      block.visitResults(
          (batch, index, _, _) -> {
            int group = batch.getGroupIndex(index);
            if (batch.getGroupStart(group) == index && batch.getGroupSize(group) > 1) {
              coverage.countEvent(
                  batch.getGroupSize(group) == Group.MAXIMUM_ITEM_COUNT
                      ? "FULL_GROUP"
                      : "PARTIAL_GROUP");
            }
            if (!usedKeys.add(batch.getKey(index))) {
              coverage.countEvent("FORGOTTEN_ID_REUSED");
            }
          });
    }
  }
}
