package org.zinnia.node.runner;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.consensus.message.Priority;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.hook.PeerAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.protocol.release.UpgradeApproval;
import org.zinnia.transport.PeerTransport;
import org.zinnia.transport.api.FrameDecoder;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.PeerDirectory;
import org.zinnia.transport.api.TransportCounters;
import org.zinnia.transport.api.TransportListener;
import org.zinnia.transport.api.TransportSetup;

/** Joins the peer transport to the replica, with the hooks in between. Core thread only. */
public final class PeerLink implements TransportListener<Message>, PeerAccess, ReplicaListener {

  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
  private static final ThrottledLog SEND_LOG = new ThrottledLog(PeerLink.class);
  private static final ThrottledLog UPGRADE_LOG = new ThrottledLog(PeerLink.class);

  /** Limits the handshakes that a continuing flood causes. */
  private static final long DISCONNECT_INTERVAL_MILLIS = 2_000;

  public final PeerTransport transport;

  private final ReplicaRunner runner;
  private final NodeHooks hooks;
  private final ByteWriter writer = new ByteWriter(64 << 10);
  private final Map<PublicKey, IntervalTimer> disconnectTimers =
      new BoundedMap<>(Ids.MAXIMUM_BANK_COUNT);
  private final Map<Class<?>, LongAdder> sentBytesByType = new ConcurrentHashMap<>();
  private @Nullable Message encodedMessage;
  private LongAdder encodedTypeBytes = new LongAdder();
  private byte[] encodedFrame = new byte[0];
  private EpochHistory history;
  private List<CommitteeChange> changes = List.of();

  PeerLink(ReplicaRunner runner, NodeHooks hooks, NodeKeys keys, EpochHistory genesisHistory) {
    this.runner = runner;
    this.hooks = hooks;
    history = genesisHistory;
    NodeConfig config = runner.getConfig();
    transport =
        new PeerTransport(
            new TransportSetup(
                genesisHistory.getChainId(),
                keys.transportKey(),
                keys.memberStatement(),
                config.congestionControl(),
                config.peerTimeoutMillis(),
                HeapShare.PEER_BUFFERS::getBytes,
                hooks.socketHook(),
                runner.getCoreLoop(),
                runner.getIoGroup(),
                new TransportCounters()),
            this,
            new PeerDirectory(genesisHistory, List.of()));
  }

  void sendFromReplica(List<PublicKey> peers, Message message) {
    for (PublicKey peer : peers) {
      Message intercepted = hooks.interceptor().interceptOutbound(peer, message);
      if (intercepted != null) {
        stageMessage(peer, intercepted);
      }
    }
  }

  /** Returns the bytes that were passed to the transport, by message type. Any thread. */
  public Map<String, Long> getSentBytesByType() {
    Map<String, Long> bytesByName = new TreeMap<>();
    sentBytesByType.forEach(
        (type, bytes) -> bytesByName.merge(type.getSimpleName(), bytes.sum(), Long::sum));
    return bytesByName;
  }

  NodeHooks getHooks() {
    return hooks;
  }

  void flushMessages() {
    transport.flushFrames();
  }

  /** Consecutive calls with the same message encode it once. */
  private void stageMessage(PublicKey peer, Message message) {
    if (message != encodedMessage) {
      encodedFrame = MessageCodec.writeMessage(writer.clear(), message).toBytes();
      encodedMessage = message;
      encodedTypeBytes = sentBytesByType.computeIfAbsent(message.getClass(), _ -> new LongAdder());
      if (encodedFrame.length > Message.MAXIMUM_LENGTH) {
        SEND_LOG
            .atWarn()
            .addKeyValue("type", message.getClass().getSimpleName())
            .addKeyValue("length", encodedFrame.length)
            .log("dropping an oversized message");
      }
    }
    encodedTypeBytes.add(encodedFrame.length);
    Lane lane = selectLane(message.getPriority());
    transport.sendFrame(
        peer, encodedFrame.length > lane.limitBytes ? Lane.REQUIRED : lane, encodedFrame);
  }

  static Lane selectLane(Priority priority) {
    return switch (priority) {
      case CONTROL -> Lane.CONTROL;
      case REQUIRED -> Lane.REQUIRED;
      case BATCH -> Lane.BATCH;
      case BULK -> Lane.BULK;
    };
  }

