package org.zinnia.node.gateway.feed;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.feed.FeedBatch;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.CallFailures;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.FairQueue;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ProofFormat;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.Ids;

/** Serves the WatchEvents streams while their callers read. The banks take turns of one batch. */
public final class EventStreams implements AutoCloseable {
  private static final int THREAD_COUNT = 2;
  private static final int MAXIMUM_STREAMS_PER_BANK = 16;
  private static final long POLL_INTERVAL_MILLIS = 50;

  /** While a backlog is admitted, a stream only advances enough to keep its caller. */
  private static final long DEFERRED_INTERVAL_MILLIS = 500;

  private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A stream waits this long for missing data, such as the blocks of a presented certificate. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAXIMUM_BANK_UNREAD_BYTES = 16 << 20;

  private final ReplicaHost host;
  private final ReplicaViews views;
  private final ChainAccess chain;
  private final BranchRegistry branches;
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
    this.host = host;
    this.views = views;
    this.chain = chain;
    this.branches = branches;
  }

  public void openStream(
      Wire.WatchEventsRequest request,
      Principal principal,
      ServerCallStreamObserver<Wire.EventBatch> responses) {
    FeedCodec codec =
        new FeedCodec(
            host.getHead().history().getChainId(),
            principal.getBank(),
            ProofFormat.of(request.getWithWinnerPaths()));
    FeedFilter filter =
        new FeedFilter(
            principal.getBank(), request.getIncludeSaved(), request.getIncludeAllKinds());
    FeedReader reader = new FeedReader(chain, branches, filter, codec.decodeCursor(request));
    if (streamCounts.incrementAndGet(principal.getBank()) > MAXIMUM_STREAMS_PER_BANK) {
      streamCounts.decrementAndGet(principal.getBank());
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(
              "bank " + principal.getBank() + " has " + MAXIMUM_STREAMS_PER_BANK + " event streams")
          .asRuntimeException();
    }
    EventStream stream =
        new EventStream(reader, codec, principal, responses, request.getKnownEpoch());
    // With a handler, a write to a cancelled call is dropped instead of throwing.
    responses.setOnCancelHandler(stream::resumeSending);
    responses.setOnReadyHandler(stream::resumeSending);
    stream.queueTurn();
  }

  @Override
  public void close() {
    GatewayThreads.stopScheduler(threads);
  }

  private final class EventStream implements Runnable {
    private final FeedReader reader;
    private final FeedCodec codec;
    private final Principal principal;
    private final ServerCallStreamObserver<Wire.EventBatch> responses;
    private final AtomicBoolean isSuspended = new AtomicBoolean();
    private int knownEpoch;
    private int unreadBytes;
    private long lastReadNanos = System.nanoTime();
    private FeedBatch.@Nullable State sentState;
    private long lastSendNanos = System.nanoTime() - HEARTBEAT_NANOS;

    EventStream(
        FeedReader reader,
        FeedCodec codec,
        Principal principal,
        ServerCallStreamObserver<Wire.EventBatch> responses,
        int knownEpoch) {
      this.reader = reader;
      this.codec = codec;
      this.principal = principal;
      this.responses = responses;
      this.knownEpoch = knownEpoch;
    }

    void queueTurn() {
      turns.addTask("bank " + principal.getBank(), this);
    }

    @Override
    public void run() {
      try {
        if (!responses.isCancelled()) {
          if (responses.isReady()) {
            setUnreadBytes(0);
            long delayMillis = sendBatch() ? 0 : POLL_INTERVAL_MILLIS;
            threads.schedule(
                this::queueTurn,
                backlog.isDeferringReads() ? DEFERRED_INTERVAL_MILLIS : delayMillis,
                TimeUnit.MILLISECONDS);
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

    /**
     * A batch of 32 KiB or more clears {@code isReady} until it is written. Polling for that would
     * limit a backlog to one batch per poll interval, which is less than the block rate.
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
        lastReadNanos = System.nanoTime();
        queueTurn();
      }
    }

    private boolean sendBatch() {
      if (!principal.isValid(host)) {
        throw Status.UNAUTHENTICATED
            .withDescription("the caller's key is no longer valid")
            .asRuntimeException();
      }
      ChainHead head = views.getReadableHead();
      FeedCursor previous = reader.getCursor();
      FeedBatch batch = tryReadBatch(head);
      if (batch == null) {
        return false;
      }
      FeedCursor cursor = reader.getCursor();
      if (!batch.transfers().isEmpty()
          || !batch.reversals().isEmpty()
          || batch.state() != sentState
          || System.nanoTime() - lastSendNanos >= HEARTBEAT_NANOS) {
        Wire.ReplicaView.Builder view = views.createView(head, knownEpoch);
        view.setStale(view.getStale() || batch.state() == FeedBatch.State.BEHIND);
        Wire.EventBatch message = codec.encodeBatch(batch, cursor).setView(view).build();
        knownEpoch += view.getEpochRecordsCount();
        sentState = batch.state();
        lastSendNanos = System.nanoTime();
        setUnreadBytes(message.getSerializedSize());
        responses.onNext(message);
      }
      return !cursor.equals(previous);
    }

    /** Returns null while the cause of a refusal is recent, and may pass. */
    private @Nullable FeedBatch tryReadBatch(ChainHead head) {
      boolean canWait = System.nanoTime() - lastReadNanos < REFUSAL_DELAY_NANOS;
      long bankBytes = bankUnreadBytes.get(principal.getBank());
      try {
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
        FeedBatch batch = reader.readBatch(head);
        lastReadNanos = System.nanoTime();
        return batch;
      } catch (DataUnavailableException | StatusRuntimeException exception) {
        if (canWait) {
          return null;
        }
        throw exception;
      }
    }

    private void setUnreadBytes(int byteCount) {
      bankUnreadBytes.addAndGet(principal.getBank(), byteCount - unreadBytes);
      unreadBytes = byteCount;
    }
  }
}
