package org.zinnia.consensus.engine;

import java.util.ArrayDeque;
import org.zinnia.consensus.batch.BatchWeight;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;

/**
 * The part of a wait that this replica's own disk and processor explain. Reports of other seats do
 * not count: the faulty seats and one slow correct seat would extend a faulty leader's deadline.
 */
final class LocalDelay {
  /**
   * A batch that misses a last block waits for that proposal and its prepare votes, and then for
   * its own proposal and two votes. Each of the five can also wait for a sync that is under way.
   */
  private static final int SYNC_COUNT = 10;

  private static final int MAXIMUM_EXECUTION_COUNT = 4_096;

  private record Execution(long endMillis, int weight, long durationMillis) {}

  private final ReplicaContext context;
  private final Signer signer;
  private final ArrayDeque<Execution> executions = new ArrayDeque<>();

  LocalDelay(ReplicaContext context, Signer signer) {
    this.context = context;
    this.signer = signer;
  }

  /** Notes that {@code block} was built or validated from {@code startMillis} until now. */
  void recordExecution(Block block, long startMillis) {
    long nowMillis = context.getTimeMillis();
    // A leader has no choice in a replay, so a full window of its blocks counts.
    int weight =
        block.header().hasFlag(BlockHeader.REPLAY)
            ? getWeightLimit() / ReplayWait.WINDOW_BLOCK_COUNT
            : Math.max(
                BatchWeight.of(block.getEntryPayload()),
                getWeightLimit() / (4 * BlockSlot.PIPELINE_WINDOW));
    executions.addLast(new Execution(nowMillis, weight, nowMillis - startMillis));
    if (executions.size() > MAXIMUM_EXECUTION_COUNT) {
      executions.removeFirst();
    }
  }

  /**
   * Counts the execution of one share for each seat. That is all that a fair leader orders before a
   * waiting batch, so more junk does not extend the deadline.
   */
  long computeMillis(long waitStartMillis) {
    while (!executions.isEmpty() && executions.getFirst().endMillis <= waitStartMillis) {
      executions.removeFirst();
    }
    // A median would follow a disk that has just become slow only after the deadline.
    long ownMillis = SYNC_COUNT * signer.getMeanSyncMillis();
    int weight = 0;
    for (Execution execution : executions) {
      if (weight >= getWeightLimit()) {
        break;
      }
      weight += execution.weight;
      ownMillis += execution.durationMillis;
    }
    return ownMillis;
  }

  /** Includes a sync that is under way. It changes in steps, because each costs a heartbeat. */
  int computeReportedSyncMillis() {
    long stepMillis = context.getTimeouts().minimumUnitMillis();
    long syncMillis = SYNC_COUNT * signer.getMeanSyncMillis() + signer.getSyncAgeMillis();
    return Math.clamp(syncMillis - syncMillis % stepMillis, 0, Integer.MAX_VALUE);
  }

  private int getWeightLimit() {
    return context.getCommittee().getSize() * BatchWeight.ORIGIN_SHARE;
  }
}
