package org.zinnia.client.feed;

import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;

/**
 * Reads a feed's unconfirmed blocks again at the trusted replica, even if that is stale, degraded
 * or lagging. The tracker has the progress, so neither a move of the feed nor its end loses any. A
 * new feed audits before its first batch, because its caller may read only that. Not thread-safe.
 */
public final class FeedAudit implements AutoCloseable {
  /** Between two audits while another replica supplies the feed. */
  public static final long AUDIT_INTERVAL_MILLIS = 20_000;

  /** After a fork an audit reads millions of events, so the same replica's backlog comes first. */
  private static final long BACKLOG_DELAY_MILLIS = 120_000;

  private static final long RETRY_INTERVAL_MILLIS = 5_000;

  /** How long a new feed reads the audit's batches before it delivers its first one. */
  private static final long FIRST_AUDIT_MILLIS = 1_000;

  private final FeedTransport transport;
  private final FeedTracker tracker;
  private final StreamSelector selector;
  private final FeedMode mode;
  private @Nullable EventStream stream;

  /** The position from which the next batch of {@link #stream} continues. */
  private Wire.EventCursor position = Wire.EventCursor.getDefaultInstance();

  /** The last time at which there was nothing to audit, or an audit ended. */
  private long idleMillis;

  private long retryMillis;

  /** Until when a new feed defers its first batch. Set by the audit's first batch. */
  private long deferralEndMillis = Long.MAX_VALUE;

  public FeedAudit(
      FeedTransport transport, FeedTracker tracker, StreamSelector selector, FeedMode mode) {
    this.transport = transport;
    this.tracker = tracker;
    this.selector = selector;
    this.mode = mode;
    retryMillis = transport.getTimeMillis();
    idleMillis = retryMillis - BACKLOG_DELAY_MILLIS;
  }

  /** Returns the stream for which the feed's first batch waits, or null. */
  public @Nullable EventStream findAwaitedStream() {
    return stream != null && !stream.isSilent() && transport.getTimeMillis() < deferralEndMillis
        ? stream
        : null;
  }

  /** Call this when the feed delivers a batch. */
  public void endDeferral() {
    deferralEndMillis = Long.MIN_VALUE;
  }

  /**
   * Starts an audit if one is due, and records the batches that have arrived. Does not block.
   * Returns false if the replica cannot reverse the confirmed events of a displaced branch.
   */
  public boolean pollAudit() {
    Wire.EventCursor start = tracker.findAuditPosition();
    if (start == null) {
      idleMillis = transport.getTimeMillis();
      close();
      return true;
    }
    if (!start.equals(position)) {
      close();
    }
    if (stream == null && isDue() && !tracker.isAheadOf(selector.getEpoch())) {
      position = start;
      stream = new EventStream(transport, selector.getTrustedBank(), start, mode);
    }
    EventStream current = stream;
    if (current == null) {
      return true;
    }
    try {
      if (current.pollBatches()) {
        recordBatches(current);
      }
      return true;
    } catch (UnavailableException exception) {
      postponeAudit();
      return !current.lacksReversals();
    }
  }

  /** Ends the stream. The next poll can continue the audit with a new one. */
  @Override
  public void close() {
    if (stream != null) {
      stream.close();
    }
    stream = null;
  }

  private boolean isDue() {
    long nowMillis = transport.getTimeMillis();
    long delayMillis =
        !selector.isTrusted()
            ? AUDIT_INTERVAL_MILLIS
            : selector.isNearTip() ? 0 : BACKLOG_DELAY_MILLIS;
    return nowMillis >= Math.max(retryMillis, idleMillis + delayMillis);
  }

  private void recordBatches(EventStream current) {
    long nowMillis = transport.getTimeMillis();
    deferralEndMillis = Math.min(deferralEndMillis, nowMillis + FIRST_AUDIT_MILLIS);
    for (FeedVerifier.VerifiedBatch batch = current.takeBatch();
        batch != null;
        batch = current.takeBatch()) {
      Wire.EventCursor delivered = tracker.getDeliveredPosition();
      FeedTracker.AuditResult result = tracker.recordAuditBatch(batch, current.getReplicaBank());
      if (!delivered.equals(tracker.getDeliveredPosition())) {
        selector.resetStream();
      }
      if (result != FeedTracker.AuditResult.CONTINUING) {
        idleMillis = nowMillis;
        close();
        return;
      }
      position = batch.position();
    }
    if (current.hasTimedOut()) {
      postponeAudit();
    }
  }

  private void postponeAudit() {
    retryMillis = transport.getTimeMillis() + RETRY_INTERVAL_MILLIS;
    close();
  }
}
