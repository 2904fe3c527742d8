package org.zinnia.ledger.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The actions that restore what an entry has overwritten, where the entry's own bytes do not tell.
 * An ordinary transfer adds none. The log is not replicated state.
 */
public final class UndoLog {
  /** Beyond this many actions, those of the oldest blocks are discarded. */
  public static final int RETAINED_ACTION_COUNT = 262_144;

  /** The newest blocks with actions that always stay. It exceeds the uncommitted ones. */
  public static final int RETAINED_BLOCK_COUNT = 320;

  /** A large action counts as so many, which bounds them at {@link #RETAINED_BLOCK_COUNT}. */
  private static final int LARGE_ACTION_WEIGHT = RETAINED_ACTION_COUNT / RETAINED_BLOCK_COUNT;

  private record Action(int position, int weight, Runnable restoration) {}

  private record BlockActions(long height, List<Action> actions) {}

  private final ArrayDeque<BlockActions> blocks = new ArrayDeque<>();
  private long totalWeight;
  private long discardedHeight;
  private long discardLimitHeight = Long.MAX_VALUE;
  private long height;
  private int position;

  /** Selects the block that is executed or undone next. */
  public void selectBlock(long blockHeight) {
    height = blockHeight;
    position = -1;
  }

  /**
   * Selects the entry that is executed next. {@code entryPosition} counts only the earlier entries
   * that were not skipped, so it is the same in a whole and in a content-only block.
   */
  public void selectEntry(int entryPosition) {
    position = entryPosition;
  }

  /** Keeps all actions of the blocks above {@code blockHeight}, whatever their number. */
  public void setDiscardLimit(long blockHeight) {
    discardLimitHeight = blockHeight;
  }

  /** Returns false while {@link #setDiscardLimit} keeps some blocks' actions. */
  public boolean isBounded() {
    return discardLimitHeight == Long.MAX_VALUE;
  }

  /** For a {@code restoration} that references kilobytes. */
  public void addLargeAction(Runnable restoration) {
    addAction(LARGE_ACTION_WEIGHT, restoration);
  }

  public void addAction(Runnable restoration) {
    addAction(1, restoration);
  }

  private void addAction(int weight, Runnable restoration) {
    if (blocks.isEmpty() || blocks.getLast().height != height) {
      while (totalWeight > RETAINED_ACTION_COUNT
          && blocks.size() > RETAINED_BLOCK_COUNT
          && blocks.getFirst().height <= discardLimitHeight) {
        BlockActions oldest = blocks.removeFirst();
        totalWeight -= oldest.actions.stream().mapToLong(Action::weight).sum();
        discardedHeight = oldest.height;
      }
      blocks.addLast(new BlockActions(height, new ArrayList<>()));
    }
    blocks.getLast().actions.add(new Action(position, weight, restoration));
    totalWeight += weight;
  }

  /**
   * Runs and removes the selected block's actions from {@code entryPosition} on, newest first.
   * Those that preceded its first entry have position -1.
   */
  public void runActions(int entryPosition) {
    BlockActions block = blocks.peekLast();
    if (block == null || block.height != height) {
      return;
    }
    while (!block.actions.isEmpty() && block.actions.getLast().position >= entryPosition) {
      Action action = block.actions.removeLast();
      action.restoration.run();
      totalWeight -= action.weight;
    }
    if (block.actions.isEmpty()) {
      blocks.removeLast();
    }
  }

  /** Returns the highest block whose actions were discarded, or 0. */
  public long getDiscardedHeight() {
    return discardedHeight;
  }

  public void clear() {
    blocks.clear();
    totalWeight = 0;
  }
}
