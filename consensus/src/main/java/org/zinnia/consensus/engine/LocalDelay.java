package org.zinnia.consensus.engine;

import java.util.ArrayDeque;
import org.zinnia.consensus.batch.BatchWeight;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

/** The part of a wait that the disks and processors of this replica and of a quorum explain. */
final class LocalDelay {
  /**
   * A batch that misses a last block waits for that proposal and its prepare votes, and then for
   * its own proposal and two votes. Each of the five can also wait for a sync that is under way.
   */
  private static final int SYNC_COUNT = 10;

  /** A new leader needs the slowest seat of a quorum for its view, two votes and the backlog. */
  private static final int QUORUM_DELAY_COUNT = 4;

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
    long ownMillis = Math.max(SYNC_COUNT * signer.getMeanSyncMillis(), computeQuorumSyncMillis());
    ownMillis += computeQuorumQueueMillis();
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

  /**
   * Every quorum has a seat whose disk is at least this slow, and so has one correct seat. The
   * limit keeps one stalled disk from protecting a leader for which the faulty seats vote.
   */
  private long computeQuorumSyncMillis() {
    Timeouts timeouts = context.getTimeouts();
    int faultBound = Thresholds.getFaultBound(context.getCommittee().getSize());
    long syncMillis = 2 * timeouts.getDeadlineMillis(0);
    while (syncMillis > 0 && countSlowDisks(syncMillis) <= faultBound) {
      syncMillis -= timeouts.unitMillis();
    }
    return syncMillis;
  }

  /**
   * Faulty origins can load the quorum, so its delay counts only while a correct seat also reports
   * that its machine is slow. Every quorum then has a slow seat.
   */
  private long computeQuorumQueueMillis() {
    BankSet slowSeats =
        context.getPeers().findSeats(peer -> peer.getState() != null && peer.getState().isSlow());
    int slowCount = slowSeats.size() + (context.getSlowness().isSlow() ? 1 : 0);
    return slowCount > Thresholds.getFaultBound(context.getCommittee().getSize())
        ? Math.min(
            QUORUM_DELAY_COUNT * context.getQuorumDelayMillis(),
            context.getTimeouts().getDeadlineMillis(0))
        : 0;
  }

  private int countSlowDisks(long syncMillis) {
    return context
        .getPeers()
        .findSeats(
            peer -> peer.getState() != null && peer.getState().syncDelayMillis() >= syncMillis)
        .size();
  }

  private int getWeightLimit() {
    return context.getCommittee().getSize() * BatchWeight.ORIGIN_SHARE;
  }
}
