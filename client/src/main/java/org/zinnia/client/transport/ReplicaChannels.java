package org.zinnia.client.transport;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.ClientTransport;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.ResponseLimiter;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.SocketAddresses;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;

/** Creates connections to replicas, and holds the shared ones that unary calls use. Thread-safe. */
public final class ReplicaChannels implements ClientTransport {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final EventLoopGroup eventLoops;
  private final Executor blockingExecutor;
  private final Map<PublicKey, SslContext> contexts = new ConcurrentHashMap<>();
  private final Map<ReplicaIdentity, ManagedChannel> sharedChannels = new ConcurrentHashMap<>();

  public ReplicaChannels(EventLoopGroup eventLoops, Executor blockingExecutor) {
    this.eventLoops = eventLoops;
    this.blockingExecutor = blockingExecutor;
  }

  @Override
  public ManagedChannel getSharedChannel(ReplicaIdentity replica) {
    return sharedChannels.computeIfAbsent(
        replica, unused -> createChannel(replica, eventLoops.next()));
  }

  @Override
  public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> createCall(
      ReplicaIdentity replica, MethodDescriptor<RequestT, ResponseT> method, long timeoutMillis) {
    return getSharedChannel(replica)
        .newCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS));
  }

  @Override
  public void resetBackoff(ReplicaIdentity replica) {
    // gRPC's backoff would hide a restart for 2 minutes.
    getSharedChannel(replica).resetConnectBackoff();
  }

  @Override
  public SubmitCall createSubmitCall(ReplicaIdentity replica, ClientLoop loop) {
    return new SubmitCall(
        parseAddress(replica), getTlsContext(replica), (NettyLoop) loop, blockingExecutor);
  }

  /** The caller shuts the channel down. */
  ManagedChannel createChannel(ReplicaIdentity replica, EventLoop eventLoop) {
    HostAndPort address = parseAddress(replica);
    return NettyChannelBuilder.forAddress(address.getHost(), address.getPort())
        .eventLoopGroup(eventLoop)
        .channelType(NettyTransport.getChannelType())
        .sslContext(getTlsContext(replica))
        .overrideAuthority(TlsIdentity.SERVER_NAME)
        .directExecutor()
        .offloadExecutor(blockingExecutor)
        .intercept(new ResponseLimiter())
        .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
        .disableRetry()
        .disableServiceConfigLookUp()
        .idleTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .keepAliveTime(3L * Limits.MINIMUM_PING_INTERVAL_SECONDS, TimeUnit.SECONDS)
        .flowControlWindow(NettyTransport.FLOW_CONTROL_WINDOW)
        .maxInboundMessageSize(Limits.MAXIMUM_RESPONSE_BYTES)
        .build();
  }

  public void close() {
    sharedChannels.values().forEach(ManagedChannel::shutdownNow);
  }

  /**
   * A bank chooses its own address, so an invalid one must fail only the calls to its replica. It
   * becomes port 0, on which nothing can listen.
   */
  private static HostAndPort parseAddress(ReplicaIdentity replica) {
    try {
      InetSocketAddress address = SocketAddresses.parseAddress(replica.gatewayAddress());
      return HostAndPort.fromParts(address.getHostString(), address.getPort());
    } catch (InvalidDataException exception) {
      return HostAndPort.fromParts("127.0.0.1", 0);
    }
  }

  private SslContext getTlsContext(ReplicaIdentity replica) {
    return contexts.computeIfAbsent(replica.transportKey(), TlsIdentity::createGrpcClientContext);
  }
}
