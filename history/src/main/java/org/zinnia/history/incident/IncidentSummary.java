package org.zinnia.history.incident;

import java.util.List;
import org.zinnia.protocol.chain.BlockId;

/**
 * What became of the displaced entries, as of the block {@code end}.
 *
 * @param unusedCount the reverted entries whose key is unused, so that their bank may submit them
 *     again
 * @param netChanges by bank, then by currency; only those with a reverted debit or credit
 */
public record IncidentSummary(
    BlockId end,
    List<BlockId> branchTips,
    long keptCount,
    long replayedCount,
    long revertedCount,
    long unusedCount,
    List<NetChange> netChanges) {

  /**
   * The effect of the displaced transfers on one bank's accounts in the surviving history, minus
   * the effect that their displaced receipts stated.
   *
   * @param amount minor units in decimal, because a sum can exceed 64 bits
   * @param transferCount the transfers that contribute to {@code amount}
   */
  public record NetChange(int bank, int currency, String amount, long transferCount) {}

  public IncidentSummary withNetChanges(List<NetChange> changes) {
    return new IncidentSummary(
        end, branchTips, keptCount, replayedCount, revertedCount, unusedCount, changes);
  }

  public boolean isCurrent(IncidentScope scope) {
    return end.equals(scope.end().computeId()) && branchTips.equals(scope.listBranchTips());
  }
}
