package org.zinnia.node.gateway.feed;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.node.gateway.common.CallFailures;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.Ids;

/** Serves the WatchEvents streams in turns of one batch each, and only while the caller reads. */
public final class EventStreams implements AutoCloseable {
  private static final int MAXIMUM_STREAMS_PER_BANK = 16;
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicaHost host;
  private final ReplicaViews views;
  private final ChainAccess chain;
  private final BranchRegistry branches;
  private final ScheduledThreadPoolExecutor threads =
      GatewayThreads.createScheduler("zinnia-gateway-events", 2);
  private final AtomicIntegerArray streamCounts = new AtomicIntegerArray(Ids.MAXIMUM_BANK_COUNT);

  public EventStreams(
      ReplicaHost host, ReplicaViews views, ChainAccess chain, BranchRegistry branches) {
    this.host = host;
    this.views = views;
    this.chain = chain;
    this.branches = branches;
  }

  public void openStream(
      Wire.WatchEventsRequest request,
      Principal principal,
      ServerCallStreamObserver<Wire.EventBatch> responses) {
    EventReader reader = new EventReader(chain, branches, principal.getBank(), request);
    if (streamCounts.incrementAndGet(principal.getBank()) > MAXIMUM_STREAMS_PER_BANK) {
      streamCounts.decrementAndGet(principal.getBank());
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(
              "bank " + principal.getBank() + " has " + MAXIMUM_STREAMS_PER_BANK + " event streams")
          .asRuntimeException();
    }
    EventStream stream = new EventStream(reader, principal, responses, request.getKnownEpoch());
    // With a handler, a write to a cancelled call is dropped instead of throwing.
    responses.setOnCancelHandler(stream::resumeSending);
    responses.setOnReadyHandler(stream::resumeSending);
    threads.execute(stream);
  }

  @Override
  public void close() {
    GatewayThreads.stopScheduler(threads);
  }

  private final class EventStream implements Runnable {
    private final EventReader reader;
    private final Principal principal;
    private final ServerCallStreamObserver<Wire.EventBatch> responses;
    private final AtomicBoolean isSuspended = new AtomicBoolean();
    private int knownEpoch;
    private long lastSendNanos = System.nanoTime() - HEARTBEAT_NANOS;

    EventStream(
        EventReader reader,
        Principal principal,
        ServerCallStreamObserver<Wire.EventBatch> responses,
        int knownEpoch) {
      this.reader = reader;
      this.principal = principal;
      this.responses = responses;
      this.knownEpoch = knownEpoch;
    }

    @Override
    public void run() {
      try {
        if (!responses.isCancelled()) {
          if (responses.isReady()) {
            threads.schedule(this, sendBatch() ? 0 : POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
          } else {
            suspendSending();
          }
          return;
        }
      } catch (RuntimeException exception) {
        responses.onError(CallFailures.convertFailure(exception));
      }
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
        threads.execute(this);
      }
    }

    private boolean sendBatch() {
      if (!principal.isValid(host)) {
        throw Status.UNAUTHENTICATED
            .withDescription("the caller's key is no longer valid")
            .asRuntimeException();
      }
      ChainHead head = views.getReadableHead();
      Wire.EventBatch.Builder batch = Wire.EventBatch.newBuilder();
      boolean hasMoved = reader.readEvents(head, batch);
      if (batch.getBlocksCount() > 0
          || batch.hasDisplaced()
          || System.nanoTime() - lastSendNanos >= HEARTBEAT_NANOS) {
        batch.setView(views.createView(head, knownEpoch)).setCursor(reader.getCursor());
        knownEpoch += batch.getView().getEpochRecordsCount();
        lastSendNanos = System.nanoTime();
        responses.onNext(batch.build());
      }
      return hasMoved;
    }
  }
}
