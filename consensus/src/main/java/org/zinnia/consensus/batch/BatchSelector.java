package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.entry.Batch;

/**
 * Fills a leader's blocks by self-clocked fair queueing of the origins' weight. An origin's finish
 * tag carries over to the next block, so neither small nor large batches gain an advantage.
 */
public final class BatchSelector {
  /** The lookups of a backlog expire together, so this many of an origin are repeated at once. */
  private static final int LOOKUP_COUNT = 16;

  /** The margin below the block limit absorbs the variation of the arrivals. */
  private static final int TARGET_WEIGHT = BatchWeight.BLOCK_LIMIT * 9 / 10;

  private final ReplicaContext context;
  private final BatchPool pool;
  private final SignatureRefresher refresher;
  private final LookupRefresher lookups;
  private long virtualTime;

  /** A lower bound of the weight that did not fit the last block. */
  private int remainingWeight;

  public BatchSelector(
      ReplicaContext context,
      BatchPool pool,
      SignatureRefresher refresher,
      LookupRefresher lookups) {
    this.lookups = lookups;
    this.refresher = refresher;
    this.context = context;
    this.pool = pool;
  }

  /**
   * A new leader does not know which origins withhold batches, and has a backlog to commit within
   * the deadline. So it starts with due batches, which shows those origins before a voter fetches.
   */
  public void beginTakeover() {
    long endMillis = context.getTimeMillis() + context.getTimeouts().getDeadlineMillis(0);
    for (int origin : context.getCommittee().getBanks().toArray()) {
      pool.getQueue(origin).requireDueBatches(endMillis);
    }
  }

  /**
   * Returns the time after the last selection at which the next block is nearly full, at most
   * {@code limitMillis}. An earlier block would cost as many votes, syncs and proofs for fewer
   * entries, and a later one would start a burst of blocks on all replicas at once.
   */
  public long computeIntervalMillis(long limitMillis) {
    long fillMillis = pool.getThroughput().estimateCommitMillis(TARGET_WEIGHT);
    // Arrivals are uneven, so the blocks are full only while a short queue remains.
    return remainingWeight == 0
        ? Math.min(limitMillis, 2 * fillMillis)
        : Math.min(limitMillis, fillMillis)
            * Math.max(0, TARGET_WEIGHT - remainingWeight)
            / TARGET_WEIGHT;
  }

  /**
   * Returns the batches of the block at {@code height}, which the caller must execute.
   *
   * @param unprepared the batches of the ancestors that have no prepare certificate
   * @param epochBlockCount how many blocks of this epoch are committed
   */
  public List<Batch> selectBatches(long height, Stream<Batch> unprepared, long epochBlockCount) {
    Selection selection = new Selection(height, pool.getCommitted().isComplete(epochBlockCount));
    unprepared.forEach(selection::addUnprepared);
    pool.getQueues().forEach(selection::addCandidate);
    List<Batch> selected = new ArrayList<>();
    SignatureRefresher.BlockCheck signatures = refresher.startCheck();
    int weight = 0;
    PooledBatch next;
    while ((next = selection.candidates.poll()) != null
        && weight + BatchWeight.of(next.batch) <= BatchWeight.BLOCK_LIMIT) {
      OriginQueue queue = pool.getQueue(next);
      // Other origins may have used up the allowance since this batch became a candidate.
      if (!next.isDue() && !selection.allowance.hasCapacity(next)) {
        queue.finishTag = 0;
        continue;
      }
      // Ending the block here would turn a backlog of checks into many small blocks.
      if (!next.isChecked) {
        pool.getSignatureQueue().addProposedBatch(next);
        continue;
      }
      // Passing over this batch would let later key changes keep its verdicts stale for good.
      if (!signatures.pollVerdicts(next.batch)) {
        break;
      }
      if (!lookups.pollLookup(next.batch)) {
        queue.listCheckedBatches(LOOKUP_COUNT).forEach(pooled -> lookups.pollLookup(pooled.batch));
        continue;
      }
      weight += BatchWeight.of(next.batch);
      selected.add(next.batch);
      selection.addUnprepared(next.batch);
      pool.setOrdered(next, true);
      selection.allowance.invalidateCost(queue);
      virtualTime = Math.max(virtualTime, queue.finishTag);
      queue.finishTag = 0;
      selection.addCandidate(queue);
    }
    remainingWeight = 0;
    for (; next != null && remainingWeight < TARGET_WEIGHT; next = selection.candidates.poll()) {
      remainingWeight += Math.max(BatchWeight.of(next.batch), pool.getQueue(next).sumDueWeight());
    }
    return selected;
  }

  private final class Selection {
    final PriorityQueue<PooledBatch> candidates =
        new PriorityQueue<>(
            Comparator.<PooledBatch>comparingLong(pooled -> pool.getQueue(pooled).finishTag)
                .thenComparingLong(pooled -> pooled.sequence));
    final NotDueBatchQuota allowance = new NotDueBatchQuota(context, pool);
    private final Map<Integer, Integer> unpreparedCosts = new HashMap<>();
    private final long height;
    private final boolean knowsAncestors;

    Selection(long height, boolean knowsAncestors) {
      this.height = height;
      this.knowsAncestors = knowsAncestors;
    }

    void addUnprepared(Batch batch) {
      unpreparedCosts.merge(batch.getOrigin(), BatchWeight.computeCost(batch), Integer::sum);
    }

    void addCandidate(OriginQueue queue) {
      long nowMillis = context.getTimeMillis();
      Timeouts timeouts = context.getTimeouts();
      // A correct voter that knows the ancestors acknowledges none of their batches.
      boolean isTrusted = knowsAncestors && queue.isTrusted(nowMillis, timeouts.getResendMillis());
      PooledBatch next =
          OriginOrder.findNextBatch(
              pool,
              queue,
              notDue -> isTrusted && allowance.hasCapacity(notDue),
              nowMillis - timeouts.unitMillis());
      // This bounds the queue at the voters. Under load a prepare round takes up to 1.5 units, and
      // an origin's rate can rise only by the ratio of the two times.
      long unpreparedLimit =
          Math.max(
              BatchWeight.ORIGIN_SHARE,
              pool.getThroughput().estimateCost(queue.origin, 5 * timeouts.unitMillis() / 2));
      if (next == null
          || unpreparedCosts.getOrDefault(queue.origin, 0) >= unpreparedLimit
          || pool.isRepeated(next.getDigest(), height)) {
        queue.finishTag = 0;
        return;
      }
      if (queue.finishTag == 0) {
        queue.finishTag = virtualTime + next.getChargedWeight();
      }
      candidates.add(next);
    }
  }
}
