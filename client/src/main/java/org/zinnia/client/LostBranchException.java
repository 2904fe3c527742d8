package org.zinnia.client;

import org.zinnia.client.grpc.Wire;

/**
 * A recovery displaced saved events that a feed has delivered, and their reversals do not exist: no
 * replica holds the blocks, or nobody is proven. In one transaction, withdraw the events above
 * {@link #getHeight} and store {@link #getCursor}. A new feed with that cursor delivers those that
 * survived again.
 */
public final class LostBranchException extends UnavailableException {
  private static final long serialVersionUID = 1;

  private final Wire.EventCursor cursor;

  LostBranchException(int replicaBank, Wire.EventCursor position, long height) {
    this(
        replicaBank,
        Wire.EventCursor.newBuilder()
            .setChainId(position.getChainId())
            .setBank(position.getBank())
            .setEpoch(position.getEpoch())
            .setStartHeight(Math.max(height, position.getStartHeight()))
            .build());
  }

  private LostBranchException(int replicaBank, Wire.EventCursor cursor) {
    super(
        "replica %d: displaced events have no reversals; withdraw the events above height %d and resume with that start_height"
            .formatted(replicaBank, cursor.getStartHeight()));
    this.cursor = cursor;
  }

  public long getHeight() {
    return cursor.getStartHeight();
  }

  public Wire.EventCursor getCursor() {
    return cursor;
  }
}
