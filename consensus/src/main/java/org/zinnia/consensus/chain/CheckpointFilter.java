package org.zinnia.consensus.chain;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;

/**
 * Selects the checkpoint blocks whose state is kept. A leader can mark every block, and a replica
 * that followed it would drop each state before its certificate arrives. The first checkpoint in
 * each second of block time is selected by all replicas alike.
 */
final class CheckpointFilter {
  private static final long PERIOD_MILLIS = 1_000;

  private final long minimumGapMillis;
  private @Nullable BlockHeader previous;
  private long previousMillis;

  CheckpointFilter(long checkpointIntervalMillis) {
    minimumGapMillis = Math.min(PERIOD_MILLIS, checkpointIntervalMillis / 2);
  }

  /** Call this for each block in the order of execution. Returns whether to take a snapshot. */
  boolean admitBlock(BlockHeader header, long nowMillis) {
    if (!header.isCheckpoint()) {
      return false;
    }
    boolean isAdmitted =
        previous == null
            || header.height() <= previous.height()
            || header.timestampMillis() / PERIOD_MILLIS
                != previous.timestampMillis() / PERIOD_MILLIS
            // Block time stands still after the clocks are set back.
            || nowMillis - previousMillis >= minimumGapMillis;
    previous = header;
    previousMillis = nowMillis;
    return isAdmitted;
  }
}
