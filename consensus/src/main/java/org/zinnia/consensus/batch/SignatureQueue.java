package org.zinnia.consensus.batch;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.ledger.Ledger;

/**
 * The held batches whose signatures are not checked, and whose ids are not looked up, yet. A
 * replica that is short of CPU has its backlog here, where it delays no message, no batch seems to
 * be missing, and a batch that commits meanwhile is never checked. Origins get equal shares of the
 * checks, and heavy ones a limited rate.
 */
final class SignatureQueue {
  /** A task takes a few milliseconds, for which a host with one thread reads no message. */
  private static final int TASK_COST = 1_024;

  /** Smaller tasks wait for more, because each task wakes threads and evicts their caches. */
  private static final int MINIMUM_TASK_COST = 512;

  /** While proposed batches wait, overdue ones get this fraction of their checks. */
  private static final int OVERDUE_DIVISOR = 4;

  private static final class Origin {
    /**
     * A correct replica has acknowledged these, so a faulty origin's others must not delay them.
     */
    final SequencedSet<PooledBatch> acknowledged = new LinkedHashSet<>();

    final SequencedSet<PooledBatch> others = new LinkedHashSet<>();
    long virtualTime;

    /** Of both sets. */
    int cost;

    PooledBatch getNextBatch() {
      return (acknowledged.isEmpty() ? others : acknowledged).getFirst();
    }

    boolean isEmpty() {
      return acknowledged.isEmpty() && others.isEmpty();
    }
  }

  private final ReplicaContext context;
  private final HeavyOriginLimiter limiter;
  private final Consumer<PooledBatch> onChecked;
  private final SequencedSet<PooledBatch> proposed = new LinkedHashSet<>();
  private final Map<Integer, Origin> origins = new TreeMap<>();
  private long virtualTime;
  private int queuedCost;
  private int overdueCredit;
  private int taskCount;
  private long deadlineMillis = Long.MAX_VALUE;

  /** {@code onChecked} also sees a batch that has left the pool during its check. */
  SignatureQueue(
      ReplicaContext context, HeavyOriginLimiter limiter, Consumer<PooledBatch> onChecked) {
    this.limiter = limiter;
    this.context = context;
    this.onChecked = onChecked;
  }

  /** Queues a batch, or raises its priority if it now {@code hasCorrectHolder}. */
  void addBatch(PooledBatch pooled, boolean hasCorrectHolder) {
    Origin origin = getOrigin(pooled);
    if (pooled.isInCheck || proposed.contains(pooled) || origin.acknowledged.contains(pooled)) {
      return;
    }
    if (origin.isEmpty()) {
      // The credit lets an occasional large batch precede those of the origins that stay heavy.
      origin.virtualTime = Math.max(origin.virtualTime, virtualTime - BatchWeight.ORIGIN_SHARE);
    }
    if (!origin.others.contains(pooled)) {
      splitIfHeavy(pooled);
      origin.cost += pooled.cost;
      queuedCost += pooled.cost;
    }
    if (hasCorrectHolder) {
      origin.others.remove(pooled);
    }
    (hasCorrectHolder ? origin.acknowledged : origin.others).add(pooled);
    long delayMillis = hasCorrectHolder ? 0 : context.getTimeouts().getSignatureDelayMillis();
    deadlineMillis = Math.min(deadlineMillis, context.getTimeMillis() + delayMillis);
  }

  /** Gives precedence to a batch for which a block waits. */
  void addProposedBatch(PooledBatch pooled) {
    if (!pooled.isInCheck && !proposed.contains(pooled)) {
      removeBatch(pooled);
      splitIfHeavy(pooled);
      proposed.add(pooled);
      queuedCost += pooled.cost;
      deadlineMillis = Long.MIN_VALUE;
    }
  }

  void removeBatch(PooledBatch pooled) {
    Origin origin = getOrigin(pooled);
    boolean wasProposed = proposed.remove(pooled);
    boolean wasQueued =
        wasProposed || origin.acknowledged.remove(pooled) || origin.others.remove(pooled);
    origin.cost -= wasQueued && !wasProposed ? pooled.cost : 0;
    queuedCost -= wasQueued ? pooled.cost : 0;
    deadlineMillis = queuedCost == 0 ? Long.MAX_VALUE : deadlineMillis;
  }

