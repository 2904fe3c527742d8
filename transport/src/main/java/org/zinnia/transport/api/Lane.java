package org.zinnia.transport.api;

/**
 * One of the message streams to a peer, in descending priority. Each is reliable while the peer is
 * connected, and has its own flow control. Ordinals are part of the wire format.
 */
public enum Lane {
  /** Short and urgent messages. The only lane that delivers in order. */
  CONTROL(4 << 20, 64 << 10),

  /** Data without which the receiver cannot make progress. */
  REQUIRED(16 << 20, 512 << 10),

  /** New data, which the receiver will need soon. */
  BATCH(4 << 20, 512 << 10),

  /** Other data. It yields when a queue forms on the path, but keeps a tenth of the window. */
  BULK(16 << 20, 512 << 10);

  /** The longest message. A message is also dropped if this many bytes already wait to be sent. */
  public final int limitBytes;

  /** Decoding pauses while decoded messages of this cost wait for the core thread. */
  public final int deliveryLimit;

  Lane(int limitBytes, int deliveryLimit) {
    this.limitBytes = limitBytes;
    this.deliveryLimit = deliveryLimit;
  }

  /** Returns whether the receiver decides how much the lane carries. */
  public boolean isRequested() {
    return this == REQUIRED || this == BULK;
  }
}
