package org.zinnia.history.incident;

import java.util.List;
import org.zinnia.consensus.api.Branch;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * The blocks that determine the effect of the change that closed {@code epoch}.
 *
 * @param branches the displaced blocks that have a commit certificate
 * @param end the first committed block after the replay. Later blocks are not considered, so the
 *     effect does not depend on when it is computed.
 */
public record IncidentScope(int epoch, List<DisplacedBranch> branches, BlockHeader end) {

  /** Throws {@link IllegalStateException} with the cause if {@code blocks} lacks a part of it. */
  public static IncidentScope find(
      EpochHistory history, int epoch, List<Certificate> lateCertificates, BlockSource blocks) {
    Decision decision = history.getRecords().get(epoch).decision();
    requireState(
        Branch.isCommitted(blocks, decision.winner().computeId()),
        "the surviving branch up to height " + decision.winner().height() + " is not stored");
    for (DisplacedSegment segment : decision.displaced()) {
      requireState(
          !segment.isCommitted() || Branch.find(blocks, segment.tip()) != null,
          "the displaced branch up to height " + segment.tip().height() + " is not stored");
    }
    return new IncidentScope(
        epoch,
        DisplacedBranch.listBranches(history, lateCertificates, blocks).stream()
            .filter(branch -> branch.getEpoch() == epoch)
            .toList(),
        findReplayEnd(decision.winner(), blocks));
  }

  /**
   * Throws {@link DataUnavailableException} unless {@code blocks} reaches back to the start of
   * {@code epoch}. Until then a branch that the decision lacks can be unknown.
   */
  public static void requireBackfill(BlockSource blocks, EpochHistory history, int epoch) {
    if (blocks.getLowestHeight() > history.getStartHeader(epoch).height()) {
      throw new DataUnavailableException(
          "the replica has not fetched its blocks below height "
              + blocks.getLowestHeight()
              + " yet");
    }
  }

  public List<BlockId> listBranchTips() {
    return branches.stream().map(branch -> branch.chain().getLast()).toList();
  }

  private static BlockHeader findReplayEnd(BlockHeader winner, BlockSource blocks) {
    for (long height = winner.height() + 1; ; height++) {
      BlockId id = blocks.getCommittedId(height);
      BlockHeader header = id == null ? null : blocks.getHeader(id);
      if (header == null) {
        throw new IllegalStateException("the replay is not finished at height " + (height - 1));
      }
      if (!header.hasFlag(BlockHeader.REPLAY)) {
        return header;
      }
    }
  }

  private static void requireState(boolean condition, String message) {
    if (!condition) {
      throw new IllegalStateException(message);
    }
  }
}
