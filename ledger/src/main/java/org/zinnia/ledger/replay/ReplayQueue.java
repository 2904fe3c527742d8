package org.zinnia.ledger.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.BlockContext;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.execution.BlockVerdicts;
import org.zinnia.ledger.payments.WinnerHits;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.entry.Batch;

/**
 * The replays of successive decisions. Each one finishes, retry passes included, before the next
 * starts. A replay block that a later epoch change displaces is therefore derived again with the
 * same outcomes.
 *
 * <p>The approvals of a closed epoch expire when its replay has finished, so that displaced
 * approvals still count together with the winner's.
 */
public final class ReplayQueue {
  /** {@code restoreApprovals} is null unless the block ended their epoch's replay. */
  private record ExecutedBlock(Replay replay, @Nullable Runnable restoreApprovals) {}

  private final LedgerState state;
  private final BlockExecutor executor;

  /** Finished replays stay until the next epoch, because their blocks can be undone. */
  private final List<Replay> replays = new ArrayList<>();

  /** The replays whose end expires the approvals, with the number of banks from then on. */
  private final Map<Replay, Integer> approvalExpiringReplays = new HashMap<>();

  /** The replay blocks of this epoch. They are the epoch's first blocks. */
  private final List<ExecutedBlock> executedBlocks = new ArrayList<>();

  private @Nullable ReplayBlock nextBlock;

  public ReplayQueue(LedgerState state, BlockExecutor executor) {
    this.state = state;
    this.executor = executor;
  }

  public void beginEpoch(ReplayIndex index) {
    RuleVersion rules = index.getBlocks().getPlan().rules();
    replays.removeIf(Replay::isFinished);
    replays.forEach(Replay::discardPendingBlocks);
    approvalExpiringReplays.keySet().retainAll(replays);
    executedBlocks.clear();
    nextBlock = null;
    if (index.getBlocks().getBlockCount() > 0) {
      Replay replay = index.createReplay(state, executor);
      replays.forEach(earlier -> earlier.addSuccessor(replay));
      replays.add(replay);
    }
    int bankCount =
        state.getBanks().size() + index.getBlocks().getPlan().bankChanges().newMembers().size();
    if (rules != RuleVersion.ORIGINAL && replays.isEmpty()) {
      state.expireApprovals(bankCount);
    } else if (rules != RuleVersion.ORIGINAL) {
      approvalExpiringReplays.put(replays.getLast(), bankCount);
    }
  }

  public boolean isEmpty() {
    return replays.isEmpty() || replays.getLast().isFinished();
  }

  public long getBlocksRemaining() {
    return replays.stream().mapToLong(Replay::getBlocksRemaining).sum();
  }

  /** Returns the context of the next replay block, which is at {@code height}. */
  public BlockContext createContext(long height) {
    ReplayPlan plan = getCurrentReplay().getBlocks().getPlan();
    return new BlockContext(height, plan.winner().timestampMillis(), plan.rules(), true);
  }

  public boolean isPrepared() {
    return isEmpty() || getCurrentReplay().isPrepared();
  }

  public void prepareReplay(int entryCount) {
    getCurrentReplay().indexBlocks(entryCount);
  }

  public ReplayBlock getNextBlock(int epoch) {
    if (nextBlock == null) {
      nextBlock = getCurrentReplay().createNextBlock(epoch);
    }
    return nextBlock;
  }

  public Runnable prepareReadAhead(
      int epoch, Supplier<Function<List<Batch>, WinnerHits>> searches) {
    return getCurrentReplay().prepareReadAhead(epoch, getNextBlock(epoch), searches);
  }

  public byte[] executeBlock(ReplayBlock block, BlockVerdicts verdicts) {
    Replay replay = getCurrentReplay();
    nextBlock = null;
    byte[] outcomes = replay.executeBlock(block, verdicts);
    Integer bankCount = replay.isFinished() ? approvalExpiringReplays.get(replay) : null;
    executedBlocks.add(
        new ExecutedBlock(replay, bankCount == null ? null : state.expireApprovals(bankCount)));
    return outcomes;
  }

  /** Call this before undoing the entries of block {@code blockIndex} of the epoch. */
  public void undoBlock(long blockIndex) {
    nextBlock = null;
    if (blockIndex < executedBlocks.size()) {
      ExecutedBlock block = executedBlocks.removeLast();
      block.replay.rewindCursor();
      if (block.restoreApprovals != null) {
        block.restoreApprovals.run();
      }
    }
  }

  private Replay getCurrentReplay() {
    return replays.stream()
        .filter(replay -> !replay.isFinished())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("the replay queue is empty"));
  }
}
