package org.zinnia.ledger.replay;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.signature.SignatureVerdicts;

/**
 * The replays of successive decisions. Each one finishes, retry passes included, before the next
 * starts. A replay block that a later epoch change displaces is therefore derived again with the
 * same outcomes.
 */
public final class ReplayQueue {
  /** Finished replays stay until the next epoch, because their blocks can be undone. */
  private final List<Replay> replays = new ArrayList<>();

  /** The replay of each replay block of this epoch. They are the epoch's first blocks. */
  private final List<Replay> replayByBlock = new ArrayList<>();

  private @Nullable ReplayBlock nextBlock;

  public void beginEpoch(@Nullable Replay replay) {
    replays.removeIf(Replay::isFinished);
    replayByBlock.clear();
    nextBlock = null;
    if (replay != null) {
      replays.add(replay);
    }
  }

  public boolean isEmpty() {
    return replays.isEmpty() || replays.getLast().isFinished();
  }

  public long getBlocksRemaining() {
    return replays.stream().mapToLong(Replay::getBlocksRemaining).sum();
  }

  public boolean isPrepared() {
    return isEmpty() || getCurrentReplay().getRepaymentIndex().isComplete();
  }

  public void prepareReplay(int entryCount) {
    getCurrentReplay().getRepaymentIndex().indexBlocks(entryCount);
  }

  public ReplayBlock getNextBlock(int epoch) {
    if (nextBlock == null) {
      nextBlock = getCurrentReplay().createNextBlock(epoch);
    }
    return nextBlock;
  }

  public byte[] executeBlock(ReplayBlock block, SignatureVerdicts verdicts) {
    Replay replay = getCurrentReplay();
    nextBlock = null;
    replayByBlock.add(replay);
    return replay.executeBlock(block, verdicts);
  }

  /** Rewinds the cursor if the undone block, {@code blockIndex} of its epoch, is a replay block. */
  public void undoBlock(long blockIndex) {
    nextBlock = null;
    if (blockIndex < replayByBlock.size()) {
      replayByBlock.removeLast().rewindCursor();
    }
  }

  private Replay getCurrentReplay() {
    return replays.stream()
        .filter(replay -> !replay.isFinished())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("the replay queue is empty"));
  }
}
