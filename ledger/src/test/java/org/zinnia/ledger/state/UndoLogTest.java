package org.zinnia.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UndoLogTest {
  @Test
  void discardsOnlyOldBlocksAndOnlyBeyondItsCapacity() {
    UndoLog log = new UndoLog();
    int[] runCount = {0};
    int blockCount = 2 * UndoLog.RETAINED_BLOCK_COUNT;
    int actionsPerBlock = 2 * UndoLog.RETAINED_ACTION_COUNT / UndoLog.RETAINED_BLOCK_COUNT;
    for (int height = 1; height <= blockCount; height++) {
      log.selectBlock(height);
      for (int count = 0; count < actionsPerBlock; count++) {
        log.addAction(() -> runCount[0]++);
      }
    }
    for (int height = blockCount; height > 0; height--) {
      log.selectBlock(height);
      log.runActions(-1);
    }

    assertThat(log.getDiscardedHeight()).isEqualTo(blockCount - UndoLog.RETAINED_BLOCK_COUNT - 1);
    assertThat(runCount[0]).isEqualTo((UndoLog.RETAINED_BLOCK_COUNT + 1) * actionsPerBlock);
  }
}
