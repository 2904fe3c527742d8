package org.zinnia.node.gateway.feed;

import com.google.common.util.concurrent.AtomicLongMap;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.ProofDeltas;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.CallFailures;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.FairPool;
import org.zinnia.node.gateway.common.FairQueue;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.common.IdleProcessors;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.hash.MerkleTree;

/** Serves the WatchEvents streams while their callers read. The banks take turns. */
public final class EventStreams implements ReplicaListener, AutoCloseable {
  /** After an exclusion, one replica can serve the feeds of several banks that all catch up. */
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  private static final int MAXIMUM_STREAMS_PER_BANK = 16;

  /**
   * Turns have equal time, because a batch of reversals costs a tenth of a full one of transfers.
   */
  private static final long TURN_MILLIS = 20;

  private static final long POLL_INTERVAL_MILLIS = 50;

  /** A stream that has more deliverable blocks, and is this far below the tip, catches up. */
  private static final int CATCH_UP_BLOCK_COUNT = 32;

  /**
   * While a backlog is admitted, the feeds of other banks share a sixth of a gigabit uplink. The
   * bank's own feeds are assumed not to use that link. See journal/feed-catch-up.md.
   */
  private static final long BACKLOG_BYTES_PER_MILLISECOND = 20_000;

  private static final long MAXIMUM_BANK_UNREAD_BYTES = 16 << 20;

  /**
   * A stream stays ready below this many unwritten bytes, so that it reads the next batch while the
   * last ones are written. They add to the limit on a bank's unread bytes.
   */
  private static final int READY_THRESHOLD_BYTES = 512 << 10;

  private final FeedSession.Source source;
  private final BacklogPhase backlog;
  private final FeedThrottle throttle;
  private final ScheduledThreadPoolExecutor threads =
      GatewayThreads.createScheduler("zinnia-gateway-events", THREAD_COUNT);
  private final FairQueue turns = new FairQueue(threads, THREAD_COUNT);

  /** These serve all streams while a backlog is admitted, and then those that catch up. */
  private final ScheduledThreadPoolExecutor lowPriorityThreads =
      GatewayThreads.createLowPriorityScheduler("zinnia-gateway-events-low", THREAD_COUNT);

  private final FairQueue lowPriorityTurns = new FairQueue(lowPriorityThreads, THREAD_COUNT);
  private final SendRateLimiter backlogLimiter =
      new SendRateLimiter(BACKLOG_BYTES_PER_MILLISECOND, FeedThrottle.MAXIMUM_DELAY_MILLIS);

  /** Has a scope for each party, and is guarded by its own monitor. */
  private final FairPool<EventStream> streams =
      new FairPool<>(MAXIMUM_STREAMS_PER_BANK, FairPool.TieBreak.EVICT_REQUESTER);

  private final AtomicInteger streamCount = new AtomicInteger();

  private final Set<EventStream> catchingUpStreams = ConcurrentHashMap.newKeySet();

  private final AtomicLongMap<String> bankUnreadBytes = AtomicLongMap.create();

  public EventStreams(
      ReplicaHost host,
      ReplicaViews views,
      ChainAccess chain,
      BranchRegistry branches,
      BacklogPhase backlog) {
    this(
        new FeedSession.Source(host, views, chain, branches),
        backlog,
        new IdleProcessors()::measureIdleShare);
  }

  /** {@code idleShares} gives {@link IdleProcessors#measureIdleShare} for a time. */
  EventStreams(FeedSession.Source source, BacklogPhase backlog, LongToDoubleFunction idleShares) {
    this.source = source;
    this.backlog = backlog;
    throttle = new FeedThrottle(backlog, idleShares);
  }

