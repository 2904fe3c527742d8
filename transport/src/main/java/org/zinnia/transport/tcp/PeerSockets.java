package org.zinnia.transport.tcp;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.SocketAddresses;
import org.zinnia.io.ThrottledLog;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.transport.api.TransportSetup;

/** Accepts and dials TLS connections, and runs the {@link Handshake} on each. Thread-safe. */
public final class PeerSockets {
  /** Enough for a full committee and its standbys. Members that are refused are still dialed. */
  private static final int MAXIMUM_ACCEPTED_HANDSHAKES = 2 * Ids.MAXIMUM_BANK_COUNT;

  /** The kernel takes more only below this many unsent bytes, so queues stay in the process. */
  private static final long UNSENT_LIMIT_BYTES = 16 << 10;

  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int TCP_CA_NAME_MAX = 16;
  private static final Logger LOG = LoggerFactory.getLogger(PeerSockets.class);
  private static final ThrottledLog DIAL_LOG = new ThrottledLog(PeerSockets.class);

  private final TransportSetup setup;
  private final HandshakeListener handshakeListener;
  private final TlsIdentity identity;
  private final Map<PublicKey, SslContext> clientContexts = new ConcurrentHashMap<>();
  private final Set<Channel> acceptedHandshakes = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean setsCongestionControl;

  /** Name lookups block. There is at most one task for each peer. */
  private final ExecutorService dialExecutor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("zinnia-dial", true));

  private volatile @Nullable Channel listener;
  private volatile int listenerPort;

  public PeerSockets(TransportSetup setup, HandshakeListener handshakeListener) {
    this.setup = setup;
    this.handshakeListener = handshakeListener;
    MemberDocument statement = setup.memberStatement();
    identity =
        TlsIdentity.create(
            setup.transportKey(), statement == null ? new byte[0] : statement.encode());
    setsCongestionControl =
        new AtomicBoolean(Epoll.isAvailable() && !setup.congestionControl().isEmpty());
  }

  /** Blocks until the port is bound. */
  public void bindListener(String address) throws IOException {
    // Admission follows the preface, which also covers a resumed TLS session.
    SslContext context = identity.createMutualServerContext(_ -> true);
    ChannelFuture result =
        new ServerBootstrap()
            .group(setup.coreLoop(), setup.ioGroup())
            .channel(NettyTransport.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(channel -> acceptChannel(channel, context)))
            .bind(SocketAddresses.resolveAddress(address))
            .awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw new IOException(
          "cannot listen on peer_listen_address " + address + ": " + result.cause(),
          result.cause());
    }
    listener = result.channel();
    listenerPort = getLocalPort(result.channel());
  }

  /**
   * {@code onClosed} runs on any thread when the attempt fails or its connection ends.
   *
   * @param attemptIndex selects one of the host name's IP addresses, in rotation
   */
  public void dialPeer(PublicKey peer, String address, long attemptIndex, Runnable onClosed) {
    dialExecutor.execute(
        () -> {
          try {
            InetSocketAddress parsed = SocketAddresses.parseAddress(address);
            InetAddress[] hosts = InetAddress.getAllByName(parsed.getHostString());
            InetSocketAddress resolvedAddress =
                new InetSocketAddress(
                    hosts[Math.floorMod(attemptIndex, hosts.length)], parsed.getPort());
            SslContext context =
                clientContexts.computeIfAbsent(peer, identity::createMutualClientContext);
            connectChannel(resolvedAddress, context, onClosed);
          } catch (UnknownHostException | RuntimeException exception) {
            DIAL_LOG
                .atWarn()
                .addKeyValue("address", address)
                .addKeyValue("reason", exception.getMessage())
                .log("cannot dial");
            onClosed.run();
          }
        });
  }

  /** Stops accepting and dialing. */
  public void close() {
    dialExecutor.shutdownNow();
    Channel boundChannel = listener;
    if (boundChannel != null) {
      boundChannel.close();
    }
  }

  private void connectChannel(InetSocketAddress address, SslContext context, Runnable onClosed) {
    new Bootstrap()
        .group(setup.ioGroup())
        .channel(NettyTransport.getChannelType())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(
            createInitializer(
                channel ->
                    configureChannel(
                        channel,
                        context,
                        new Handshake(setup, true, listenerPort, handshakeListener, () -> {}))))
        .connect(address)
        .addListener(
            (ChannelFuture result) -> {
              if (result.isSuccess()) {
                result.channel().closeFuture().addListener(_ -> onClosed.run());
              } else {
                onClosed.run();
              }
            });
  }

  private void acceptChannel(Channel channel, SslContext context) {
    if (acceptedHandshakes.size() >= MAXIMUM_ACCEPTED_HANDSHAKES) {
      setup.counters().failedHandshakes.increment();
      channel.close();
      return;
    }
    acceptedHandshakes.add(channel);
    Handshake handshake =
        new Handshake(
            setup,
            false,
            getLocalPort(channel),
            handshakeListener,
            () -> acceptedHandshakes.remove(channel));
    configureChannel(channel, context, handshake);
  }

  private static int getLocalPort(Channel channel) {
    return ((InetSocketAddress) channel.localAddress()).getPort();
  }

  private void configureChannel(Channel channel, SslContext context, Handshake handshake) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_LIMIT_BYTES);
    }
    // Few reads for each poll, so that a flooding peer does not hold the loop.
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(2));
    selectCongestionControl(channel);
    SslHandler tls = context.newHandler(channel.alloc());
    tls.setHandshakeTimeoutMillis(Handshake.TIMEOUT_MILLIS);
    // A backlogged connection must not wait for its close notification to be written.
    tls.setCloseNotifyFlushTimeoutMillis(100);
    channel.pipeline().addLast(tls, handshake);
  }

  private void selectCongestionControl(Channel channel) {
    if (!setsCongestionControl.get()) {
      return;
    }
    ByteBuffer name =
        ByteBuffer.allocateDirect(TCP_CA_NAME_MAX)
            .put(0, setup.congestionControl().getBytes(StandardCharsets.US_ASCII));
    try {
      channel
          .config()
          .setOption(
              new RawUnixChannelOption(
                  "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, TCP_CA_NAME_MAX),
              name);
    } catch (ChannelException exception) {
      if (setsCongestionControl.getAndSet(false)) {
        LOG.atInfo()
            .addKeyValue("congestion_control", setup.congestionControl())
            .addKeyValue("reason", exception.getMessage())
            .log("links that fall back to TCP use the host's default congestion control");
      }
    }
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }
}
