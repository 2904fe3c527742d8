package org.zinnia.node.transport;

/** One of the two TCP connections to a peer. Ordinals are part of the wire format. */
enum Lane {
  CONSENSUS(4 << 20, 64 << 10),
  BULK(16 << 20, 512 << 10);

  /** A frame is dropped if this many bytes already wait to be sent. */
  final int sendLimitBytes;

  /** Decoding pauses while decoded messages of this cost wait for the core thread. */
  final int deliveryLimit;

  Lane(int sendLimitBytes, int deliveryLimit) {
    this.sendLimitBytes = sendLimitBytes;
    this.deliveryLimit = deliveryLimit;
  }
}
