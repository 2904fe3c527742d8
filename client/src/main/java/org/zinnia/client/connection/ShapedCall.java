package org.zinnia.client.connection;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.LinkShaper;

/**
 * One gRPC call whose messages pass through the {@link LinkShaper}. Its methods and callbacks run
 * on one loop, and a callback never runs inside a method.
 */
public final class ShapedCall<RequestT, ResponseT> {
  /** The responses that may be received but not yet handled. */
  private static final int PREFETCH_COUNT = 128;

  private static final Status LINK_CUT =
      Status.UNAVAILABLE.withDescription("the emulated link is cut");

  private final ClientCall<RequestT, ResponseT> call;
  private final ClientLoop loop;
  private final Consumer<ResponseT> onResponse;
  private final Consumer<Status> onClose;
  private final Direction outbound;
  private final Direction inbound;
  private boolean isClosed;

  public ShapedCall(
      ClientCall<RequestT, ResponseT> call,
      Caller caller,
      int bank,
      Consumer<ResponseT> onResponse,
      Consumer<Status> onClose) {
    this.call = call;
    this.loop = caller.getLoop();
    this.onResponse = onResponse;
    this.onClose = onClose;
    outbound = new Direction(() -> caller.getDelayMillis(bank, true));
    inbound = new Direction(() -> caller.getDelayMillis(bank, false));
  }

  public void start(Metadata headers) {
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(ResponseT response) {
            loop.execute(() -> inbound.deliver(() -> handleResponse(response)));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            loop.execute(() -> inbound.deliver(() -> handleClose(status)));
          }
        },
        headers);
    call.request(PREFETCH_COUNT);
  }

  public void send(RequestT request) {
    outbound.deliver(() -> call.sendMessage(request));
  }

  void sendLast(RequestT request) {
    outbound.deliver(
        () -> {
          call.sendMessage(request);
          call.halfClose();
        });
  }

  /** No callback runs afterwards. */
  public void cancel() {
    isClosed = true;
    // Closing the runtime has cancelled every call, and the transport accepts no more tasks.
    if (!loop.isClosed()) {
      call.cancel("cancelled by the client", null);
    }
  }

  private void handleResponse(ResponseT response) {
    call.request(1);
    onResponse.accept(response);
  }

  private void handleClose(Status status) {
    if (!isClosed) {
      cancel();
      onClose.accept(status);
    }
  }

  private final class Direction {
    private final IntSupplier delayMillisSource;
    private long lastDueMillis;
    private int delayedCount;

    Direction(IntSupplier delayMillisSource) {
      this.delayMillisSource = delayMillisSource;
    }

    void deliver(Runnable delivery) {
      if (isClosed) {
        return;
      }
      int delayMillis = delayMillisSource.getAsInt();
      if (delayMillis == LinkShaper.CUT) {
        loop.execute(() -> handleClose(LINK_CUT));
      } else if (delayMillis == 0 && delayedCount == 0) {
        delivery.run();
      } else {
        delayedCount++;
        lastDueMillis = Math.max(lastDueMillis, loop.getNowMillis() + delayMillis);
        loop.scheduleAt(
            lastDueMillis,
            () -> {
              delayedCount--;
              if (!isClosed) {
                delivery.run();
              }
            });
      }
    }
  }
}
