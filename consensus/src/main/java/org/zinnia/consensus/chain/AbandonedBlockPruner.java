package org.zinnia.consensus.chain;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

/**
 * Drops a commit-voted, abandoned block from future reports once the log has each of its entries
 * with the same outcome.
 */
public final class AbandonedBlockPruner {
  private enum Verdict {
    COVERED,
    DIFFERENT,
    INCOMPLETE
  }

  private final ReplicaContext context;
  private final Signer signer;
  private final IntervalTimer timer;
  private final Set<Certificate> differentBlocks =
      BoundedMap.createSet(Report.Body.MAXIMUM_BRANCH_COUNT);

  public AbandonedBlockPruner(ReplicaContext context, Signer signer) {
    this.context = context;
    this.signer = signer;
    timer = new IntervalTimer(context.getConfig().checkpointIntervalMillis());
  }

  /** Call this periodically while the epoch is not frozen. */
  public void runTimers() {
    if (!timer.tryRestart(context.getTimeMillis())) {
      return;
    }
    for (Certificate abandoned : signer.getState().abandoned()) {
      if (!differentBlocks.contains(abandoned)) {
        context
            .getEnvironment()
            .runInBackground(
                () -> compareWithLog(context.getStore(), abandoned.getBlockId()),
                verdict -> {
                  if (verdict == Verdict.COVERED) {
                    signer.forgetAbandonedBlock(abandoned);
                  } else if (verdict == Verdict.DIFFERENT) {
                    differentBlocks.add(abandoned);
                  }
                });
      }
    }
  }

  private static Verdict compareWithLog(ChainStore store, BlockId tip) {
    Branch branch = Branch.find(store, tip);
    if (branch == null) {
      return Verdict.INCOMPLETE;
    }
    Set<Digest> missingResults = new HashSet<>();
    NavigableSet<Long> heights = new TreeSet<>();
    for (BlockId id : branch.suffix()) {
      FullBlock block = store.getBlock(id);
      if (block == null) {
        return Verdict.INCOMPLETE;
      }
      block.visitResults(
          (batch, index, outcome, _) -> {
            missingResults.add(batch.getEntry(index).content().hashResult(outcome));
            heights.add(store.findEntryHeight(batch.getGatewayId(index), batch.getSequence(index)));
          });
    }
    for (long height : heights) {
      FullBlock block = height < 0 ? null : store.getCommittedBlock(height);
      if (block == null) {
        return Verdict.INCOMPLETE;
      }
      block.visitResults(
          (batch, index, outcome, _) ->
              missingResults.remove(batch.getEntry(index).content().hashResult(outcome)));
    }
    return missingResults.isEmpty() ? Verdict.COVERED : Verdict.DIFFERENT;
  }
}
