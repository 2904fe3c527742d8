package org.zinnia.consensus.api;

/**
 * Local timing and size choices. Replicas need not agree on them, except that voters time out a
 * leader whose view or whose pauses are much longer than their own.
 *
 * @param blockIntervalMillis the time between two proposals, unless a block fills sooner
 * @param idleBlockIntervalMillis the time between empty proposals
 * @param viewDurationMillis when a leader ends its view and starts its next; 0 gives one block for
 *     each view
 * @param timeoutUnitMillis the least value of the unit of all timeouts
 * @param gossipIntervalMillis the time between status messages
 * @param snapshotSyncDistance how many blocks behind a checkpoint a replica must be to take the
 *     checkpoint's state instead of executing the blocks
 * @param maximumPoolBytes the limit on one peer's uncommitted batches
 */
public record ReplicaConfig(
    long blockIntervalMillis,
    long idleBlockIntervalMillis,
    long viewDurationMillis,
    long timeoutUnitMillis,
    long checkpointIntervalMillis,
    long gossipIntervalMillis,
    long snapshotSyncDistance,
    long maximumPoolBytes) {
  public static final ReplicaConfig DEFAULT =
      new ReplicaConfig(50, 400, 10_000, 300, 5_000, 250, 4_096, 32 << 20);
}
