package org.zinnia.client.feed;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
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
  public EpochHistory getHistory() {
    return runtime.getHistory();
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
   * Holds at most one parsed batch. gRPC's blocking call runs its callbacks only during a read, so
   * after a cancel it never releases the direct buffers of an unread batch.
   */
  private static final class QueuedCall extends ClientCall.Listener<Wire.EventBatch>
      implements Call {
    private record Item(Wire.@Nullable EventBatch batch, Status status) {}

    private final ClientCall<?, Wire.EventBatch> call;
    private final Caller caller;
    private final int bank;
    private final BlockingQueue<Item> items = new LinkedBlockingQueue<>();

    QueuedCall(ClientCall<?, Wire.EventBatch> call, Caller caller, int bank) {
      this.caller = caller;
      this.bank = bank;
      this.call = call;
    }

    @Override
    public void onMessage(Wire.EventBatch batch) {
      items.add(new Item(batch, Status.OK));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      items.add(new Item(null, status));
    }

    @Override
    public Wire.@Nullable EventBatch pollBatch(long timeoutMillis) throws InterruptedException {
      Item item =
          items.poll(caller.getLoop().isCurrentThread() ? 0 : timeoutMillis, TimeUnit.MILLISECONDS);
      if (caller.isLinkCut(bank)) {
        throw new UnavailableException(LINK_CUT);
      }
      if (item == null) {
        return null;
      }
      if (item.batch == null) {
        items.add(item);
        throw new UnavailableException(
            item.status.isOk()
                ? "the feed ended"
                : Caller.describeFailure(item.status.asException()));
      }
      call.request(1);
      return item.batch;
    }

    @Override
    public void cancel() {
      call.cancel("the feed is closed", null);
    }
  }
}
