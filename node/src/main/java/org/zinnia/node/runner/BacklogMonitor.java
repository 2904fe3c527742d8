package org.zinnia.node.runner;

import java.util.Map;
import java.util.function.BooleanSupplier;
import org.zinnia.consensus.api.FlowMetric;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.batch.BatchWeight;

/**
 * Defers the optional preparations of a started process, which take about one core for 15 s. The
 * backlog of the restart needs that core, while the compiler takes two more.
 */
public final class BacklogMonitor implements ReplicaListener {
  /** Gateways reconnect within this many samples after the replica has become writable. */
  static final int QUIET_SAMPLE_COUNT = 3;

  /** A permanent overload needs the larger signature tables too. */
  static final int MAXIMUM_DEFERRAL_SAMPLE_COUNT = 60;

  private final BooleanSupplier isWritable;
  private int sampleCount;
  private int quietCount;
  private volatile boolean isDeferring = true;

  public BacklogMonitor(BooleanSupplier isWritable) {
    this.isWritable = isWritable;
  }

  /** Any thread. */
  public boolean isDeferring() {
    return isDeferring;
  }

  @Override
  public void onFlowSample(Map<FlowMetric, Long> values) {
    if (sampleCount < MAXIMUM_DEFERRAL_SAMPLE_COUNT) {
      sampleCount++;
      quietCount = isWritable.getAsBoolean() && !hasBacklog(values) ? quietCount + 1 : 0;
      isDeferring = quietCount < QUIET_SAMPLE_COUNT && sampleCount < MAXIMUM_DEFERRAL_SAMPLE_COUNT;
    }
  }

  private static boolean hasBacklog(Map<FlowMetric, Long> values) {
    long queuedCount =
        values.getOrDefault(FlowMetric.UNCHECKED_ENTRIES, 0L)
            + values.getOrDefault(FlowMetric.DUE_ENTRIES, 0L);
    return queuedCount > 2 * BatchWeight.BLOCK_LIMIT
        || values.getOrDefault(FlowMetric.PACING_MILLIS, 0L) > 0;
  }
}
