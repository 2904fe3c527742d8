package org.zinnia.node.gateway;

import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.zinnia.client.grpc.Limits;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.SocketAddresses;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.gateway.common.Authenticator;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.submit.SubmitConnection;
import org.zinnia.node.host.GatewayStatistics;
import org.zinnia.node.host.ReplicaHost;

/** The gateway API of one replica. */
public final class GatewayServer implements AutoCloseable {

  private static final int MAXIMUM_CALLS_PER_CONNECTION = 128;
  private static final int MAXIMUM_RESETS_PER_MINUTE = 10_000;

  private static final long KEEPALIVE_SECONDS = 60;
  private static final long IDLE_TIMEOUT_SECONDS = 300;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final Server server;
  private final GatewayService service;
  private final ConnectionLimiter limiter;
  private final EventLoopGroup ioLoop;

  private GatewayServer(
      Server server, GatewayService service, ConnectionLimiter limiter, EventLoopGroup ioLoop) {
    this.limiter = limiter;
    this.ioLoop = ioLoop;
    this.server = server;
    this.service = service;
  }

  /** Binds {@code gateway_listen_address}. The host must have loaded its replica. */
  public static GatewayServer start(ReplicaHost host) throws IOException {
    String address = host.getConfig().gatewayListenAddress();
    InetSocketAddress socketAddress = SocketAddresses.resolveAddress(address);
    SslContext tlsContext = TlsIdentity.create(host.getTransportKey()).createGrpcServerContext();
    Authenticator authenticator = new Authenticator(host);
    GatewayService service = new GatewayService(host);
    CallGuard guard = new CallGuard();
    ConnectionLimiter limiter = new ConnectionLimiter(ConnectionLimiter.computeTotalLimit());
    GrpcLog.installHandler();
    EventLoopGroup ioLoop = NettyTransport.createEventLoops("zinnia-gateway-io", 1);
    Server server =
        NettyServerBuilder.forAddress(socketAddress)
            .bossEventLoopGroup(ioLoop)
            .workerEventLoopGroup(ioLoop)
            .channelFactory(
                () -> {
                  ServerChannel channel = createServerChannel(limiter);
                  channel
                      .pipeline()
                      .addLast(
                          new ConnectionRouter(
                              tlsContext, authenticator, service.getIntake(), guard));
                  return channel;
                })
            .sslContext(tlsContext)
            .directExecutor()
            .flowControlWindow(SubmitConnection.FLOW_CONTROL_WINDOW)
            .maxInboundMessageSize(Limits.MAXIMUM_REQUEST_BYTES)
            .maxConcurrentCallsPerConnection(MAXIMUM_CALLS_PER_CONNECTION)
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(Limits.MINIMUM_PING_INTERVAL_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .maxRstFramesPerWindow(MAXIMUM_RESETS_PER_MINUTE, 60)
            .maxConnectionIdle(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            // The last interceptor runs first.
            .addService(
                ServerInterceptors.intercept(
                    ServerInterceptors.useInputStreamMessages(
                        ServerInterceptors.intercept(service, new RequestLimiter())),
                    guard,
                    new CallLimiter(),
                    authenticator))
            .build();
    try {
      return new GatewayServer(server.start(), service, limiter, ioLoop);
    } catch (IOException exception) {
      GatewayThreads.stopLoops(ioLoop);
      service.close();
      Throwable cause = exception.getCause() == null ? exception : exception.getCause();
      throw new IOException(
          "cannot listen on gateway_listen_address " + address + ": " + cause.getMessage(),
          exception);
    }
  }

  public GatewayStatistics getStatistics() {
    return new GatewayStatistics(
        limiter.getConnectionCount(),
        limiter.getRefusedCount(),
        service.getIntake().getRefusalCounts(),
        service.getIntake().getRejectionCounts());
  }

  /** Must run before the host stops its loops. */
  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    service.close();
    GatewayThreads.stopLoops(ioLoop);
  }

  static ServerChannel createServerChannel(ConnectionLimiter limiter) {
    ServerChannel channel =
        new ReflectiveChannelFactory<>(NettyTransport.getServerChannelType()).newChannel();
    channel.pipeline().addLast(limiter);
    return channel;
  }
}
