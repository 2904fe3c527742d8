package org.zinnia.consensus.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;

/**
 * A summary of one replica. {@code unreachable} and {@code provenFaulty} never overlap.
 *
 * @param sinceMillis the wall-clock time at which {@code state} began
 * @param isReadable false while the replica is catching up, or is stale and may lack the last
 *     certified checkpoint
 * @param canCloseEpoch whether its signer state, keys, ledger and disk let it sign an epoch change
 *     once enough peers answer
 * @param leader the bank that leads the view, or -1
 * @param finality how far the final blocks are behind the committed ones
 * @param checkpointMillis the time of the checkpoint's block, or 0
 * @param provenFaulty the banks with a proven key in any epoch and no seat under a newer key
 * @param lowestHeight the lowest stored height; above 0 during a backfill
 * @param signatureGapHeight the lowest height at which a block may lack its entries' signatures,
 *     which are backfilled after a recovery; null if none does
 * @param fetchedBytes the bytes of blocks and state fetched since the start
 */
public record ReplicaStatus(
    ReplicaState state,
    long sinceMillis,
    String reason,
    String nextAction,
    boolean isStale,
    boolean isReadable,
    boolean isSigning,
    boolean canCloseEpoch,
    int epoch,
    long view,
    int leader,
    BlockId committedTip,
    long entryCount,
    Finality finality,
    long checkpointHeight,
    long checkpointMillis,
    Committee committee,
    BankSet unreachable,
    BankSet provenFaulty,
    @Nullable Recovery recovery,
    long lowestHeight,
    @Nullable Long signatureGapHeight,
    long fetchedBytes,
    PaymentWindow payments,
    PaymentIndex.Status paymentIndex) {

  /** The {@code nextAction} of a replica that needs no operator. */
  public static final String NO_ACTION = "None.";

  public enum Phase {
    REPORTING,
    DECIDING,
    RECONCILING,
    REPLAYING
  }

  /**
   * {@code signers} have reported, or have frozen while too few have for anyone to report. With the
   * proven culprits they must number {@code required}.
   */
  public record Recovery(
      Phase phase, BankSet signers, int required, BankSet waitingFor, long blocksRemaining) {}

  /**
   * {@code lagMillis} is the time since the lowest block above {@code height} was committed.
   * Finality is delayed both by crashed replicas and by a fork that is not detected yet.
   */
  public record Finality(long height, long lagMillis, boolean isDelayed) {}

  public boolean isWritable() {
    return state == ReplicaState.ACTIVE && payments.isUpgradeFinal();
  }

  /** Without it the replica casts no prepare vote, does not lead, and reports no id as unused. */
  public boolean hasCompleteIndex() {
    return paymentIndex.isComplete(payments.forgottenHeight());
  }

  /** The other replicas send an excluded one nothing, so their silence shows nothing about them. */
  public boolean isObservingPeers() {
    return state != ReplicaState.EXCLUDED;
  }

  /** Returns {@code unreachable} for a report to an operator or a gateway. */
  public BankSet getObservedUnreachable() {
    return isObservingPeers() ? unreachable : BankSet.EMPTY;
  }

  /**
   * Returns whether the ledger has executed the whole replay, which is not committed yet. The
   * replica then takes batches, so that the leader can propose them directly after the replay.
   */
  public boolean isReplayDerived() {
    return (state == ReplicaState.RECOVERING || state == ReplicaState.RECONFIGURING)
        && recovery != null
        && recovery.phase() == Phase.REPLAYING
        && recovery.blocksRemaining() == 0
        && payments.isUpgradeFinal();
  }
}
