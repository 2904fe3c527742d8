package org.zinnia.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.MonotonicClock;
import org.zinnia.io.RemoteIdentity;
import org.zinnia.io.SocketAddresses;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.release.UpgradeApproval;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.PeerConnection;
import org.zinnia.transport.api.PeerDirectory;
import org.zinnia.transport.api.TransportCounters;
import org.zinnia.transport.api.TransportListener;
import org.zinnia.transport.api.TransportSetup;
import org.zinnia.transport.api.TransportStatus;
import org.zinnia.transport.datagram.DataRates;
import org.zinnia.transport.datagram.TrialScheduler;
import org.zinnia.transport.datagram.UplinkLimit;
import org.zinnia.transport.datagram.UplinkPacer;
import org.zinnia.transport.tcp.HandshakeListener;
import org.zinnia.transport.tcp.PeerSockets;

/**
 * This node's connections to its peers, at most one for each transport key. Confined to the core
 * thread unless stated otherwise.
 */
public final class PeerTransport implements TransportStatus {
  public static final int MAXIMUM_OBSERVERS_PER_BANK = 2;

  private static final long DIAL_INTERVAL_MILLIS = 50;

  /** A refused peer that is still running dials again well within this time. */
  private static final long REFUSAL_RETENTION_MILLIS = 10_000;

  private static final ThrottledLog LOG = new ThrottledLog(PeerTransport.class);

  private record Refusal(int version, long timeMillis) {}

  private final TransportSetup setup;
  private final TransportListener<?> listener;
  private final PublicKey localKey;
  private final PeerSockets sockets;
  private final SharedLimits limits;
  private final TrialScheduler trialScheduler = new TrialScheduler();
  private final UplinkPacer pacer = new UplinkPacer();
  private final Map<EventExecutor, FrameSender> senders = new HashMap<>();
  private final Map<EventExecutor, FrameReceiver<?>> receivers = new HashMap<>();
  private final Map<PublicKey, Connection> connections = new ConcurrentHashMap<>();
  private final Map<PublicKey, DialSchedule> dialSchedules = new HashMap<>();
  private final Map<Integer, Refusal> refusalsByBank = new ConcurrentHashMap<>();
  private volatile PeerDirectory directory;
  private boolean isEnabled;

  /** Any thread. The transport starts disabled. */
  public <MessageT> PeerTransport(
      TransportSetup setup, TransportListener<MessageT> listener, PeerDirectory directory) {
    this.setup = setup;
    this.listener = listener;
    this.directory = directory;
    localKey = setup.transportKey().getPublicKey();
    for (EventExecutor loop : setup.ioGroup()) {
      senders.put(loop, new FrameSender((EventLoop) loop));
      receivers.put(loop, new FrameReceiver<>((EventLoop) loop, setup, listener, this::isCurrent));
    }
    sockets = new PeerSockets(setup, new Admission());
    limits = new SharedLimits(setup.maximumBufferedBytes());
  }

