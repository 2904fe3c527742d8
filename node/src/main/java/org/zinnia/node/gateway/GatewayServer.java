package org.zinnia.node.gateway;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.NettyTransport;
import org.zinnia.client.tls.TlsIdentity;
import org.zinnia.node.ReplicaHost;
import org.zinnia.node.SocketAddresses;

/** The gateway API of one replica. */
public final class GatewayServer implements AutoCloseable {
  static final int FLOW_CONTROL_WINDOW = 256 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayServer.class);
  private static final int MAXIMUM_CALLS_PER_CONNECTION = 128;
  private static final int MAXIMUM_RESETS_PER_MINUTE = 10_000;

  private static final long KEEPALIVE_SECONDS = 60;
  private static final long IDLE_TIMEOUT_SECONDS = 300;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final Server server;
  private final GatewayService service;

  private final EventLoopGroup ioLoop;

  private GatewayServer(Server server, GatewayService service, EventLoopGroup ioLoop) {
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
    EventLoopGroup ioLoop = NettyTransport.createEventLoops("zinnia-gateway-io", 1);
    Server server =
        NettyServerBuilder.forAddress(socketAddress)
            .bossEventLoopGroup(ioLoop)
            .workerEventLoopGroup(ioLoop)
            .channelFactory(
                () -> {
                  ServerChannel channel =
                      createServerChannel(ConnectionLimiter.computeTotalLimit());
                  channel
                      .pipeline()
                      .addLast(
                          new ConnectionRouter(tlsContext, authenticator, service.getIntake()));
                  return channel;
                })
            .sslContext(tlsContext)
            .directExecutor()
            .flowControlWindow(FLOW_CONTROL_WINDOW)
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
                    service, new RequestLimiter(), new CallLimiter(), authenticator))
            .build();
    try {
      return new GatewayServer(server.start(), service, ioLoop);
    } catch (IOException exception) {
      stopLoops(ioLoop);
      service.close();
      Throwable cause = exception.getCause() == null ? exception : exception.getCause();
      throw new IOException(
          "cannot listen on gateway_listen_address " + address + ": " + cause.getMessage(),
          exception);
    }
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
    stopLoops(ioLoop);
  }

  static ServerChannel createServerChannel(int connectionLimit) {
    ServerChannel channel =
        new ReflectiveChannelFactory<>(NettyTransport.getServerChannelType()).newChannel();
    channel.pipeline().addLast(new ConnectionLimiter(connectionLimit));
    return channel;
  }

  /** Closes the connections of {@code loops}. */
  static void stopLoops(EventLoopGroup loops) {
    loops
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** After {@link #stopScheduler}, new tasks are dropped. */
  static ScheduledThreadPoolExecutor createScheduler(String threadName, int threadCount) {
    ScheduledThreadPoolExecutor scheduler =
        new ScheduledThreadPoolExecutor(
            threadCount,
            new DefaultThreadFactory(threadName, true),
            new ThreadPoolExecutor.DiscardPolicy());
    scheduler.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return scheduler;
  }

  /** Does not interrupt, because an interrupt closes the file channel that a thread is reading. */
  static void stopScheduler(ScheduledThreadPoolExecutor scheduler) {
    scheduler.shutdown();
    scheduler.getQueue().clear();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(
        scheduler, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      LOGGER.warn(
          "a gateway thread is still running {} s after the shutdown", SHUTDOWN_TIMEOUT_SECONDS);
    }
  }
}
