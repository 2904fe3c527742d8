package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;

/**
 * A sequence number for which a stream awaits a receipt. Only the intake thread uses the mutable
 * fields.
 */
final class PendingEntry {
  /** Each stage has its own limit and timeout. */
  enum Stage {
    /** Waits for the number of batched entries to fall below the limit. */
    QUEUED(2_000),
    /** An entry can be dropped with its batch, or skipped by its block. A retry is batched then. */
    BATCHED(8_000),
    /** After a long fork, the lookup thread reads thousands of blocks in one pass. */
    LOOKUP(60_000);

    final long timeoutMillis;

    Stage(long timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
    }
  }

  private static final byte[] NO_ENTRY = {};

  final int gatewayId;
  final long sequence;

  Stage stage;
  long stageStartMillis;

  /** The stream that asked last. */
  SubmitSession session;

  /** The encoded content that was submitted last; empty for a lookup. */
  ByteString content = ByteString.EMPTY;

  /** The signed entry that goes into a batch; empty for a lookup. */
  byte[] signedEntry = NO_ENTRY;

  /** Whether {@link #signedEntry} is a cancel. */
  boolean hasCancel;

  PendingEntry(SubmitSession session, long sequence, Stage stage, long nowMillis) {
    this.gatewayId = session.getPrincipal().gatewayId();
    this.sequence = sequence;
    this.stage = stage;
    this.stageStartMillis = nowMillis;
    this.session = session;
  }

  boolean isLookup() {
    return stage == Stage.LOOKUP;
  }

  boolean hasExpired(long nowMillis) {
    return nowMillis - stageStartMillis > stage.timeoutMillis;
  }
}