  /** Blocks until the port is bound, so it must not run on an event loop. */
  public void bindListener(String address) throws IOException {
    sockets.bindListener(address);
    setup
        .coreLoop()
        .scheduleWithFixedDelay(this::dialPeers, 0, DIAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    setup
        .coreLoop()
        .scheduleWithFixedDelay(
            () -> limits.enforceLimits(connections.values(), directory, this::removeConnection),
            0,
            UplinkLimit.UPDATE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** A disabled transport has no connections, so its peers treat this node as down at once. */
  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      List.copyOf(connections.values()).forEach(this::removeConnection);
    }
  }

  /**
   * Closes the connection to a peer, which discards what both ends have queued. It is dialed again.
   */
  public void closeConnection(PublicKey key) {
    Connection connection = connections.get(key);
    if (connection != null) {
      removeConnection(connection);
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

  /** Returns the bank of a connected peer or observer, or otherwise of a seat, or -1. */
  public int getBank(PublicKey key) {
    Connection connection = connections.get(key);
    return connection == null
        ? Objects.requireNonNullElse(directory.findBank(key), -1)
        : connection.bank;
  }

  public List<PublicKey> getConnectedPeers() {
    return connections.keySet().stream().sorted().toList();
  }

  /**
   * Stages {@code frame}, which must not change, until {@link #flushFrames}. It is dropped if the
   * peer is disconnected, if the lane is full, or if it exceeds the lane's limit.
   */
  public void sendFrame(PublicKey key, Lane lane, byte[] frame) {
    Connection connection = connections.get(key);
    if (connection != null) {
      Objects.requireNonNull(senders.get(connection.channel.eventLoop()))
          .stageFrame(connection, lane, frame);
    }
  }

  /** Returns the bytes of {@code lane} that are staged, or wait for the link to {@code key}. */
  public long getQueuedBytes(PublicKey key, Lane lane) {
    Connection connection = connections.get(key);
    return connection == null ? 0 : connection.backlog.getQueuedBytes(lane);
  }

  /** Returns the rate to which the uplink limits bulk data for {@code key}, or infinity. */
  public double getBulkBytesPerSecond(PublicKey key) {
    Connection connection = connections.get(key);
    DataRates rates = connection == null ? DataRates.UNLIMITED : connection.getDataRates();
    return Math.min(rates.requestedBytesPerSecond(), rates.bulkBytesPerSecond());
  }

  public void flushFrames() {
    for (FrameSender sender : senders.values()) {
      sender.submitStagedFrames();
    }
  }

  @Override
  public TransportCounters getCounters() {
    return setup.counters();
  }

  @Override
  public List<PeerConnection> listConnections() {
    return connections.values().stream()
        .map(each -> new PeerConnection(each.peer, each.bank, each.getLoad(), each.getStatistics()))
        .sorted(Comparator.comparingInt(PeerConnection::bank).thenComparing(PeerConnection::key))
        .toList();
  }

  @Override
  public Map<Integer, Integer> getIncompatibleVersions() {
    Map<Integer, Integer> versions = new TreeMap<>();
    refusalsByBank.forEach(
        (bank, refusal) -> {
          if (MonotonicClock.getMillis() - refusal.timeMillis < REFUSAL_RETENTION_MILLIS) {
            versions.put(bank, refusal.version);
          }
        });
    return versions;
  }

  private void dialPeers() {
    if (isEnabled) {
      directory.getAddresses().forEach(this::dialPeer);
    }
  }

  private void dialPeer(PublicKey key, String address) {
    if (key.equals(localKey)
        || connections.containsKey(key)
        || !setup.socketHook().allowsConnection(key)) {
      return;
    }
    DialSchedule schedule =
        dialSchedules.computeIfAbsent(key, _ -> new DialSchedule(defersDialing(key)));
    if (schedule.startAttempt()) {
      sockets.dialPeer(
          key, address, schedule.getAttemptIndex(), () -> runOnCore(schedule::endAttempt));
    }
  }

  /** The lower key dials first, unless it cannot know this node's address. */
  private boolean defersDialing(PublicKey key) {
    return key.compareTo(localKey) < 0 && directory.getAddresses().containsKey(localKey);
  }

  private void addConnection(Connection connection) {
    if (!isEnabled
        || !setup.socketHook().allowsConnection(connection.peer)
        || exceedsObserverLimit(connection)) {
      connection.channel.close();
      return;
    }
    Connection existing = connections.get(connection.peer);
    if (existing != null) {
      // If both sides dial at once, the connection that the lower key dialed is kept.
      boolean isLocalKeyLower = localKey.compareTo(connection.peer) < 0;
      if (existing.isDialer == isLocalKeyLower && connection.isDialer != isLocalKeyLower) {
        connection.channel.close();
        return;
      }
      removeConnection(existing);
    }
    connections.put(connection.peer, connection);
    refusalsByBank.remove(connection.bank);
    connection.startLink();
    listener.onPeerConnected(connection.peer);
  }

  private void removeConnection(Connection connection) {
    if (!connections.remove(connection.peer, connection)) {
      return;
    }
    connection.channel.close();
    if (directory.findBank(connection.peer) != null) {
      dialSchedules
          .computeIfAbsent(connection.peer, _ -> new DialSchedule(false))
          .resetBackoff(defersDialing(connection.peer));
    }
    setup.counters().disconnections.increment();
    listener.onPeerDisconnected(connection.peer);
  }

  private void reportPath(Connection connection, boolean isUp) {
    if (isCurrent(connection)) {
      listener.onDatagramPathChanged(connection.peer, isUp);
    }
  }

  private boolean isCurrent(Connection connection) {
    return connections.get(connection.peer) == connection;
  }

  /**
   * Peers behind one address translation can name the same UDP address, and the kernel would give
   * all datagrams from it to one socket. So only one connection opens a socket, a seat's if there
   * is one. Any thread.
   */
  private boolean ownsDatagramAddress(Connection connection) {
    Map<PublicKey, String> seatAddresses = directory.getAddresses();
    Comparator<PublicKey> precedence =
        Comparator.<PublicKey, Boolean>comparing(key -> !seatAddresses.containsKey(key))
            .thenComparing(Comparator.naturalOrder());
    return connections.values().stream()
        .filter(other -> other.remoteDatagramAddress.equals(connection.remoteDatagramAddress))
        .noneMatch(other -> precedence.compare(other.peer, connection.peer) < 0);
  }

  private boolean exceedsObserverLimit(Connection connection) {
    if (directory.findBank(connection.peer) != null || connections.containsKey(connection.peer)) {
      return false;
    }
    long observerCount =
        connections.values().stream()
            .filter(other -> other.bank == connection.bank)
            .filter(other -> directory.findBank(other.peer) == null)
            .count();
    if (observerCount < MAXIMUM_OBSERVERS_PER_BANK) {
      return false;
    }
    setup.counters().refusedObservers.increment();
    LOG.atWarn()
        .addKeyValue("bank", connection.bank)
        .addKeyValue("limit", MAXIMUM_OBSERVERS_PER_BANK)
        .log("refusing an observer over the limit");
    return true;
  }

  private void runOnCore(Runnable task) {
    if (!setup.coreLoop().isShuttingDown()) {
      setup.coreLoop().execute(task);
    }
  }

  /** Runs on a channel's loop, and throws if the identity is not admitted. */
  private final class Admission implements HandshakeListener {
    @Override
    public void completeHandshake(Result result) {
      PublicKey key = result.identity().key();
      InvalidDataException.require(!key.equals(localKey), "the peer has this node's transport key");
      Channel channel = result.channel();
      Connection connection =
          new Connection(
              setup,
              result,
              directory.verifyIdentity(result.identity()),
              selectRemotePort(result),
              Objects.requireNonNull(receivers.get(channel.eventLoop())),
              trialScheduler,
              pacer,
              (changed, isUp) -> runOnCore(() -> reportPath(changed, isUp)),
              PeerTransport.this::ownsDatagramAddress);
      setup.socketHook().initializeChannel(key, channel);
      channel.pipeline().addLast(PacketStream.createDecoder(), connection);
      runOnCore(() -> addConnection(connection));
      channel.closeFuture().addListener(_ -> runOnCore(() -> removeConnection(connection)));
    }

    @Override
    public void recordIncompatibleVersion(RemoteIdentity identity, int version) {
      refusalsByBank.put(
          directory.verifyIdentity(identity), new Refusal(version, MonotonicClock.getMillis()));
    }

    @Override
    public @Nullable UpgradeApproval getUpgradeApproval() {
      return listener.getUpgradeApproval();
    }

    @Override
    public void onUpgradeApproval(RemoteIdentity identity, UpgradeApproval approval) {
      runOnCore(() -> listener.onUpgradeApproval(identity.key(), approval));
    }

    /** A seat's published port may be forwarded to another one, which its preface names. */
    private int selectRemotePort(Result result) {
      String address = directory.getAddresses().get(result.identity().key());
      try {
        return address == null
            ? result.remotePreface().getDatagramPort()
            : SocketAddresses.parseAddress(address).getPort();
      } catch (InvalidDataException _) {
        return result.remotePreface().getDatagramPort();
      }
    }
  }
}
