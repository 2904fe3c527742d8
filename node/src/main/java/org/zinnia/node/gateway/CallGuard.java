package org.zinnia.node.gateway;

import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.host.ReplicaHost;

/**
 * Turns each call into a {@link GuardedCall}, and reports what it holds to the limiters. It must
 * intercept a service whose messages are still input streams, and be the server's tracer factory.
 * I/O thread only.
 */
final class CallGuard extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final Context.Key<BufferTracer> TRACER = Context.key("buffer tracer");

  /** The heap that a handler holds for one call's incomplete response. */
  interface HeapAccount {
    /**
     * Replaces the charge, and then runs {@code continuation} on the I/O thread, unless the call
     * has ended or is evicted. Any thread.
     */
    void chargeBytes(long byteCount, Runnable continuation);
  }

  private final ReplicaHost host;
  private final Executor ioThread;
  private final ConnectionLimiter connectionLimiter;
  private final CallLimiter limiter;
  private final Map<List<SocketAddress>, Channel> connections = new HashMap<>();
  private final Set<GuardedCall<?, ?>> openCalls = new HashSet<>();

  CallGuard(
      ReplicaHost host,
      Executor ioThread,
      ConnectionLimiter connectionLimiter,
      CallLimiter limiter) {
    this.host = host;
    this.ioThread = ioThread;
    this.connectionLimiter = connectionLimiter;
    this.limiter = limiter;
  }

  /** Returns the account of the call whose handler is running. */
  static HeapAccount getHeapAccount() {
    return Objects.requireNonNull(TRACER.get());
  }

  void addConnection(Channel channel) {
    List<SocketAddress> address = Arrays.asList(channel.localAddress(), channel.remoteAddress());
    connections.put(address, channel);
    channel.closeFuture().addListener(_ -> connections.remove(address, channel));
  }

  /** Call this once a second. */
  void enforceLimits() {
    for (GuardedCall<?, ?> call : List.copyOf(openCalls)) {
      call.enforceLimits(host);
      if (call.isStreamPaused()) {
        // No tracer sees what gRPC buffers while no message is requested.
        limiter.setRequestBytes(call, GatewayServer.FLOW_CONTROL_WINDOW);
      }
    }
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new BufferTracer();
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    Channel channel =
        connections.get(
            Arrays.asList(
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
    if (channel == null) {
      call.close(Status.UNAVAILABLE.withDescription("the connection is closed"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    GuardedCall<RequestT, ResponseT> guarded =
        new GuardedCall<>(call, CallerIdentity.getCurrent(), channel);
    Objects.requireNonNull(TRACER.get()).call = guarded;
    openCalls.add(guarded);
    limiter.addCall(guarded);
    Principal principal = guarded.caller.principal();
    if (principal != null) {
      connectionLimiter.assignConnection(channel, principal);
    }
    return guarded.startHandler(
        next,
        headers,
        () -> {
          openCalls.remove(guarded);
          limiter.removeCall(guarded);
        });
  }

  /** Only a tracer sees the bytes of an incomplete message. */
  private final class BufferTracer extends ServerStreamTracer implements HeapAccount {
    volatile @Nullable GuardedCall<?, ?> call;
    private long requestBytes;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(TRACER, this);
    }

    @Override
    public void inboundWireSize(long byteCount) {
      requestBytes += byteCount;
      GuardedCall<?, ?> current = call;
      if (current != null && isOpen(current)) {
        limiter.setRequestBytes(current, requestBytes);
      }
    }

    /** A single request counts until its call ends, because it waits for a query thread. */
    @Override
    public void inboundMessageRead(int index, long wireBytes, long uncompressedBytes) {
      GuardedCall<?, ?> current = call;
      if (current != null && !current.hasSingleRequest()) {
        inboundWireSize(-requestBytes);
      }
    }

    /** Any thread. Streams limit their own unread responses. */
    @Override
    public void outboundMessageSent(int index, long wireBytes, long uncompressedBytes) {
      GuardedCall<?, ?> current = call;
      if (current != null && current.getMethodDescriptor().getType().serverSendsOneMessage()) {
        chargeBytes(wireBytes, () -> {});
      }
    }

    @Override
    public void chargeBytes(long byteCount, Runnable continuation) {
      GuardedCall<?, ?> current = Objects.requireNonNull(call);
      ioThread.execute(
          () -> {
            if (isOpen(current)) {
              limiter.setResponseBytes(current, byteCount);
            }
            if (isOpen(current)) {
              continuation.run();
            }
          });
    }

    private boolean isOpen(GuardedCall<?, ?> current) {
      return openCalls.contains(current) && !current.isCancelled();
    }
  }
}
