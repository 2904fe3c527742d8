package org.zinnia.node.gateway;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.zinnia.client.grpc.BoundedParser;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.SocketAddresses;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.gateway.common.Authenticator;
import org.zinnia.node.gateway.common.FairPool;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.submit.SubmitConnection;
import org.zinnia.node.host.GatewayStatistics;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.memory.HeapBudget;

/** The gateway API of one replica. */
public final class GatewayServer implements AutoCloseable {

  static final int FLOW_CONTROL_WINDOW = 256 << 10;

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

  /** Initializes the classes that take most of the time of {@link #start}. */
  public static void preloadClasses() {
    GrpcLog.installHandler();
    GatewayServiceGrpc.getServiceDescriptor()
        .getMethods()
        .forEach(BoundedParser::createRequestParser);
    var _ = NettyServerBuilder.forPort(0);
  }

  /** Binds {@code gateway_listen_address}. The host must have loaded its replica. */
  public static GatewayServer start(ReplicaHost host) throws IOException {
    return start(
        host,
        host.getConfig().gatewayListenAddress(),
        ConnectionLimiter.computeTotalLimit(),
        () -> HeapBudget.getCurrent().getWorkingBytes(),
        () -> HeapBudget.getCurrent().getCallMemoryBytes());
  }

  /**
   * The limits on the streams' direct memory are fractions of {@code memoryBytes}, and those on the
   * heap of other calls of {@code callMemoryBytes}.
   */
  static GatewayServer start(
      ReplicaHost host,
      String address,
      int connectionLimit,
      LongSupplier memoryBytes,
      LongSupplier callMemoryBytes)
      throws IOException {

    InetSocketAddress socketAddress = SocketAddresses.resolveAddress(address);
    SslContext tlsContext = TlsIdentity.create(host.getTransportKey()).createGrpcServerContext();
    Authenticator authenticator = new Authenticator(host);
    GatewayService service = new GatewayService(host);

    ConnectionLimiter limiter = new ConnectionLimiter(connectionLimit);
    GrpcLog.installHandler();
    EventLoopGroup ioLoop = NettyTransport.createEventLoops("zinnia-gateway-io", 1);
    CallGuard guard =
        new CallGuard(host, ioLoop, limiter, new CallLimiter(memoryBytes, callMemoryBytes));
    ioLoop.scheduleWithFixedDelay(guard::enforceLimits, 1, 1, TimeUnit.SECONDS);
    FairPool<SubmitConnection> submitBytes =
        new FairPool<>(() -> memoryBytes.getAsLong() / 8, FairPool.TieBreak.EVICT_REQUESTER);
    Function<Channel, SubmitConnection> submitHandlerFactory =
        channel ->
            new SubmitConnection(
                authenticator,
                service.getIntake(),
                submitBytes,
                principal -> limiter.assignConnection(channel, principal));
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
                              tlsContext, submitHandlerFactory, service.getIntake(), guard));
                  return channel;
                })
            .sslContext(tlsContext)
            .directExecutor()
            .addStreamTracerFactory(guard)
            .decompressorRegistry(
                DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, true))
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
                    ServerInterceptors.useInputStreamMessages(bindWithBoundedParsers(service)),
                    guard,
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

  /** See {@link Intake#dismissGateways}. */
  public void dismissGateways() {
    service.getIntake().dismissGateways();
  }

  /** See {@link Intake#isIdle}. */
  public boolean isIdle() {
    return service.getIntake().isIdle();
  }

  /** Waits until the answers to the settled entries have reached their sockets. */
  public void flushResponses() {
    service.getIntake().waitForResponses(SHUTDOWN_TIMEOUT_SECONDS);
    ioLoop.submit(() -> {}).awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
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

  int getPort() {
    return server.getPort();
  }

  private static ServerServiceDefinition bindWithBoundedParsers(GatewayService service) {
    ServerServiceDefinition.Builder definition =
        ServerServiceDefinition.builder(GatewayServiceGrpc.SERVICE_NAME);
    service
        .bindService()
        .getMethods()
        .forEach(method -> definition.addMethod(replaceParser(method)));
    return definition.build();
  }

  private static <RequestT, ResponseT> ServerMethodDefinition<RequestT, ResponseT> replaceParser(
      ServerMethodDefinition<RequestT, ResponseT> definition) {
    MethodDescriptor<RequestT, ResponseT> method = definition.getMethodDescriptor();
    MethodDescriptor.Marshaller<RequestT> marshaller =
        BoundedParser.createRequestParser(method)
            .createMarshaller(
                method.getRequestMarshaller(),
                Status.INVALID_ARGUMENT.withDescription("the request cannot be parsed"));
    return ServerMethodDefinition.create(
        method.toBuilder(marshaller, method.getResponseMarshaller()).build(),
        definition.getServerCallHandler());
  }

  static ServerChannel createServerChannel(ConnectionLimiter limiter) {
    ServerChannel channel =
        new ReflectiveChannelFactory<>(NettyTransport.getServerChannelType()).newChannel();
    channel.pipeline().addLast(limiter);
    return channel;
  }
}
