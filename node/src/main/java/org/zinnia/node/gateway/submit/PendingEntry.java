package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import org.zinnia.node.gateway.common.BacklogPhase;

/**
 * A sequence number for which a stream awaits a receipt. Only the intake thread uses the mutable
 * fields.
 */
final class PendingEntry {
  /** Each stage has its own limit and timeout. */
  enum Stage {
    /** Waits for the number of batched entries to fall below the limit. */
    QUEUED(2_000),
    /** An entry can be dropped with its batch. A retry is batched then. */
    BATCHED(8_000),
    /** Skipped because its deadline has passed. It holds no batch slot. */
    LATE(8_000),
    /** After a long fork, the lookup thread reads thousands of blocks in one pass. */
    LOOKUP(60_000);

    final long timeoutMillis;

    Stage(long timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
    }
  }

  /** Below the 9 s after which the client library leaves a replica that omits an entry. */
  private static final long BACKLOG_QUEUE_TIMEOUT_MILLIS = 6_000;

  private static final byte[] NO_ENTRY = {};

  final int gatewayId;
  final long sequence;
  final long arrivalMillis;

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
    this.arrivalMillis = nowMillis;
    this.stage = stage;
    this.stageStartMillis = nowMillis;
    this.session = session;
  }

  boolean isLookup() {
    return stage == Stage.LOOKUP;
  }

  boolean hasExpired(BacklogPhase backlog, long nowMillis) {
    if (stage == Stage.QUEUED && backlog.isActive()) {
      long startMillis = Math.max(stageStartMillis, backlog.getResumeMillis());
      return !backlog.isInOutage() && nowMillis - startMillis > BACKLOG_QUEUE_TIMEOUT_MILLIS;
    }
    return nowMillis - stageStartMillis > stage.timeoutMillis;
  }
}
