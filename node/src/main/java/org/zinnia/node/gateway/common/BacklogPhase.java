package org.zinnia.node.gateway.common;

/**
 * The time from the start of a write outage until the entries that gateways accumulated in it have
 * been admitted. If the outage closed an epoch, feeds yield to those entries, and then to the new
 * ones, for 60 s in all. Only {@link #isDeferringReads}, {@link #hasLowReadPriority} and {@link
 * #hasLateReceipts} are thread-safe; the intake thread calls the other methods.
 */
public final class BacklogPhase {
  /** Gateways send in round trips, so a queue that is empty for a shorter time may fill again. */
  static final long QUIET_MILLIS = 1_000;

  /** Well above the latency of an unloaded cluster that spans the world. */
  public static final long BUSY_LATENCY_MILLIS = 1_000;

  static final long MAXIMUM_DRAIN_MILLIS = 60_000;

  /**
   * A backlog clears within this many times its outage if the capacity is a third above the load.
   */
  private static final int DRAIN_FACTOR = 3;

  /** Below the 48 s after which the client library leaves a replica that answers no lookup. */
  private static final long MAXIMUM_LOOKUP_PAUSE_MILLIS = 30_000;

  /** A small first block commits sooner, so the oldest entries get their receipts sooner. */
  static final int FIRST_BATCH_LIMIT = 128;

  /** More would take the processors from the replicas that are still deriving the replay. */
  static final int EARLY_ENTRY_COUNT = 512;

  private enum State {
    NONE,
    OUTAGE,
    DRAINING
  }

  private State state = State.NONE;
  private int writableEpoch = -1;
  private long outageStartMillis;
  private long resumeMillis;
  private long deadlineMillis;
  private long lastBusyMillis;
  private long batchLimit = Integer.MAX_VALUE;
  private boolean hasEarlyBatch;
  private long lowPriorityEndMillis = Long.MIN_VALUE;
  private volatile boolean isDeferringReads;
  private volatile boolean hasLowReadPriority;
  private volatile boolean hasLateReceipts;

  /** Returns whether feeds must slow down. */
  public boolean isDeferringReads() {
    return isDeferringReads;
  }

  /** Returns whether feeds that catch up must leave the processors to the log. */
  public boolean hasLowReadPriority() {
    return hasLowReadPriority;
  }

  /** Returns whether the recent receipts took longer than {@link #BUSY_LATENCY_MILLIS}. */
  public boolean hasLateReceipts() {
    return hasLateReceipts;
  }

  /** Returns whether the lookups of displaced receipts must wait. */
  public boolean isPausingLookups(long nowMillis) {
    return isDeferringReads && nowMillis - resumeMillis < MAXIMUM_LOOKUP_PAUSE_MILLIS;
  }

  public boolean isActive() {
    return state != State.NONE;
  }

  public boolean isInOutage() {
    return state == State.OUTAGE;
  }

  /** Returns when the last outage ended. */
  public long getResumeMillis() {
    return resumeMillis;
  }

  /** A replica that has just started has no outage, unless it starts within a recovery. */
  public void recordUnwritable(boolean holdsEntries, long nowMillis) {
    if (state != State.OUTAGE && (writableEpoch >= 0 || holdsEntries)) {
      state = State.OUTAGE;
      outageStartMillis = nowMillis;
      hasEarlyBatch = false;
      isDeferringReads = false;
    }
  }

  public void recordWritable(int epoch, long nowMillis) {
    if (state == State.OUTAGE) {
      state = State.DRAINING;
      resumeMillis = nowMillis;
      lastBusyMillis = nowMillis;
      deadlineMillis =
          nowMillis
              + Math.min(DRAIN_FACTOR * (nowMillis - outageStartMillis), MAXIMUM_DRAIN_MILLIS);
      batchLimit = FIRST_BATCH_LIMIT;
      isDeferringReads = epoch != writableEpoch;
      if (isDeferringReads) {
        lowPriorityEndMillis = nowMillis + MAXIMUM_DRAIN_MILLIS;
        hasLowReadPriority = true;
      }
    }
    writableEpoch = epoch;
  }

  /** A caller's window can hold back its entries, so that the replica has no queue. */
  public void recordCallerBacklog(long nowMillis) {
    lastBusyMillis = nowMillis;
  }

  /**
   * Ends the phase once the load has fallen. No gateway can postpone that beyond the deadline.
   *
   * @param latencyMillis that of recent receipts, which also shows the backlog of other replicas
   */
  public void recordLoad(boolean hasQueuedEntries, long latencyMillis, long nowMillis) {
    hasLateReceipts = latencyMillis > BUSY_LATENCY_MILLIS;
    hasLowReadPriority = nowMillis < lowPriorityEndMillis;
    if (hasQueuedEntries || hasLateReceipts) {
      lastBusyMillis = nowMillis;
    }
    if (state == State.DRAINING
        && nowMillis >= Math.min(deadlineMillis, lastBusyMillis + QUIET_MILLIS)) {
      state = State.NONE;
      isDeferringReads = false;
    }
  }

  /**
   * Returns how many held entries may be batched before the replay commits. Only the first call of
   * an outage allows any.
   */
  public int takeEarlyLimit() {
    int limit = hasEarlyBatch ? 0 : EARLY_ENTRY_COUNT;
    hasEarlyBatch = true;
    return limit;
  }

  /** Returns how many entries the next batch interval may admit. It doubles with each call. */
  public int takeBatchLimit() {
    int limit = (int) batchLimit;
    batchLimit = Math.min(2 * batchLimit, Integer.MAX_VALUE);
    return limit;
  }
}
