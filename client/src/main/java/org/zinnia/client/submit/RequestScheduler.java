package org.zinnia.client.submit;

import java.util.function.Supplier;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Decides when the outbox is signed, and sends each request through the best stream. A client sends
 * 25 requests a second, or 100 while it is busy or has nothing in flight, plus a burst and any full
 * groups. So a quiet one never waits, and the groups of a busy one grow with its rate.
 */
final class RequestScheduler {
  private static final long REQUEST_INTERVAL_MILLIS = 10;

  /** A replica reads its sockets this often, and a message costs more than its entries. */
  private static final long BATCH_INTERVAL_MILLIS = 40;

  private static final int BURST_REQUEST_COUNT = 16;
  private static final long KEY_RETRY_MILLIS = 1_000;

  interface Handler {
    /** Runs before each request, and can change the streams. */
    void onFlush(long nowMillis);

    /** The entries that were in flight on {@code stream} must be requeued. */
    void onKeyUnavailable(SubmitStream stream, KeyUnavailableException exception);
  }

  private final ClientLoop loop;
  private final Outbox outbox;
  private final StreamPool pool;
  private final Supplier<EpochHistory> history;
  private final Handler handler;
  private long nextRequestMillis = Long.MIN_VALUE;
  private boolean isFlushScheduled;

  RequestScheduler(
      ClientLoop loop,
      Outbox outbox,
      StreamPool pool,
      Supplier<EpochHistory> history,
      Handler handler) {
    this.loop = loop;
    this.outbox = outbox;
    this.pool = pool;
    this.history = history;
    this.handler = handler;
  }

  /** Sends after the tasks that are already queued, so that a burst becomes one message. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flushOutbox);
    }
  }

  void flushIfUnsent() {
    if (outbox.hasUnsent()) {
      scheduleFlush();
    }
  }

  private void scheduleFlushAt(long timeMillis) {
    isFlushScheduled = true;
    loop.scheduleAt(timeMillis, this::flushOutbox);
  }

  private void flushOutbox() {
    long nowMillis = loop.getNowMillis();
    handler.onFlush(nowMillis);
    isFlushScheduled = false;
    SubmitStream stream = pool.selectStream(nowMillis);
    if (stream == null) {
      return;
    }
    boolean isBusy = outbox.rate.isBusy();
    long dueMillis =
        isBusy ? nextRequestMillis : Math.max(nextRequestMillis, stream.getNextRequestMillis());
    boolean isFull =
        Math.min(outbox.getUnsentCount(), stream.getFreeCount(SendQueue.Kind.ENTRIES, nowMillis))
            >= Group.MAXIMUM_ITEM_COUNT;
    if (nowMillis < dueMillis && !isFull) {
      scheduleFlushAt(dueMillis);
      return;
    }
    stream.setOrdered(!isBusy);
    int maximumCount = isBusy ? Group.MAXIMUM_ITEM_COUNT : Limits.MAXIMUM_REQUEST_ENTRY_COUNT;
    long intervalMillis =
        isBusy || outbox.getInFlightCount() == 0 ? REQUEST_INTERVAL_MILLIS : BATCH_INTERVAL_MILLIS;
    Wire.SubmitRequest request;
    try {
      request = outbox.createRequest(history.get(), stream, maximumCount, nowMillis);
    } catch (KeyUnavailableException exception) {
      handler.onKeyUnavailable(stream, exception);
      scheduleFlushAt(nowMillis + KEY_RETRY_MILLIS);
      return;
    }
    if (request != null) {
      long burstStartMillis = nowMillis - BURST_REQUEST_COUNT * intervalMillis;
      nextRequestMillis =
          Math.clamp(nextRequestMillis, burstStartMillis, nowMillis) + intervalMillis;
      stream.sendRequest(request, nowMillis);
      flushIfUnsent();
    }
  }
}
