package org.zinnia.node.gateway;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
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

/** The gateway API of one replica, on the host's I/O loops. */
public final class GatewayServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayServer.class);
  private static final int MAXIMUM_CALLS_PER_CONNECTION = 128;
  private static final int MAXIMUM_RESETS_PER_MINUTE = 10_000;
  private static final int FLOW_CONTROL_WINDOW = 256 << 10;
  private static final long KEEPALIVE_SECONDS = 60;
  private static final long IDLE_TIMEOUT_SECONDS = 300;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final Server server;
  private final GatewayService service;

  private GatewayServer(Server server, GatewayService service) {
    this.server = server;
    this.service = service;
  }

  /** Binds {@code gateway_listen_address}. The host must have loaded its replica. */
  public static GatewayServer start(ReplicaHost host) throws IOException {
    String address = host.getConfig().gatewayListenAddress();
    GatewayService service = new GatewayService(host);
    Server server =
        NettyServerBuilder.forAddress(SocketAddresses.resolveAddress(address))
            .bossEventLoopGroup(host.getIoGroup())
            .workerEventLoopGroup(host.getIoGroup())
            .channelFactory(() -> createServerChannel(ConnectionLimiter.computeTotalLimit()))
            .sslContext(TlsIdentity.create(host.getTransportKey()).createGrpcServerContext())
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
                ServerInterceptors.intercept(service, new CallLimiter(), new Authenticator(host)))
            .build();
    try {
      return new GatewayServer(server.start(), service);
    } catch (IOException exception) {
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
  }

  static ServerChannel createServerChannel(int connectionLimit) {
    ServerChannel channel =
        new ReflectiveChannelFactory<>(NettyTransport.getServerChannelType()).newChannel();
    channel.pipeline().addLast(new ConnectionLimiter(connectionLimit));
    return channel;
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
