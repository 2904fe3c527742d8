package org.zinnia.client;

import org.zinnia.client.grpc.Wire;

/**
 * A recovery displaced saved events of a feed, and neither side can build their reversals: no
 * replica holds the blocks or the culprits, and the feed lacks the receipts, because an earlier one
 * delivered them or they are too many. In one transaction, withdraw the events above {@link
 * #getHeight} and store {@link #getCursor}. A new feed with that cursor delivers those that
 * survived again.
 */
public final class LostBranchException extends UnavailableException {
  private static final long serialVersionUID = 1;

  private final Wire.EventCursor cursor;

  LostBranchException(int replicaBank, Wire.EventCursor cursor) {
    super(
        "replica %d: displaced events have no reversals; withdraw the events above height %d and resume with this exception's cursor"
            .formatted(replicaBank, cursor.getHeight()));
    this.cursor = cursor;
  }

  public long getHeight() {
    return cursor.getHeight();
  }

  public Wire.EventCursor getCursor() {
    return cursor;
  }
}
