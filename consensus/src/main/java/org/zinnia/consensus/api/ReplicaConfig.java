package org.zinnia.consensus.api;

/**
 * Local timing and size choices. Replicas need not agree on them.
 *
 * @param blockIntervalMillis the least time between two proposals
 * @param idleBlockIntervalMillis the time between empty proposals
 * @param viewDurationMillis how long a leader keeps its view; 0 gives one block for each view
 * @param viewExtensionFactor how many times longer a fast leader may keep its view; above 1, a slow
 *     leader also proposes only one block
 * @param progressTimeoutMillis how long a view may go without a new certificate, before backoff
 * @param gossipIntervalMillis the time between status messages
 * @param snapshotSyncDistance how many blocks behind a checkpoint a replica must be to take the
 *     checkpoint's state instead of executing the blocks
 * @param maximumPoolBytes the limit on one peer's unordered batches
 */
public record ReplicaConfig(
    long blockIntervalMillis,
    long idleBlockIntervalMillis,
    long viewDurationMillis,
    int viewExtensionFactor,
    long progressTimeoutMillis,
    long checkpointIntervalMillis,
    long gossipIntervalMillis,
    long snapshotSyncDistance,
    long maximumPoolBytes) {
  public static final ReplicaConfig DEFAULT =
      new ReplicaConfig(60, 400, 5_000, 60, 2_000, 5_000, 250, 4_096, 16 << 20);

  public long getExtendedViewMillis() {
    return viewExtensionFactor * viewDurationMillis;
  }
}
