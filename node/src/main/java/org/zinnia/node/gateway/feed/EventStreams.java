package org.zinnia.node.gateway.feed;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.zinnia.client.grpc.Wire;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.CallFailures;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.FairQueue;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.Ids;

/** Serves the WatchEvents streams while their callers read. The banks take turns. */
public final class EventStreams implements AutoCloseable {
  /** After an exclusion, one replica can serve the feeds of several banks that all catch up. */
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  private static final int MAXIMUM_STREAMS_PER_BANK = 16;

  /**
   * Turns have equal time, because a batch of reversals costs a tenth of a full one of transfers.
   */
  private static final long TURN_MILLIS = 20;

  private static final long POLL_INTERVAL_MILLIS = 50;

  /** While a backlog is admitted, a stream only advances enough to keep its caller. */
  private static final long DEFERRED_INTERVAL_MILLIS = 500;

  private static final long MAXIMUM_BANK_UNREAD_BYTES = 16 << 20;

  /**
   * A stream stays ready below this many unwritten bytes, so that it reads the next batch while the
   * last ones are written. They add to the limit on a bank's unread bytes.
   */
  private static final int READY_THRESHOLD_BYTES = 512 << 10;

  private final FeedSession.Source source;
  private final BacklogPhase backlog;
  private final ScheduledThreadPoolExecutor threads =
      GatewayThreads.createScheduler("zinnia-gateway-events", THREAD_COUNT);
  private final FairQueue turns = new FairQueue(threads, THREAD_COUNT);
  private final AtomicIntegerArray streamCounts = new AtomicIntegerArray(Ids.MAXIMUM_BANK_COUNT);
  private final AtomicLongArray bankUnreadBytes = new AtomicLongArray(Ids.MAXIMUM_BANK_COUNT);

  public EventStreams(
      ReplicaHost host,
      ReplicaViews views,
      ChainAccess chain,
      BranchRegistry branches,
      BacklogPhase backlog) {
    this.backlog = backlog;
    source = new FeedSession.Source(host, views, chain, branches);
  }

  public void openStream(
      Wire.WatchEventsRequest request,
      Principal principal,
      ServerCallStreamObserver<Wire.EventBatch> responses) {
    FeedSession session = new FeedSession(source, request, principal, getNowMillis());
    if (streamCounts.incrementAndGet(principal.getBank()) > MAXIMUM_STREAMS_PER_BANK) {
      streamCounts.decrementAndGet(principal.getBank());
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(
              "bank " + principal.getBank() + " has " + MAXIMUM_STREAMS_PER_BANK + " event streams")
          .asRuntimeException();
    }
    EventStream stream = new EventStream(session, principal, responses);
    responses.setOnReadyThreshold(READY_THRESHOLD_BYTES);
    // With a handler, a write to a cancelled call is dropped instead of throwing.
    responses.setOnCancelHandler(stream::resumeSending);
    responses.setOnReadyHandler(stream::resumeSending);
    stream.queueTurn();
  }

  @Override
  public void close() {
    GatewayThreads.stopScheduler(threads);
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class EventStream implements Runnable {
    private final FeedSession session;
    private final Principal principal;
    private final ServerCallStreamObserver<Wire.EventBatch> responses;
    private final AtomicBoolean isSuspended = new AtomicBoolean();
    private int unreadBytes;

    EventStream(
        FeedSession session,
        Principal principal,
        ServerCallStreamObserver<Wire.EventBatch> responses) {
      this.session = session;
      this.principal = principal;
      this.responses = responses;
    }

    void queueTurn() {
      turns.addTask("bank " + principal.getBank(), this);
    }

    @Override
    public void run() {
      try {
        if (!responses.isCancelled()) {
          if (responses.isReady()) {
            scheduleTurn(sendBatches());
          } else {
            suspendSending();
          }
          return;
        }
      } catch (RuntimeException exception) {
        responses.onError(CallFailures.convertFailure(exception));
      }
      setUnreadBytes(0);
      streamCounts.decrementAndGet(principal.getBank());
    }

    /** Requires a ready stream. Returns whether the last batch advanced the cursor. */
    private boolean sendBatches() {
      long endMillis = getNowMillis() + (backlog.isDeferringReads() ? 0 : TURN_MILLIS);
      boolean hasAdvanced;
      do {
        setUnreadBytes(0);
        hasAdvanced = sendBatch();
      } while (hasAdvanced && getNowMillis() < endMillis && responses.isReady());
      return hasAdvanced;
    }

    private void scheduleTurn(boolean hasAdvanced) {
      if (backlog.isDeferringReads()) {
        threads.schedule(this::queueTurn, DEFERRED_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } else if (hasAdvanced) {
        queueTurn();
      } else {
        threads.schedule(this::queueTurn, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      }
    }

    /**
     * A large batch clears {@code isReady} until it is written. Polling for that would limit a
     * backlog to one batch per poll interval, which is less than the block rate.
     */
    private void suspendSending() {
      isSuspended.set(true);
      // A handler that ran before isSuspended was set did not resume the stream.
      if (responses.isReady() || responses.isCancelled()) {
        resumeSending();
      }
    }

    private void resumeSending() {
      if (isSuspended.compareAndSet(true, false)) {
        session.restartRefusalDelay(getNowMillis());
        queueTurn();
      }
    }

    private boolean sendBatch() {
      return session.sendBatch(
          getNowMillis(),
          this::checkCapacity,
          message -> {
            setUnreadBytes(message.getSerializedSize());
            responses.onNext(message);
          });
    }

    private void checkCapacity() {
      long bankBytes = bankUnreadBytes.get(principal.getBank());
      if (bankBytes > MAXIMUM_BANK_UNREAD_BYTES) {
        throw Status.RESOURCE_EXHAUSTED
            .withDescription(
                "the feeds of bank "
                    + principal.getBank()
                    + " leave "
                    + bankBytes
                    + " bytes unread")
            .asRuntimeException();
      }
    }

    private void setUnreadBytes(int byteCount) {
      bankUnreadBytes.addAndGet(principal.getBank(), byteCount - unreadBytes);
      unreadBytes = byteCount;
    }
  }
}
