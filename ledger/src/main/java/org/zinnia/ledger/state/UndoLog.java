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

  private record Action(int position, Runnable restoration) {}

  private record BlockActions(long height, List<Action> actions) {}

  private final ArrayDeque<BlockActions> blocks = new ArrayDeque<>();
  private int actionCount;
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

  public void addAction(Runnable restoration) {
    if (blocks.isEmpty() || blocks.getLast().height != height) {
      while (actionCount > RETAINED_ACTION_COUNT
          && blocks.size() > RETAINED_BLOCK_COUNT
          && blocks.getFirst().height <= discardLimitHeight) {
        BlockActions oldest = blocks.removeFirst();
        actionCount -= oldest.actions.size();
        discardedHeight = oldest.height;
      }
      blocks.addLast(new BlockActions(height, new ArrayList<>()));
    }
    blocks.getLast().actions.add(new Action(position, restoration));
    actionCount++;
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
      block.actions.removeLast().restoration.run();
      actionCount--;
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
    actionCount = 0;
  }
}
