package org.zinnia.node.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Ends the calls that gRPC would end badly. It refuses an unparsable request as an invalid
 * argument, and closes the connection of a caller that does not read a closed stream: gRPC queues
 * the status behind the unread responses, and holds their direct memory as long as the connection.
 *
 * <p>It must intercept a service whose messages are still input streams. Thread-safe.
 */
final class CallGuard implements ServerInterceptor {
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final Map<SocketAddress, Channel> connections = new ConcurrentHashMap<>();

  void addConnection(Channel channel) {
    SocketAddress address = channel.remoteAddress();
    connections.put(address, channel);
    channel.closeFuture().addListener(_ -> connections.remove(address, channel));
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    GuardedCall<RequestT, ResponseT> guarded = new GuardedCall<>(call);
    return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
        next.startCall(guarded, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(RequestT request) {
        try {
          if (!isRefused) {
            super.onMessage(request);
          }
        } catch (StatusRuntimeException exception) {
          if (!(exception.getCause() instanceof InvalidProtocolBufferException cause)) {
            throw exception;
          }
          isRefused = true;
          guarded.close(
              Status.INVALID_ARGUMENT.withDescription(
                  "the request cannot be parsed: " + cause.getMessage()),
              new Metadata());
          super.onCancel();
        }
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }

      @Override
      public void onCancel() {
        guarded.isReleased = true;
        super.onCancel();
      }

      @Override
      public void onComplete() {
        guarded.isReleased = true;
        super.onComplete();
      }
    };
  }

  /** Drops what the handler's thread sends after the guard has closed the call. */
  private final class GuardedCall<RequestT, ResponseT>
      extends ForwardingServerCall.SimpleForwardingServerCall<RequestT, ResponseT> {
    volatile boolean isReleased;
    private boolean isClosed;

    GuardedCall(ServerCall<RequestT, ResponseT> call) {
      super(call);
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!isClosed) {
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(ResponseT response) {
      if (!isClosed) {
        super.sendMessage(response);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      boolean hasBacklog = !isReady();
      super.close(status, trailers);
      Channel channel =
          getMethodDescriptor().getType().serverSendsOneMessage() || isCancelled()
              ? null
              : connections.get(getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
      if (channel != null) {
        channel
            .eventLoop()
            .schedule(
                () -> closeUnlessReleased(channel),
                hasBacklog ? 0 : CLOSE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
      }
    }

    /** The handlers of TLS and HTTP/2 would wait for the caller to read, so this bypasses them. */
    private void closeUnlessReleased(Channel channel) {
      ChannelHandlerContext first = channel.pipeline().firstContext();
      if (!isReleased && first != null) {
        first.close();
      }
    }
  }
}
