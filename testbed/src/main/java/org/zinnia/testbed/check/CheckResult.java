package org.zinnia.testbed.check;

import java.util.List;
import java.util.Map;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;

/**
 * The verdicts and figures of one run.
 *
 * @param feedLag from the first receipt of a block until a feed of saved events delivered it
 * @param changePauseSeconds how long each committee change paused writes
 * @param stoppedReplicas the honest replicas that were not running at the end
 * @param history the verified epochs
 * @param proofs the valid proofs that honest replicas hold
 * @param timelines one for each replica
 */
public record CheckResult(
    CheckInput input,
    RunWindow window,
    Verdicts verdicts,
    TrafficFigures traffic,
    RecoveryFigures recovery,
    BankLatencies feedLag,
    FinalityFigures finality,
    CatchUpFigures catchUp,
    List<Double> changePauseSeconds,
    Cost cost,
    PhaseFigures phases,
    Reconciliation reconciliation,
    BankSet excludedReplicas,
    BankSet stoppedReplicas,
    Map<ReplicaState, Long> refusalCounts,
    long tipHeight,
    EpochHistory history,
    List<Proof> proofs,
    List<StatusTimeline> timelines) {

  /** CPU and evidence cover the time after the warm-up. Replica figures are of honest replicas. */
  public record Cost(
      double meanReplicaCpuMicros,
      long loadCpuMicros,
      long peakResidentBytes,
      long evidenceBytes,
      double meanGroupSize,
      double entriesPerTransfer,
      List<ProcessFigures> replicas,
      List<ProcessFigures> shards) {}

  /** The transfers for which a gateway holds a receipt of a displaced block. */
  public record Reconciliation(
      boolean hasConflictingReceipts, long keptCount, long replayedCount, long revertedCount) {}

  public boolean isPassed() {
    return verdicts.getViolations().isEmpty();
  }
}
