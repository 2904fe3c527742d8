package org.zinnia.node.runner;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.hook.PeerAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.transport.PeerDirectory;
import org.zinnia.node.transport.PeerTransport;
import org.zinnia.node.transport.TransportCounters;
import org.zinnia.node.transport.TransportListener;
import org.zinnia.node.transport.TransportSetup;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;

/** Joins the peer transport to the replica, with the hooks in between. Core thread only. */
public final class PeerLink implements TransportListener, PeerAccess, ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);

  public final PeerTransport transport;
  public final TransportCounters counters = new TransportCounters();

  private final ReplicaRunner runner;
  private final NodeHooks hooks;
  private final SignatureCheckBudget signatureBudget = new SignatureCheckBudget();
  private final DeferredSignatureChecks deferredChecks;
  private EpochHistory history;
  private List<CommitteeChange> changes = List.of();

  PeerLink(ReplicaRunner runner, NodeHooks hooks, NodeKeys keys, EpochHistory genesisHistory) {
    this.runner = runner;
    this.hooks = hooks;
    history = genesisHistory;
    deferredChecks =
        new DeferredSignatureChecks(
            runner.getCoreLoop(), batches -> runner.getGatewayKeys().checkSignatures(batches));
    NodeConfig config = runner.getConfig();
    transport =
        new PeerTransport(
            new TransportSetup(
                genesisHistory.getChainId(),
                keys.transportKey(),
                keys.memberStatement(),
                config.congestionControl(),
                config.peerTimeoutMillis(),
                hooks.linkShaper(),
                runner.getCoreLoop(),
                runner.getIoGroup(),
                this,
                counters),
            new PeerDirectory(genesisHistory, List.of()));
  }

  void sendFromReplica(List<PublicKey> peers, Message message) {
    for (PublicKey peer : peers) {
      Message intercepted = hooks.interceptor().interceptOutbound(peer, message);
      if (intercepted != null) {
        transport.sendMessage(peer, intercepted);
      }
    }
  }

  void flushMessages() {
    transport.flushMessages();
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
  public void onPeerDisconnected(PublicKey peer) {
    LOG.atInfo()
        .addKeyValue("bank", transport.getBank(peer))
        .addKeyValue("peer", peer)
        .log("peer disconnected");
    hooks.interceptor().onPeerDisconnected(peer);
    runner.handleEvent(replica -> replica.onPeerDisconnected(peer));
  }

  @Override
  public void onMessage(PublicKey peer, Message message) {
    runner.handleEvent(
        replica -> {
          Message intercepted = hooks.interceptor().interceptInbound(peer, message);
          if (intercepted instanceof DisseminationMessage.BatchMessage batchMessage) {
            deliverBatch(replica, peer, batchMessage);
          } else if (intercepted != null) {
            replica.onMessage(peer, intercepted);
          }
        });
  }

  private void deliverBatch(
      Replica replica, PublicKey peer, DisseminationMessage.BatchMessage message) {
    Batch batch = message.batch();
    boolean isDuplicate = replica.isPooled(batch.getDigest());
    replica.onMessage(peer, message);
    if (isDuplicate || !replica.isPooled(batch.getDigest())) {
      signatureBudget.chargeDiscardedEntries(peer, batch.getEntryCount(), System.nanoTime());
    }
  }

  @Override
  public boolean hasSignatureBudget(PublicKey peer) {
    return signatureBudget.hasBudget(peer, System.nanoTime());
  }

  @Override
  public boolean isReadingPaused(PublicKey peer) {
    return runner.isThrottled(peer)
        || (!hooks.readsQuarantinedPeers() && runner.isQuarantined(peer));
  }

  @Override
  public void checkSignatures(List<Batch> batches) {
    if (runner.getCoreLoop().inEventLoop()) {
      deferredChecks.addBatches(batches);
    } else {
      runner.getGatewayKeys().checkSignatures(batches);
    }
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
    runner.handleEvent(_ -> peers.forEach(peer -> transport.sendMessage(peer, message)));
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
