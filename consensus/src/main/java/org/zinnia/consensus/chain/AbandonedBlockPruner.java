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
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

/**
 * Drops a commit-voted, abandoned block from future reports once the log has each of its entries
 * with the same outcome. The signer refuses to abandon more blocks than a report can cite, so a
 * long list also drops those from which a replay could take no entry.
 */
public final class AbandonedBlockPruner {
  /** Up to this count a block is still cited as a record of its differing outcomes. */
  private static final int RETAINED_BLOCK_COUNT = SignerState.MAXIMUM_ABANDONED_COUNT / 2;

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
    SignerState state = signer.getState();
    Certificate lock = state.main().lock();
    for (Certificate abandoned : state.abandoned()) {
      if (lock != null && state.abandoned().size() > RETAINED_BLOCK_COUNT) {
        context
            .getEnvironment()
            .runInBackground(
                () -> isSuperseded(context.getStore(), abandoned.getBlockId(), lock.getBlockId()),
                isSuperseded -> {
                  if (isSuperseded) {
                    signer.forgetAbandonedBlock(abandoned);
                  }
                });
      } else if (!differentBlocks.contains(abandoned)) {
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

  /**
   * Returns whether each entry's number is used in the log, or the lock's branch has the entry with
   * the same outcome. The latter needs no commit, so a signer that refuses can resume without one.
   */
  private static boolean isSuperseded(ChainStore store, BlockId tip, BlockId lock) {
    Set<Digest> missingResults = new HashSet<>();
    boolean isReadable =
        visitBranch(
            store,
            tip,
            (batch, index, outcome, _) -> {
              if (store.findEntryHeightOrPending(
                      batch.getGatewayId(index), batch.getSequence(index))
                  < 0) {
                missingResults.add(batch.getContent(index).hashResult(outcome));
              }
            });
    if (isReadable && !missingResults.isEmpty()) {
      visitBranch(store, lock, createRemover(missingResults));
    }
    return isReadable && missingResults.isEmpty();
  }

  private static Verdict compareWithLog(ChainStore store, BlockId tip) {
    Set<Digest> missingResults = new HashSet<>();
    NavigableSet<Long> heights = new TreeSet<>();
    boolean isReadable =
        visitBranch(
            store,
            tip,
            (batch, index, outcome, _) -> {
              missingResults.add(batch.getContent(index).hashResult(outcome));
              heights.add(
                  store.findEntryHeightOrPending(
                      batch.getGatewayId(index), batch.getSequence(index)));
            });
    if (!isReadable) {
      return Verdict.INCOMPLETE;
    }
    for (long height : heights) {
      FullBlock block = height < 0 ? null : store.getCommittedBlock(height);
      if (block == null) {
        return Verdict.INCOMPLETE;
      }
      block.visitResults(createRemover(missingResults));
    }
    return missingResults.isEmpty() ? Verdict.COVERED : Verdict.DIFFERENT;
  }

  /** Visits the uncommitted blocks up to {@code tip}. Returns false if one is unreadable. */
  private static boolean visitBranch(
      ChainStore store, BlockId tip, FullBlock.ResultVisitor visitor) {
    Branch branch = Branch.find(store, tip);
    if (branch == null) {
      return false;
    }
    for (BlockId id : branch.suffix()) {
      FullBlock block = store.getBlock(id);
      if (block == null) {
        return false;
      }
      block.visitResults(visitor);
    }
    return true;
  }

  private static FullBlock.ResultVisitor createRemover(Set<Digest> results) {
    return (batch, index, outcome, _) ->
        results.remove(batch.getContent(index).hashResult(outcome));
  }
}
