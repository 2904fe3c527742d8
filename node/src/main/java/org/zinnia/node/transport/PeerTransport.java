package org.zinnia.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.io.MonotonicClock;
import org.zinnia.io.RemoteIdentity;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.hook.LinkShaper;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * This node's connections to its peers. A peer is connected while both of its lanes are. Confined
 * to the core thread unless stated otherwise.
 */
public final class PeerTransport {
  public static final int MAXIMUM_OBSERVERS_PER_BANK = 2;

  private static final long DIAL_INTERVAL_MILLIS = 50;
  private static final ThrottledLog LOG = new ThrottledLog(PeerTransport.class);

  private final TransportSetup setup;
  private final PublicKey localKey;
  private final PeerSockets sockets;
  private final Map<EventExecutor, FrameSender> senders = new HashMap<>();
  private final Map<EventExecutor, FrameReceiver> receivers = new HashMap<>();
  private final Map<PublicKey, Peer> peers = new HashMap<>();
  private final ByteWriter writer = new ByteWriter(64 << 10);
  private volatile PeerDirectory directory;
  private boolean isEnabled;
  private @Nullable Message encodedMessage;
  private byte[] encodedFrame = new byte[0];

  /** Any thread. The transport starts disabled. */
  public PeerTransport(TransportSetup setup, PeerDirectory directory) {
    this.setup = setup;
    this.directory = directory;
    localKey = setup.transportKey().getPublicKey();
    for (EventExecutor loop : setup.ioGroup()) {
      senders.put(loop, new FrameSender((EventLoop) loop));
      receivers.put(loop, new FrameReceiver((EventLoop) loop, setup, this::deliverMessages));
    }
    sockets = new PeerSockets(setup, this::completeHandshake);
  }

  /** Blocks until the port is bound, so it must not run on an event loop. */
  public void bindListener(String address) throws IOException {
    sockets.bindListener(address);
    setup
        .coreLoop()
        .scheduleWithFixedDelay(this::dialPeers, 0, DIAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A disabled transport has no connections, so its peers treat this node as down at once. */
  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      List.copyOf(peers.values()).forEach(this::disconnectPeer);
    }
  }

  /** Closes every connection. The sockets that remain close with the event loops. */
  public void close() {
    setEnabled(false);
    sockets.close();
  }

  public void setDirectory(PeerDirectory newDirectory) {
    directory = newDirectory;
  }

  /** Returns the bank of a connected peer or observer, or -1. */
  public int getBank(PublicKey key) {
    Peer peer = peers.get(key);
    return peer == null ? -1 : peer.bank;
  }

  public List<PublicKey> getConnectedPeers() {
    return peers.values().stream()
        .filter(Peer::isConnected)
        .map(peer -> peer.key)
        .sorted()
        .toList();
  }

  /**
   * Stages {@code message} until {@link #flushMessages}, or drops it if the peer is disconnected or
   * backlogged. Consecutive calls with the same message encode it once.
   */
  public void sendMessage(PublicKey key, Message message) {
    Peer peer = peers.get(key);
    if (peer == null || !peer.isConnected() || !setup.linkShaper().isReachable(key)) {
      return;
    }
    Connection connection =
        Objects.requireNonNull(peer.connections.get(message.isBulk() ? Lane.BULK : Lane.CONSENSUS));
    if (connection.unsentBytes.get() >= connection.lane.sendLimitBytes) {
      setup.counters().droppedFrames.increment();
      return;
    }
    byte[] frame = encodeFrame(message);
    if (frame.length - Connection.HEADER_LENGTH > Message.MAXIMUM_LENGTH) {
      setup.counters().droppedFrames.increment();
      LOG.atWarn()
          .addKeyValue("type", message.getClass().getSimpleName())
          .addKeyValue("length", frame.length)
          .log("dropping an oversized message");
      return;
    }
    long delayMicros = setup.linkShaper().computeDelayMicros(key, message.isBulk(), frame.length);
    if (delayMicros != LinkShaper.DROP) {
      long releaseMillis =
          delayMicros == 0 ? FrameSender.NO_DELAY : MonotonicClock.computeDeadline(delayMicros);
      connection.unsentBytes.addAndGet(frame.length);
      connection.sender.stageFrame(new FrameSender.Frame(connection, frame, releaseMillis));
      setup.counters().sentFrames.increment();
      setup.counters().sentBytes.add(frame.length);
    }
  }

  public void flushMessages() {
    for (FrameSender sender : senders.values()) {
      sender.submitStagedFrames();
    }
  }

  private byte[] encodeFrame(Message message) {
    if (message != encodedMessage) {
      encodedFrame = MessageCodec.writeMessage(writer.clear().writeInt(0), message).toBytes();
      ByteBuffer.wrap(encodedFrame).putInt(encodedFrame.length - Connection.HEADER_LENGTH);
      encodedMessage = message;
    }
    return encodedFrame;
  }

