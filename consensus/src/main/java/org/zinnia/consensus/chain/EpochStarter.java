package org.zinnia.consensus.chain;

import java.util.List;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;

/** Moves the ledger into the next epoch once the committed tip is that epoch's starting block. */
record EpochStarter(
    ReplicaContext context, Executor executor, BlockFetcher fetcher, RecoveryPreview preview) {
  /**
   * Starts each epoch whose starting block is the committed tip. Returns false while blocks for its
   * replay are missing.
   */
  boolean beginEpochs() {
    while (!executor.isReconciled()) {
      EpochRecord record = context.getHistory().getRecords().get(executor.getLedger().getEpoch());
      Decision decision = record.decision();
      if (!decision.winner().equals(executor.getCommittedHeader())) {
        return true;
      }
      ReplayPlan plan =
          ReplayPlan.of(record, context.getHistory())
              .retainSegments(executor.getLedger().getForgottenHeight());
      boolean isComplete = true;
      for (DisplacedSegment segment : plan.displaced()) {
        Branch branch =
            fetcher.getDownload(segment.tip(), decision.findSigners(segment.tip())).pollBlocks();
        isComplete &=
            branch != null && (plan.rules() != RuleVersion.ORIGINAL || pollWholeBlocks(branch));
      }
      if (!isComplete || preview.isReplayBusy()) {
        return false;
      }
      ReplayCopy replay = preview.takeReplay();
      if (replay != null) {
        executor.beginEpoch(replay);
      } else if (!executor.tryBeginEpoch(record)) {
        return false;
      }
    }
    return true;
  }

  private boolean pollWholeBlocks(Branch branch) {
    List<BlockId> ids =
        branch.suffix().stream().filter(id -> !context.getStore().hasWholeBlock(id)).toList();
    fetcher.requestWholeBlocks(ids, BankSet.EMPTY);
    return ids.isEmpty();
  }
}
