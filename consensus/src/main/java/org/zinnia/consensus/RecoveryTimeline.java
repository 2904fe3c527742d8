package org.zinnia.consensus;

import java.util.EnumSet;
import java.util.Set;
import org.zinnia.consensus.api.RecoveryStep;
import org.zinnia.consensus.api.RecoveryStep.Kind;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;

/** Tells the listener when a recovery reaches each step. It changes nothing. */
final class RecoveryTimeline {
  private final ReplicaParts parts;
  private final EpochManager epochs;
  private final ReplicaContext context;
  private final Set<Kind> reachedSteps = EnumSet.noneOf(Kind.class);
  private int recoveredEpoch;
  private int closingEpoch = -1;
  private long startMillis;
  private long startFetchedBytes;

  RecoveryTimeline(ReplicaParts parts, EpochManager epochs) {
    this.parts = parts;
    this.epochs = epochs;
    context = parts.context;
    boolean isRecovering = !parts.committer.isReconciled() || parts.executor.isReplaying();
    recoveredEpoch = context.getEpoch() - (isRecovering ? 1 : 0);
  }

  void reportSteps() {
    EpochChange change = epochs.getChange();
    if (change != null) {
      beginRecovery(context.getEpoch());
      reportEpochChange(change);
    } else if (recoveredEpoch < context.getEpoch()) {
      beginRecovery(context.getEpoch() - 1);
      reportReplay();
    }
  }

  private void beginRecovery(int epoch) {
    if (closingEpoch != epoch) {
      closingEpoch = epoch;
      reachedSteps.clear();
      startMillis = context.getTimeMillis();
      startFetchedBytes = parts.fetcher.getFetchedBytes();
    }
  }

  private void reportEpochChange(EpochChange change) {
    reportStep(Kind.FROZEN, true);
    reportStep(Kind.REPORT_SIGNED, change.getOwnReport() != null);
    reportStep(Kind.REPORTS_SUFFICIENT, change.getPhase() == ReplicaStatus.Phase.DECIDING);
    reportStep(Kind.FIRST_BLOCK_FETCHED, parts.fetcher.getFetchedBytes() > startFetchedBytes);
    reportStep(Kind.BRANCHES_STORED, change.hasHeldBranches());
    reportStep(Kind.DECISION_PREPARED, change.getConsensus().getHighestPrepare() != null);
  }

  private void reportReplay() {
    reportStep(Kind.EPOCH_RECORD_ADOPTED, true);
    if (parts.committer.isReconciled()) {
      reportStep(Kind.WINNER_COMMITTED, true);
      reportStep(Kind.REPLAY_PREPARED, parts.executor.isReplayPrepared());
      reportStep(
          Kind.REPLAY_STARTED,
          parts.executor.streamSpeculativeBlocks().anyMatch(RecoveryTimeline::isReplayBlock));
      reportStep(Kind.REPLAY_EXECUTED, !parts.executor.isReplayingAtHead());
      if (!parts.executor.isReplaying()) {
        reportStep(Kind.REPLAY_COMMITTED, true);
        recoveredEpoch = context.getEpoch();
      }
    }
  }

  private static boolean isReplayBlock(FullBlock block) {
    return block.getHeader().hasFlag(BlockHeader.REPLAY);
  }

  private void reportStep(Kind kind, boolean isReached) {
    if (isReached && reachedSteps.add(kind)) {
      context
          .getListener()
          .onRecoveryStep(
              new RecoveryStep(
                  kind,
                  context.getTimeMillis() - startMillis,
                  parts.executor.getCommittedId().height(),
                  epochs.getConsensus().getLeader(),
                  parts.fetcher.getFetchedBytes() - startFetchedBytes));
    }
  }
}
