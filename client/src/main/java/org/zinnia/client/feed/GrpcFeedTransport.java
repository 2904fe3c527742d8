package org.zinnia.client.feed;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.ProofDeltas;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.epoch.EpochHistory;

/** Makes a feed's calls on the runtime's shared connections. */
public record GrpcFeedTransport(RuntimeCore runtime, Caller caller) implements FeedTransport {
  private static final String LINK_CUT = "the emulated link is cut";

  @Override
  public Call startCall(int bank, Wire.WatchEventsRequest request) {
    ReplicaIdentity replica = runtime.getReplica(bank);
    Channel channel = runtime.getTransport().getSharedChannel(replica);
    runtime.getTransport().resetBackoff(replica);
    ClientCall<Wire.WatchEventsRequest, Wire.EventBatch> call =
        channel.newCall(
            GatewayServiceGrpc.getWatchEventsMethod(),
            CallOptions.DEFAULT.withExecutor(runtime.getWorkers()));
    QueuedCall queued = new QueuedCall(call, caller, bank);
    call.start(queued, caller.createHeaders(replica));
    if (caller.isLinkCut(bank)) {
      call.cancel(LINK_CUT, null);
    } else {
      call.request(1);
      call.sendMessage(request);
      call.halfClose();
    }
    return queued;
  }

  @Override
  public ReceiptCall submitReceipt(int bank, Wire.SubmitReceiptRequest request) {
    Future<Wire.SubmitReceiptResponse> response =
        caller.callReplica(
            bank,
            GatewayServiceGrpc.getSubmitReceiptMethod(),
            request,
            true,
            Caller.CALL_TIMEOUT_MILLIS);
    return timeoutMillis -> {
      try {
        return response.get(
            caller.getLoop().isCurrentThread() ? 0 : timeoutMillis, TimeUnit.MILLISECONDS);
      } catch (TimeoutException exception) {
        return null;
      } catch (ExecutionException exception) {
        throw new UnavailableException(
            Caller.describeFailure(Objects.requireNonNullElse(exception.getCause(), exception)));
      }
    };
  }

  @Override
  public void acceptView(int bank, Wire.ReplicaView view) {
    caller.acceptView(bank, view);
    InvalidDataException.require(
        !runtime.getEpochs().isContradictedBy(view),
        "the replica follows another decision for epoch %d",
        view.getEpoch());
  }

  @Override
  public List<Integer> sortByDistance(List<Integer> banks) {
    return runtime.getDistances().sortByDistance(caller, banks);
  }

  @Override
  public EpochHistory getHistory() {
    return runtime.getHistory();
  }

  @Override
  public Executor getWorkers() {
    return runtime.getWorkers();
  }

  @Override
  public void awaitTimeout(long timeoutMillis) throws InterruptedException {
    if (!caller.getLoop().isCurrentThread()) {
      Thread.sleep(timeoutMillis);
    }
  }

  @Override
  public long getTimeMillis() {
    return runtime.getNowMillis();
  }

  @Override
  public long getWallTimeMillis() {
    return runtime.getClock().millis();
  }

  /**
   * Queues parsed batches. gRPC's blocking call runs its callbacks only during a read, so after a
   * cancel it never releases the direct buffers of an unread batch.
   */
  private static final class QueuedCall extends ClientCall.Listener<Wire.EventBatch>
      implements Call {
    private final ClientCall<?, Wire.EventBatch> call;
    private final Caller caller;
    private final int bank;
    private final Queue<Wire.EventBatch> batches = new ArrayDeque<>();
    private final ProofDeltas deltas = new ProofDeltas();
    private long queuedBytes;
    private @Nullable Status closeStatus;

    QueuedCall(ClientCall<?, Wire.EventBatch> call, Caller caller, int bank) {
      this.caller = caller;
      this.bank = bank;
      this.call = call;
    }

    @Override
    public void onMessage(Wire.EventBatch batch) {
      int byteCount = batch.getSerializedSize();
      boolean hasCapacity;
      synchronized (this) {
        batches.add(batch);
        queuedBytes += byteCount;
        hasCapacity = !isFull();
        notifyAll();
      }
      if (hasCapacity) {
        call.request(1);
      }
    }

    @Override
    public synchronized void onClose(Status status, Metadata trailers) {
      closeStatus = status;
      notifyAll();
    }

    @Override
    @SuppressWarnings("WaitNotInLoop") // The caller polls, so an early return is harmless.
    public synchronized void awaitBatch(long timeoutMillis) throws InterruptedException {
      if (batches.isEmpty() && closeStatus == null && !caller.getLoop().isCurrentThread()) {
        TimeUnit.MILLISECONDS.timedWait(this, timeoutMillis);
      }
    }

    @Override
    public Wire.@Nullable EventBatch pollBatch() {
      if (caller.isLinkCut(bank)) {
        throw new UnavailableException(LINK_CUT);
      }
      Wire.EventBatch batch;
      boolean resumesCall;
      synchronized (this) {
        boolean wasFull = isFull();
        batch = batches.poll();
        if (batch == null && closeStatus != null) {
          throw new UnavailableException(
              closeStatus.isOk()
                  ? "the feed ended"
                  : Caller.describeFailure(closeStatus.asException()));
        }
        queuedBytes -= batch == null ? 0 : batch.getSerializedSize();
        resumesCall = wasFull && !isFull();
      }
      if (resumesCall) {
        call.request(1);
      }
      return batch == null ? null : deltas.decodeBatch(batch);
    }

    @Override
    public synchronized boolean hasQueuedBatch() {
      return !batches.isEmpty();
    }

    @Override
    public void cancel() {
      call.cancel("the feed is closed", null);
    }

    /** One message is requested at any time unless the queue is full. */
    private boolean isFull() {
      return batches.size() >= MAXIMUM_QUEUED_BATCH_COUNT || queuedBytes >= MAXIMUM_QUEUED_BYTES;
    }
  }
}
