package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.TrafficRecord;

/** Checks what honest replicas did while their status showed a conflict. */
final class ConflictCheck {
  private final BankSet honestReplicas;
  private final List<StatusTimeline> timelines;
  private final FirstReceipts receipts;
  private final Verdicts verdicts;

  ConflictCheck(
      BankSet honestReplicas,
      List<StatusTimeline> timelines,
      FirstReceipts receipts,
      Verdicts verdicts) {
    this.receipts = receipts;
    this.honestReplicas = honestReplicas;
    this.timelines = timelines;
    this.verdicts = verdicts;
    for (int replica : honestReplicas.toArray()) {
      checkSamples(replica);
    }
  }

  /**
   * A transfer that was first sent during a freeze of the replica that accepted it must be in a
   * later epoch, and its block must have no receipt before that freeze ends. The transfer's own
   * first receipt can be earlier, from another origin on a branch that was then lost.
   *
   * <p>A replica takes the new epoch's first transfers once it has derived the replay. Faster
   * replicas can save them while it still commits that replay, and has not reached their block.
   */
  void checkAcceptance(TransferTable.Row transfer, int origin, BlockHeader header) {
    long sentMicros = transfer.getSentMicros();
    StatusTimeline.Freeze freeze =
        honestReplicas.contains(origin)
            ? timelines.get(origin).findFreeze(sentMicros, sentMicros)
            : null;
    if (freeze != null) {
      boolean isInFrozenEpoch =
          freeze.first().state() == ReplicaState.CONFLICT
              && header.epoch() <= freeze.first().epoch();
      TrafficRecord.Saved receipt = receipts.findReceipt(header.computeId(), false);
      boolean isSavedDuringFreeze =
          receipt != null
              && freeze.contains(sentMicros, receipt.timeMicros())
              && !timelines
                  .get(origin)
                  .isReplayingBelow(receipt.timeMicros(), header.epoch(), header.height());
      verdicts.checkCase(
          Promise.CONFLICT_REFUSES_WRITES,
          !isInFrozenEpoch && !isSavedDuringFreeze,
          () ->
              "replica %d accepted %s during a conflict; it is at height %d"
                  .formatted(origin, transfer, header.height()));
    }
  }

  /** Beyond the bound for finality, a recovery can displace the replica's checkpoint. */
  void checkRead(TrafficRecord.BalanceRead read, FaultBounds bounds) {
    StatusTimeline.Freeze freeze =
        timelines.get(read.replica()).findFreeze(read.requestMicros(), read.timeMicros());
    if (freeze == null) {
      return;
    }
    verdicts.checkUnconditionalCase(
        Promise.CONFLICT_READS_ARE_STALE,
        read.view().isOfCheckpoint(),
        () -> read + " came during a conflict and is not stale");
    if (!bounds.isBeyondFinalityBound(freeze.first().epoch())
        || freeze.last().checkpointHeight() >= freeze.first().checkpointHeight()) {
      verdicts.checkCase(
          Promise.CONFLICT_READS_ARE_STALE,
          read.view().height() >= freeze.first().checkpointHeight()
              && read.view().height() <= freeze.last().checkpointHeight(),
          () ->
              "%s came during a conflict with certified checkpoints at heights %d to %d"
                  .formatted(
                      read, freeze.first().checkpointHeight(), freeze.last().checkpointHeight()));
      long lowestHeight = findLowestCheckpointHeight(read.requestMicros());
      verdicts.checkCase(
          Promise.CONFLICT_READS_ARE_STALE,
          read.view().height() >= lowestHeight,
          () ->
              "%s is older than the checkpoint at height %d, which every replica that never restarted had"
                  .formatted(read, lowestHeight));
    }
  }

  /** The state between a winner and the end of its replay lacks saved transfers. */
  void checkReplays(Map<Integer, Long> lastReplayHeights, List<TrafficRecord.BalanceRead> reads) {
    for (TrafficRecord.BalanceRead read : reads) {
      if (read.view().height() < lastReplayHeights.getOrDefault(read.view().epoch(), 0L)) {
        verdicts.checkCase(
            Promise.CONFLICT_READS_ARE_STALE,
            read.view().isOfCheckpoint(),
            () -> read + " precedes the end of the replay and is not stale");
      }
    }
    for (int replica : honestReplicas.toArray()) {
      for (StatusSample sample : timelines.get(replica).getSamples()) {
        if (sample.state() == ReplicaState.ACTIVE
            && sample.height() < lastReplayHeights.getOrDefault(sample.epoch(), 0L)) {
          verdicts.checkCase(
              Promise.CONFLICT_READS_ARE_STALE,
              sample.isStale(),
              () ->
                  "replica %d is not stale at height %d, before the end of the replay"
                      .formatted(replica, sample.height()));
        }
      }
    }
  }

  /** A replica's own checkpoint is no bound if it started from an old or empty disk. */
  private long findLowestCheckpointHeight(long timeMicros) {
    return Arrays.stream(honestReplicas.toArray())
        .mapToObj(replica -> timelines.get(replica).findSampleOfFirstProcess(timeMicros))
        .filter(Objects::nonNull)
        .mapToLong(StatusSample::checkpointHeight)
        .min()
        .orElse(0);
  }

  private void checkSamples(int replica) {
    int conflictEpoch = -1;
    for (StatusSample sample : timelines.get(replica).getSamples()) {
      if (sample.state() == ReplicaState.CONFLICT) {
        conflictEpoch = sample.epoch();
      }
      BankSet culprits = sample.provenFaulty().intersect(sample.members());
      if (culprits.size() > Thresholds.getFaultBound(sample.members().size())) {
        verdicts.checkCase(
            Promise.CONFLICT_REFUSES_WRITES,
            sample.state() != ReplicaState.ACTIVE,
            () -> "replica " + replica + " is writable with proof against the members " + culprits);
      }
      if (sample.isFrozen()) {
        verdicts.checkCase(
            Promise.CONFLICT_READS_ARE_STALE,
            sample.isStale(),
            () -> "replica " + replica + " is in state " + sample.state() + " and not stale");
      }
      if (sample.epoch() == conflictEpoch) {
        verdicts.checkCase(
            Promise.CONFLICT_REFUSES_WRITES,
            sample.state() != ReplicaState.ACTIVE,
            () ->
                "replica "
                    + replica
                    + " is writable in epoch "
                    + sample.epoch()
                    + " after a conflict in that epoch");
      }
    }
  }
}
