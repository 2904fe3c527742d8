package org.zinnia.consensus.chain;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Report;

/**
 * Drops a commit-voted, abandoned block from future reports once the log has each of its entries
 * with the same outcome, or once it forks below a final forgotten height, which no replay takes.
 * The signer refuses to abandon more blocks than a report can cite, so a long list also drops those
 * from which a replay could take no entry.
 */
public final class AbandonedBlockPruner {
  /** Up to this count a block is still cited as a record of its differing outcomes. */
  private static final int RETAINED_BLOCK_COUNT = SignerState.MAXIMUM_ABANDONED_COUNT / 2;

  private enum Verdict {
    COVERED,
    DIFFERENT,
    INCOMPLETE
  }

  /** An entry and its outcome. The same payment can come through any gateway of its bank. */
  private record Result(EntryKey key, Operation operation, Outcome outcome)
      implements Comparable<Result> {
    static Result of(Batch batch, int index, Outcome outcome) {
      return new Result(batch.getKey(index), batch.getOperation(index), outcome);
    }

    /** A hash table uses this order if a sender chooses ids with equal hash codes. */
    @Override
    public int compareTo(Result other) {
      return key.compareTo(other.key);
    }
  }

  private final ReplicaContext context;
  private final Signer signer;
  private final LongSupplier finalForgottenHeight;
  private final IntervalTimer timer;
  private final Set<Certificate> differentBlocks =
      BoundedMap.createSet(Report.Body.MAXIMUM_BRANCH_COUNT);

  public AbandonedBlockPruner(
      ReplicaContext context, Signer signer, LongSupplier finalForgottenHeight) {
    this.finalForgottenHeight = finalForgottenHeight;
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
      if (isForgotten(abandoned.getBlockId())) {
        signer.forgetAbandonedBlock(abandoned);
      } else if (lock != null && state.abandoned().size() > RETAINED_BLOCK_COUNT) {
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

  private boolean isForgotten(BlockId tip) {
    long forgottenHeight = finalForgottenHeight.getAsLong();
    Branch branch = forgottenHeight == 0 ? null : Branch.find(context.getStore(), tip);
    // A branch forks below its tip, also if its blocks are lost.
    return (branch == null ? tip.height() - 1 : branch.forkHeight()) < forgottenHeight;
  }

  /**
   * Returns the height of the block that has used {@code key}, or a negative value. The index can
   * still have a use up to {@code forkHeight}, which the abandoned branch had forgotten.
   */
  private static long findEntryHeight(ChainStore store, EntryKey key, long forkHeight) {
    if (key.id().isSequence()) {
      return store.findEntryHeightOrPending(key.owner(), key.id().low());
    }
    long tipHeight = Objects.requireNonNull(store.getCommittedTip()).height();
    return store
                .getPaymentIndex()
                .findPayment(PaymentKey.ofId(key.owner(), key.id()), forkHeight + 1, tipHeight)
            instanceof StoreRead.Present<LogPosition>(LogPosition position)
        ? position.height()
        : -1;
  }

  /**
   * Returns whether each entry's id is used in the log, or the lock's branch has the entry with the
   * same outcome. The latter needs no commit, so a signer that refuses can resume without one.
   */
  private static boolean isSuperseded(ChainStore store, BlockId tip, BlockId lock) {
    Set<Result> missingResults = new HashSet<>();
    Branch branch = Branch.find(store, tip);
    boolean isReadable =
        branch != null
            && visitBranch(
                store,
                branch,
                (batch, index, outcome, _) -> {
                  if (findEntryHeight(store, batch.getKey(index), branch.forkHeight()) < 0) {
                    missingResults.add(Result.of(batch, index, outcome));
                  }
                });
    Branch lockBranch = isReadable && !missingResults.isEmpty() ? Branch.find(store, lock) : null;
    if (lockBranch != null) {
      visitBranch(store, lockBranch, createRemover(missingResults));
    }
    return isReadable && missingResults.isEmpty();
  }

  private static Verdict compareWithLog(ChainStore store, BlockId tip) {
    Set<Result> missingResults = new HashSet<>();
    NavigableSet<Long> heights = new TreeSet<>();
    Branch branch = Branch.find(store, tip);
    boolean isReadable =
        branch != null
            && visitBranch(
                store,
                branch,
                (batch, index, outcome, _) -> {
                  missingResults.add(Result.of(batch, index, outcome));
                  heights.add(findEntryHeight(store, batch.getKey(index), branch.forkHeight()));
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

  /** Visits the uncommitted blocks of {@code branch}. Returns false if one is unreadable. */
  private static boolean visitBranch(
      ChainStore store, Branch branch, FullBlock.ResultVisitor visitor) {
    for (BlockId id : branch.suffix()) {
      FullBlock block = store.getBlock(id);
      if (block == null) {
        return false;
      }
      block.visitResults(visitor);
    }
    return true;
  }

  private static FullBlock.ResultVisitor createRemover(Set<Result> results) {
    return (batch, index, outcome, _) -> results.remove(Result.of(batch, index, outcome));
  }
}