  private void deliverMessages(List<FrameReceiver.Delivery> deliveries) {
    for (FrameReceiver.Delivery delivery : deliveries) {
      Connection connection = delivery.connection();
      if (findOwner(connection) != null) {
        setup.listener().onMessage(connection.peer, delivery.message());
      }
      connection.releaseUndeliveredCost(delivery.cost());
    }
  }

  private void dialPeers() {
    if (!isEnabled) {
      return;
    }
    directory
        .getAddresses()
        .forEach(
            (key, address) -> {
              if (!key.equals(localKey) && setup.linkShaper().isReachable(key)) {
                Peer peer = getOrAddPeer(key, Objects.requireNonNull(directory.findBank(key)));
                for (Lane lane : peer.takeLanesToDial()) {
                  sockets.dialPeer(
                      key, address, lane, () -> runOnCore(() -> peer.dialedLanes.remove(lane)));
                }
              }
            });
  }

  /** Runs on the channel's loop, and throws if the identity is not admitted. */
  private void completeHandshake(
      Channel channel, RemoteIdentity identity, Lane lane, boolean isDialer) {
    InvalidDataException.require(
        !identity.key().equals(localKey), "the peer has this node's transport key");
    int bank = directory.verifyIdentity(identity);
    Connection connection =
        new Connection(
            setup,
            identity.key(),
            lane,
            isDialer,
            channel,
            Objects.requireNonNull(senders.get(channel.eventLoop())),
            Objects.requireNonNull(receivers.get(channel.eventLoop())));
    channel.pipeline().replace(Handshake.class, "connection", connection);
    runOnCore(() -> addConnection(connection, bank));
    channel.closeFuture().addListener(_ -> runOnCore(() -> removeConnection(connection)));
  }

  private void addConnection(Connection connection, int bank) {
    if (!isEnabled
        || !setup.linkShaper().isReachable(connection.peer)
        || exceedsObserverLimit(connection.peer, bank)) {
      connection.channel.close();
      return;
    }
    Peer peer = getOrAddPeer(connection.peer, bank);
    Connection existing = peer.connections.get(connection.lane);
    if (existing != null) {
      if (existing.isDialer == peer.isLocalKeyLower
          && connection.isDialer != peer.isLocalKeyLower) {
        connection.channel.close();
        return;
      }
      removeConnection(existing);
      peers.put(peer.key, peer);
    }
    peer.connections.put(connection.lane, connection);
    if (!connection.isDialer) {
      Handshake.sendPreface(connection.channel, setup.chainId(), connection.lane);
    }
    connection.startTicker();
    if (peer.isConnected()) {
      peer.connections.values().forEach(Connection::enableDecoding);
      setup.listener().onPeerConnected(peer.key);
    }
  }

  private void removeConnection(Connection connection) {
    Peer peer = findOwner(connection);
    if (peer != null) {
      disconnectPeer(peer);
    }
  }

  /** Both lanes close together, so that both ends see the same sequence of connection events. */
  private void disconnectPeer(Peer peer) {
    boolean wasConnected = peer.isConnected();
    peer.connections.values().forEach(connection -> connection.channel.close());
    peer.connections.clear();
    if (wasConnected) {
      peer.resetBackoff(isDialedByPeers());
      setup.counters().disconnections.increment();
      setup.listener().onPeerDisconnected(peer.key);
    }
    if (directory.findBank(peer.key) == null) {
      peers.remove(peer.key);
    }
  }

  private boolean exceedsObserverLimit(PublicKey key, int bank) {
    if (directory.findBank(key) != null || peers.containsKey(key)) {
      return false;
    }
    long observerCount =
        peers.values().stream()
            .filter(peer -> peer.bank == bank && directory.findBank(peer.key) == null)
            .count();
    if (observerCount < MAXIMUM_OBSERVERS_PER_BANK) {
      return false;
    }
    setup.counters().refusedObservers.increment();
    LOG.atWarn()
        .addKeyValue("bank", bank)
        .addKeyValue("limit", MAXIMUM_OBSERVERS_PER_BANK)
        .log("refusing an observer over the limit");
    return true;
  }

  private Peer getOrAddPeer(PublicKey key, int bank) {
    Peer peer = peers.get(key);
    if (peer == null) {
      peer = new Peer(key, bank, localKey);
      peer.resetBackoff(isDialedByPeers());
      peers.put(key, peer);
    }
    return peer;
  }

  private boolean isDialedByPeers() {
    return directory.getAddresses().containsKey(localKey);
  }

  /** Returns the peer of which {@code connection} is a current lane, or null. */
  private @Nullable Peer findOwner(Connection connection) {
    Peer peer = peers.get(connection.peer);
    return peer != null && peer.connections.get(connection.lane) == connection ? peer : null;
  }

  private void runOnCore(Runnable task) {
    if (!setup.coreLoop().isShuttingDown()) {
      setup.coreLoop().execute(task);
    }
  }
}
