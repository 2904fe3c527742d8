package org.zinnia.node.transport;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.zinnia.consensus.message.Message;
import org.zinnia.io.NettyTransport;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.LinkShaper;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.EpochHistory;

/** A transport on loopback that records what it receives. */
final class TestEndpoint implements TransportListener, LinkShaper, AutoCloseable {
  record Received(PublicKey peer, Message message) {}

  final PublicKey key;
  final TransportCounters counters = new TransportCounters();
  final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
  final Set<PublicKey> connectedPeers = ConcurrentHashMap.newKeySet();
  final Set<PublicKey> quarantinedPeers = ConcurrentHashMap.newKeySet();
  final Set<Batch> checkedBatches = ConcurrentHashMap.newKeySet();
  volatile LongSupplier delayMicros = () -> 0;
  volatile boolean isReachable = true;

  private final EventLoopGroup coreGroup = NettyTransport.createEventLoops("test-core", 1);
  private final EventLoopGroup ioGroup;
  private final PeerTransport transport;

  TestEndpoint(
      Genesis genesis,
      SigningKey transportKey,
      MemberDocument statement,
      String address,
      int workerCount)
      throws IOException {
    key = transportKey.getPublicKey();
    ioGroup =
        workerCount == 0 ? coreGroup : NettyTransport.createEventLoops("test-worker", workerCount);
    var history = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
    transport =
        new PeerTransport(
            new TransportSetup(
                history.getChainId(),
                transportKey,
                statement,
                System.getProperty("congestionControl", "bbr"),
                3_000,
                this,
                coreGroup.next(),
                ioGroup,
                this,
                counters),
            new PeerDirectory(history, List.of()));
    runOnCore(() -> transport.setEnabled(true));
    transport.bindListener(address);
  }

  void sendMessages(TestEndpoint peer, List<? extends Message> messages) {
    runOnCore(
        () -> {
          messages.forEach(message -> transport.sendMessage(peer.key, message));
          transport.flushMessages();
        });
  }

  /** Sends {@code message} to all connected peers at a fixed rate, and forgets what has arrived. */
  void broadcastPeriodically(Message message, long periodMicros) {
    List<PublicKey> peers = List.copyOf(connectedPeers);
    Runnable broadcast =
        () -> {
          peers.forEach(peer -> transport.sendMessage(peer, message));
          transport.flushMessages();
          received.clear();
          checkedBatches.clear();
        };
    coreGroup.scheduleAtFixedRate(
        broadcast, new Random().nextLong(periodMicros), periodMicros, TimeUnit.MICROSECONDS);
  }

  void runOnCore(Runnable task) {
    coreGroup.submit(task).syncUninterruptibly();
  }

  void waitForPeer(TestEndpoint peer) {
    TestNetwork.waitUntil(
        "connection", () -> connectedPeers.contains(peer.key) && peer.connectedPeers.contains(key));
  }

  List<Message> takeMessages(int count) {
    TestNetwork.waitUntil(count + " messages", () -> received.size() >= count);
    return Stream.generate(received::remove).limit(count).map(Received::message).toList();
  }

  @Override
  public void onPeerConnected(PublicKey peer) {
    connectedPeers.add(peer);
  }

  @Override
  public void onPeerDisconnected(PublicKey peer) {
    connectedPeers.remove(peer);
  }

  @Override
  public void onMessage(PublicKey peer, Message message) {
    received.add(new Received(peer, message));
  }

  @Override
  public boolean isReadingPaused(PublicKey peer) {
    return quarantinedPeers.contains(peer);
  }

  @Override
  public void checkSignatures(List<Batch> batches) {
    checkedBatches.addAll(batches);
  }

  @Override
  public long computeDelayMicros(PublicKey peer, boolean isBulk, int frameLength) {
    return delayMicros.getAsLong();
  }

  @Override
  public boolean isReachable(PublicKey peer) {
    return isReachable;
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