  /**
   * Starts the tasks that are due, and returns when the next is.
   *
   * @param isLeader a leader proposes only checked batches, so it does not wait for more
   */
  long startTasks(Ledger ledger, boolean isLeader) {
    while (queuedCost > 0 && taskCount < context.getEnvironment().getSignatureTaskLimit()) {
      if (!isLeader && queuedCost < MINIMUM_TASK_COST && context.getTimeMillis() < deadlineMillis) {
        return deadlineMillis;
      }
      if (!startTask(ledger)) {
        return limiter.getPermitMillis();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Postpones the next check of an origin whose batch had hits in the payment index. */
  void chargeHits(PooledBatch pooled) {
    getOrigin(pooled).virtualTime += pooled.hitCost;
  }

  void clear() {
    proposed.clear();
    origins.clear();
    queuedCost = 0;
    deadlineMillis = Long.MAX_VALUE;
  }

  /**
   * A slow machine would check nothing else for most of a second, and every window would shrink.
   */
  private void splitIfHeavy(PooledBatch pooled) {
    if (pooled.cost > 2 * TASK_COST && limiter.isHeavy(pooled.batch.getOrigin())) {
      pooled.partCount = Math.ceilDiv(pooled.cost, TASK_COST);
    }
  }

  /** Returns false if the limiter permits no check. */
  private boolean startTask(Ledger ledger) {
    SignatureTask task = new SignatureTask(ledger);
    for (int cost = 0; cost < TASK_COST && queuedCost > 0; ) {
      PooledBatch pooled = proposed.isEmpty() ? selectFairBatch() : selectUrgentBatch();
      if (pooled == null) {
        break;
      }
      if (pooled.partialCheck == null) {
        limiter.chargeBatch(pooled);
      }
      if (task.addBatch(pooled)) {
        removeBatch(pooled);
      }
      cost += pooled.getPartCost();
    }
    if (task.getEntryCount() == 0) {
      return false;
    }
    taskCount++;
    context
        .getEnvironment()
        .runSignatureTask(
            task.getEntryCount(),
            task::runChecks,
            () -> {
              taskCount--;
              task.finishChecks(onChecked);
            });
    return true;
  }

  /**
   * Returns a proposed batch, or an overdue one of a light origin. A leader takes the latter only
   * once it is due, so its origin would starve while the proposed batches take all checks.
   */
  private PooledBatch selectUrgentBatch() {
    Origin oldest = null;
    long oldestMillis = context.getTimeMillis() - context.getTimeouts().getResendMillis();
    for (Origin origin : origins.values()) {
      if (overdueCredit > 0
          && !origin.isEmpty()
          && origin.getNextBatch().arrivalMillis < oldestMillis
          && isWithinAllowance(origin)) {
        oldest = origin;
        oldestMillis = origin.getNextBatch().arrivalMillis;
      }
    }
    if (oldest == null) {
      PooledBatch first = proposed.getFirst();
      overdueCredit =
          Math.min(TASK_COST, overdueCredit + Math.ceilDiv(first.getPartCost(), OVERDUE_DIVISOR));
      return first;
    }
    PooledBatch overdue = oldest.getNextBatch();
    overdueCredit -= overdue.getPartCost();
    oldest.virtualTime += overdue.getPartCost();
    return overdue;
  }

  /** Returns null if only heavy origins wait, and the limiter permits none. */
  private @Nullable PooledBatch selectFairBatch() {
    Origin selected = null;
    boolean hasPermit = context.getTimeMillis() >= limiter.getPermitMillis();
    for (Origin origin : origins.values()) {
      // A batch with a correct holder never waits, or it would not become due at every replica.
      if (!origin.isEmpty()
          && (selected == null || origin.virtualTime < selected.virtualTime)
          && (hasPermit
              || !origin.acknowledged.isEmpty()
              || origin.getNextBatch().partialCheck != null
              || isWithinAllowance(origin))) {
        selected = origin;
      }
    }
    if (selected == null) {
      return null;
    }
    PooledBatch pooled = selected.getNextBatch();
    if (pooled.partialCheck == null && !isWithinAllowance(selected)) {
      limiter.recordExcessCheck();
    }
    virtualTime = Math.max(virtualTime, selected.virtualTime);
    selected.virtualTime += pooled.getPartCost();
    return pooled;
  }

  private boolean isWithinAllowance(Origin origin) {
    return limiter.isWithinAllowance(origin.getNextBatch(), origin.cost);
  }

  private Origin getOrigin(PooledBatch pooled) {
    return origins.computeIfAbsent(pooled.batch.getOrigin(), _ -> new Origin());
  }
}