  public void openStream(
      Wire.WatchEventsRequest request,
      Principal principal,
      ServerCallStreamObserver<Wire.EventBatch> responses) {
    int feedCount = catchingUpStreams.size();
    if (request.getCatchingUpFeedLimit() > 0 && feedCount >= request.getCatchingUpFeedLimit()) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(
              "%d feeds catch up, and catching_up_feed_limit is %d"
                  .formatted(feedCount, request.getCatchingUpFeedLimit()))
          .asRuntimeException();
    }
    FeedSession session = new FeedSession(source, request, principal, getNowMillis());
    EventStream stream =
        new EventStream(session, principal, responses, request.getWithCompactBatches());
    List<EventStream> evicted;
    synchronized (streams) {
      evicted = streams.putHolder(stream, stream.party, principal.getOwner(), 1);
    }
    if (evicted.contains(stream)) {
      throw stream.createEvictionFailure();
    }
    evicted.forEach(EventStream::evictStream);
    responses.setOnReadyThreshold(READY_THRESHOLD_BYTES);
    // With a handler, a write to a cancelled call is dropped instead of throwing.
    responses.setOnCancelHandler(stream::resumeSending);
    responses.setOnReadyHandler(stream::resumeSending);
    streamCount.incrementAndGet();
    // A thread that one of lowPriorityThreads starts would inherit its priority.
    threads.prestartAllCoreThreads();
    stream.queueTurn();
  }

  @Override
  public void onBlockCommitted(FullBlock block, @Nullable MerkleTree results) {
    if (streamCount.get() > 0) {
      source.chain().getResults().addExecutedBlock(block, results);
    }
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    source.chain().getResults().followHead(head);
  }

  @Override
  public void close() {
    GatewayThreads.stopScheduler(threads);
    GatewayThreads.stopScheduler(lowPriorityThreads);
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class EventStream implements Runnable {
    private final FeedSession session;
    private final String party;
    private final int bank;
    private final @Nullable ProofDeltas deltas;
    private final ServerCallStreamObserver<Wire.EventBatch> responses;
    private final AtomicBoolean isSuspended = new AtomicBoolean();
    private volatile boolean isEvicted;
    private int unreadBytes;
    private boolean isDeferred;
    private volatile boolean isCatchingUp;
    private long lastReadMillis = getNowMillis() - FeedThrottle.MAXIMUM_DELAY_MILLIS;

    EventStream(
        FeedSession session,
        Principal principal,
        ServerCallStreamObserver<Wire.EventBatch> responses,
        boolean encodesDeltas) {
      deltas = encodesDeltas ? new ProofDeltas() : null;
      this.session = session;
      party = principal.getOwner().party();
      bank = principal.getBank();
      this.responses = responses;
    }

    void queueTurn() {
      (throttle.hasLowPriority(isCatchingUp) ? lowPriorityTurns : turns).addTask(party, this);
    }

    void evictStream() {
      isEvicted = true;
      resumeSending();
    }

    StatusRuntimeException createEvictionFailure() {
      return Status.RESOURCE_EXHAUSTED
          .withDescription(party + " has " + MAXIMUM_STREAMS_PER_BANK + " event streams")
          .asRuntimeException();
    }

    @Override
    public void run() {
      try {
        if (!responses.isCancelled()) {
          if (isEvicted) {
            throw createEvictionFailure();
          }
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
      streamCount.decrementAndGet();
      catchingUpStreams.remove(this);
      synchronized (streams) {
        streams.removeHolder(this);
      }
    }

    /** Requires a ready stream. Returns the milliseconds until its next turn. */
    private long sendBatches() {
      isDeferred = throttle.isDeferred(getNowMillis());
      if (isDeferred) {
        return sendDeferredBatch();
      }
      long startMillis = getNowMillis();
      long endMillis = startMillis + TURN_MILLIS;
      boolean isRateLimited = backlog.isDeferringReads() && !isOfLocalBank();
      long delayMillis;
      do {
        setUnreadBytes(0);
        delayMillis = sendBatch() ? 0 : POLL_INTERVAL_MILLIS;
        if (isRateLimited && unreadBytes > 0) {
          delayMillis =
              Math.max(delayMillis, backlogLimiter.recordSend(unreadBytes, getNowMillis()));
        }
      } while (delayMillis == 0 && getNowMillis() < endMillis && responses.isReady());
      long nowMillis = getNowMillis();
      return Math.max(
          delayMillis,
          throttle.computePauseMillis(isCatchingUp, nowMillis - startMillis, nowMillis));
    }

    /** Returns a short delay, so that the stream soon notices idle processors. */
    private long sendDeferredBatch() {
      if (getNowMillis() - lastReadMillis >= FeedThrottle.MAXIMUM_DELAY_MILLIS) {
        setUnreadBytes(0);
        sendBatch();
      }
      return POLL_INTERVAL_MILLIS;
    }

    private boolean isOfLocalBank() {
      return Objects.equals(source.host().findLocalSeat(source.host().getStatus()), bank);
    }

    private void scheduleTurn(long delayMillis) {
      if (delayMillis == 0) {
        queueTurn();
      } else {
        threads.schedule(this::queueTurn, delayMillis, TimeUnit.MILLISECONDS);
      }
    }

    /**
     * A large batch clears {@code isReady} until it is written. Polling for that would limit a
     * backlog to one batch per poll interval, which is less than the block rate.
     */
    private void suspendSending() {
      isSuspended.set(true);
      // A handler that ran before isSuspended was set did not resume the stream.
      if (responses.isReady() || responses.isCancelled() || isEvicted) {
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
      lastReadMillis = getNowMillis();
      return session.sendBatch(
          lastReadMillis,
          this::checkCapacity,
          batch -> {
            Wire.EventBatch counted = recordCatchUp(batch);
            Wire.EventBatch message = deltas == null ? counted : deltas.encodeBatch(counted);
            setUnreadBytes(message.getSerializedSize());
            responses.onNext(message);
          });
    }

    /** Returns {@code batch} with its {@code catching_up_feed_count}. */
    private Wire.EventBatch recordCatchUp(Wire.EventBatch batch) {
      isCatchingUp =
          batch.hasPassedBlock()
              || (batch.getHasMoreBlocks()
                  && batch.getCursor().getHeight() + CATCH_UP_BLOCK_COUNT
                      < batch.getView().getHeight());
      if (!isCatchingUp) {
        catchingUpStreams.remove(this);
        return batch;
      }
      catchingUpStreams.add(this);
      // A count starts races, which even the slowest link would win against a deferred stream. The
      // bank's own feed would have to read the events here again, which only a fork justifies.
      return isDeferred
              || (isOfLocalBank()
                  && !source.chain().getResults().isAboveRecentFork(batch.getView().getHeight()))
          ? batch
          : batch.toBuilder().setCatchingUpFeedCount(catchingUpStreams.size()).build();
    }

    private void checkCapacity() {
      long bankBytes = bankUnreadBytes.get(party);
      if (bankBytes > MAXIMUM_BANK_UNREAD_BYTES) {
        throw Status.RESOURCE_EXHAUSTED
            .withDescription("the feeds of " + party + " leave " + bankBytes + " bytes unread")
            .asRuntimeException();
      }
    }

    private void setUnreadBytes(int byteCount) {
      bankUnreadBytes.addAndGet(party, byteCount - unreadBytes);
      unreadBytes = byteCount;
    }
  }
}