  @Override
  public FrameDecoder<Message> createDecoder() {
    return (_, frame) -> {
      Message message = MessageCodec.decodeMessage(frame);
      if (message instanceof DisseminationMessage.BatchMessage batchMessage) {
        // The batch keeps its digest, so the core thread does not hash it.
        batchMessage.batch().getDigest();
      } else if (message instanceof SyncMessage.PartialBlockResponse response) {
        response.batches().forEach(Batch::getDigest);
      }
      return message;
    };
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    if (head.history() != history || !head.changes().equals(changes)) {
      changes = head.changes();
      history = head.history();
      transport.setDirectory(new PeerDirectory(history, changes));
    }
  }

  @Override
  public void onPeerConnected(PublicKey peer) {
    LOG.atInfo()
        .addKeyValue("bank", transport.getBank(peer))
        .addKeyValue("peer", peer)
        .log("peer connected");
    hooks.interceptor().onPeerConnected(peer);
    runner.handleEvent(replica -> replica.onPeerConnected(peer));
  }

  @Override
  public void onDatagramPathChanged(PublicKey peer, boolean isUp) {
    runner.handleEvent(replica -> replica.onDatagramPathChanged(peer, isUp));
  }

  @Override
  public void onPeerDisconnected(PublicKey peer) {
    LOG.atInfo()
        .addKeyValue("bank", transport.getBank(peer))
        .addKeyValue("peer", peer)
        .log("peer disconnected");
    hooks.interceptor().onPeerDisconnected(peer);
    runner.handleEvent(replica -> replica.onPeerDisconnected(peer));
  }

  @Override
  public @Nullable UpgradeApproval getUpgradeApproval() {
    return runner.getUpgradeStatus().runningApproval();
  }

  @Override
  public void onUpgradeApproval(PublicKey peer, UpgradeApproval approval) {
    runner.handleEvent(
        replica -> {
          try {
            replica.onPeerUpgraded(peer, approval);
          } catch (InvalidDataException exception) {
            UPGRADE_LOG
                .atWarn()
                .addKeyValue("peer", peer)
                .addKeyValue("reason", exception.getMessage())
                .log("cannot verify an upgrade; set genesis_file to a current trust anchor");
          }
        });
  }

  @Override
  public void onMessage(PublicKey peer, Message message) {
    runner.handleEvent(
        replica -> {
          Message intercepted = hooks.interceptor().interceptInbound(peer, message);
          if (intercepted != null) {
            replica.onMessage(peer, intercepted);
          }
        });
    if (runner.isThrottled(peer)) {
      discardBacklog(peer);
    }
  }

  /**
   * A flood leaves megabytes in the queues of both ends. Read at the throttled rate, they would
   * keep the peer's valid messages waiting for minutes after the flood.
   */
  private void discardBacklog(PublicKey peer) {
    IntervalTimer timer =
        disconnectTimers.computeIfAbsent(peer, _ -> new IntervalTimer(DISCONNECT_INTERVAL_MILLIS));
    if (timer.tryRestart(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()))) {
      transport.closeConnection(peer);
    }
  }

  @Override
  public boolean isReadingPaused(PublicKey peer) {
    return runner.isThrottled(peer)
        || (!hooks.readsQuarantinedPeers() && runner.isQuarantined(peer));
  }

  @Override
  public ReplicaHost getHost() {
    return runner;
  }

  @Override
  public List<PublicKey> getConnectedPeers() {
    return transport.getConnectedPeers();
  }

  @Override
  public void sendMessage(List<PublicKey> peers, Message message) {
    // The event ends with a flush.
    runner.handleEvent(_ -> peers.forEach(peer -> stageMessage(peer, message)));
  }

  @Override
  public void deliverMessage(PublicKey peer, Message message) {
    runner
        .getCoreLoop()
        .execute(() -> runner.handleEvent(replica -> replica.onMessage(peer, message)));
  }

  @Override
  public void scheduleTask(long delayMillis, Runnable task) {
    if (!runner.getCoreLoop().isShuttingDown()) {
      runner
          .getCoreLoop()
          .schedule(() -> runner.handleEvent(_ -> task.run()), delayMillis, TimeUnit.MILLISECONDS);
    }
  }
}
