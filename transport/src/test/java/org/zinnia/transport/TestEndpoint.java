package org.zinnia.transport;

import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.DatagramChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.zinnia.io.NettyTransport;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.transport.api.FrameDecoder;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.PeerDirectory;
import org.zinnia.transport.api.SocketHook;
import org.zinnia.transport.api.TransportCounters;
import org.zinnia.transport.api.TransportListener;
import org.zinnia.transport.api.TransportSetup;

/** A transport on loopback that records what it receives. An empty message is malformed. */
final class TestEndpoint implements TransportListener<ByteBuffer>, SocketHook, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final int MAXIMUM_BUFFERED_BYTES = 40 << 20;

  record Received(PublicKey peer, ByteBuffer message) {}

  final PublicKey key;
  final PeerTransport transport;
  final TransportCounters counters = new TransportCounters();
  final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
  final Set<PublicKey> connectedPeers = ConcurrentHashMap.newKeySet();
  final Set<PublicKey> datagramPeers = ConcurrentHashMap.newKeySet();
  final Set<PublicKey> pausedPeers = ConcurrentHashMap.newKeySet();
  final Set<PublicKey> udpSocketPeers = ConcurrentHashMap.newKeySet();
  final AtomicInteger decodedCount = new AtomicInteger();
  volatile boolean isReachable = true;
  volatile boolean isUdpBlocked;
  volatile boolean opensUdpSockets = true;
  volatile boolean recordsMessages = true;

  /** The probability that a received datagram is dropped. */
  volatile double lossRate;

  /** The most recently authenticated TLS channel. */
  volatile Channel streamChannel;

  private final EventLoopGroup coreGroup = NettyTransport.createEventLoops("test-core", 1);
  private final EventLoopGroup ioGroup;

  TestEndpoint(Genesis genesis, TestIdentity bank, MemberDocument statement, int workerCount)
      throws IOException {
    this(
        genesis,
        bank,
        statement,
        workerCount == 0 ? null : NettyTransport.createEventLoops("test-worker", workerCount));
  }

  /** If {@code socketLoops} is null, the core thread runs the sockets. */
  TestEndpoint(
      Genesis genesis, TestIdentity bank, MemberDocument statement, EventLoopGroup socketLoops)
      throws IOException {
    key = bank.transportKey().getPublicKey();
    ioGroup = socketLoops == null ? coreGroup : socketLoops;
    var history = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
    transport =
        new PeerTransport(
            new TransportSetup(
                history.getChainId(),
                bank.transportKey(),
                statement,
                "",
                5_000,
                () -> MAXIMUM_BUFFERED_BYTES,
                this,
                coreGroup.next(),
                ioGroup,
                counters),
            this,
            new PeerDirectory(history, List.of()));
    runOnCore(() -> transport.setEnabled(true));
    transport.bindListener(bank.peerAddress());
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    await(description)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5))
        .atMost(TIMEOUT)
        .until(condition::getAsBoolean);
  }

  void sendMessages(TestEndpoint peer, Lane lane, List<ByteBuffer> messages) {
    runOnCore(
        () -> {
          messages.forEach(message -> transport.sendFrame(peer.key, lane, message.array()));
          transport.flushFrames();
        });
  }

  void broadcastPeriodically(Lane lane, int length, long periodMillis) {
    sendPeriodically(connectedPeers, lane, length, periodMillis);
  }

  void sendPeriodically(Set<PublicKey> peers, Lane lane, int length, long periodMillis) {
    byte[] message = new byte[length];
    Runnable broadcast =
        () -> {
          peers.forEach(peer -> transport.sendFrame(peer, lane, message));
          transport.flushFrames();
        };
    coreGroup.scheduleAtFixedRate(
        broadcast, new Random().nextLong(periodMillis), periodMillis, TimeUnit.MILLISECONDS);
  }

  void runOnCore(Runnable task) {
    coreGroup.submit(task).syncUninterruptibly();
  }

  void waitForPeer(TestEndpoint peer) {
    waitUntil(
        "connection", () -> connectedPeers.contains(peer.key) && peer.connectedPeers.contains(key));
  }

  void waitForDatagramPath(TestEndpoint peer) {
    waitUntil("UDP", () -> datagramPeers.contains(peer.key) && peer.datagramPeers.contains(key));
  }

  List<ByteBuffer> takeMessages(int count) {
    waitUntil(count + " messages", () -> received.size() >= count);
    return Stream.generate(received::remove).limit(count).map(Received::message).toList();
  }

  @Override
  public FrameDecoder<ByteBuffer> createDecoder() {
    return (_, frame) -> {
      InvalidDataException.require(frame.hasRemaining(), "the message is empty");
      decodedCount.incrementAndGet();
      return frame;
    };
  }

  @Override
  public void onPeerConnected(PublicKey peer) {
    connectedPeers.add(peer);
  }

  @Override
  public void onPeerDisconnected(PublicKey peer) {
    connectedPeers.remove(peer);
    datagramPeers.remove(peer);
  }

  @Override
  public void onDatagramPathChanged(PublicKey peer, boolean isUp) {
    if (isUp) {
      datagramPeers.add(peer);
    } else {
      datagramPeers.remove(peer);
    }
  }

  @Override
  public void onMessage(PublicKey peer, ByteBuffer message) {
    if (recordsMessages) {
      received.add(new Received(peer, message));
    }
  }

  @Override
  public boolean isReadingPaused(PublicKey peer) {
    return pausedPeers.contains(peer);
  }

  @Override
  public boolean allowsConnection(PublicKey peer) {
    return isReachable;
  }

  @Override
  public void initializeChannel(PublicKey peer, Channel channel) {
    boolean isDatagram = channel instanceof DatagramChannel;
    if (!isDatagram) {
      streamChannel = channel;
    } else if (opensUdpSockets) {
      udpSocketPeers.add(peer);
    } else {
      channel.close();
    }
    channel
        .pipeline()
        .addLast(
            new ChannelDuplexHandler() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object data) {
                if (isDatagram && ThreadLocalRandom.current().nextDouble() < lossRate) {
                  ReferenceCountUtil.release(data);
                } else {
                  context.fireChannelRead(data);
                }
              }

              @Override
              public void write(
                  ChannelHandlerContext context, Object data, ChannelPromise promise) {
                if (!isReachable || (isDatagram && isUdpBlocked)) {
                  ReferenceCountUtil.release(data);
                } else {
                  context.write(data, promise);
                }
              }
            });
  }

  @Override
  public void close() {
    if (!coreGroup.isShuttingDown()) {
      runOnCore(transport::close);
      ioGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
      coreGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
