package org.zinnia.node.gateway;

import com.google.protobuf.ByteString;

/**
 * A sequence number for which a stream awaits a receipt. Only the intake thread uses the mutable
 * fields.
 */
final class PendingEntry {
  final int gatewayId;
  final long sequence;
  final long arrivalMillis;
  final boolean isLookup;

  /** The stream that asked last. */
  SubmitSession session;

  /** The encoded content that was submitted last; empty for a lookup. */
  ByteString content;

  /** Whether a cancel for this number has been batched. */
  boolean hasCancel;

  PendingEntry(SubmitSession session, long sequence, ByteString content, long arrivalMillis) {
    this.gatewayId = session.getPrincipal().gatewayId();
    this.sequence = sequence;
    this.arrivalMillis = arrivalMillis;
    this.isLookup = content.isEmpty();
    this.session = session;
    this.content = content;
  }
}
