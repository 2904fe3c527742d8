package org.zinnia.consensus;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.batch.Dissemination;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;

/** Sends this replica's heartbeats, and hands the content of its peers' to the parts. */
final class Heartbeats {
  private final ReplicaContext context;
  private final Dissemination dissemination;
  private final Committer committer;
  private final EpochManager epochs;
  private Heartbeat.@Nullable State sentState;
  private long nextCheckMillis = Long.MIN_VALUE;
  private long nextEarlyCheckMillis = Long.MIN_VALUE;
  private long seenBroadcastCount;
  private long nextIdleMillis = Long.MIN_VALUE;

  Heartbeats(ReplicaParts parts, EpochManager epochs) {
    context = parts.context;
    dissemination = parts.dissemination;
    committer = parts.committer;
    this.epochs = epochs;
  }

  /**
   * A leader always sends, and another replica if it has news. That happens early if another
   * broadcast is about to leave, so that the two share packets. Returns when to call this again.
   */
  long runTasks() {
    long nowMillis = context.getTimeMillis();
    boolean hasBroadcast = context.getPeers().getBroadcastCount() > seenBroadcastCount;
    if (nowMillis >= (hasBroadcast ? nextEarlyCheckMillis : nextCheckMillis)) {
      Timeouts timeouts = context.getTimeouts();
      nextEarlyCheckMillis = nowMillis + timeouts.getEarlyHeartbeatMillis();
      nextCheckMillis = nowMillis + timeouts.getHeartbeatMillis();
      Heartbeat.State state = createState();
      List<Heartbeat.Acknowledgement> acknowledgements = dissemination.pollAcknowledgements();
      if (!acknowledgements.isEmpty()
          || !state.equals(sentState)
          || nowMillis >= nextIdleMillis
          || epochs.getConsensus().getLeader() == context.getPeers().getOwnBank()) {
        sentState = state;
        nextIdleMillis = nowMillis + timeouts.getIdleHeartbeatMillis();
        sendHeartbeats(state, acknowledgements, context.getPeers()::broadcast);
      }
    }
    seenBroadcastCount = context.getPeers().getBroadcastCount();
    return nextCheckMillis;
  }

  /** The peer needs this replica's clock before it votes. */
  void onPeerConnected(Peer peer) {
    if (!context.getPeers().isQuarantined(peer.getKey())) {
      sendHeartbeats(createState(), List.of(), message -> context.getPeers().send(peer, message));
    }
  }

  void onHeartbeat(Peer peer, Heartbeat heartbeat) {
    peer.setState(heartbeat.state());
    if (peer.getBank() >= 0) {
      context.getClock().recordClock(peer.getBank(), heartbeat.wallClockMillis());
    }
    // The epoch change discards every uncommitted batch.
    if (heartbeat.state().epoch() == context.getEpoch() && !epochs.isFrozen()) {
      // The peers repeat those of the uncommitted batches once this replica has caught up.
      if (sentState == null || !sentState.isFarBehind()) {
        dissemination.onAcknowledgements(peer, heartbeat.acknowledgements());
      }
      List<Heartbeat.Acknowledgement> repeated = dissemination.repeatToNewPeer(peer);
      if (!repeated.isEmpty()) {
        sendHeartbeats(createState(), repeated, message -> context.getPeers().send(peer, message));
      }
    }
  }

  private Heartbeat.State createState() {
    ConsensusInstance consensus = epochs.getConsensus();
    return new Heartbeat.State(
        context.getEpoch(),
        consensus.getInstance(),
        consensus.isDeclining(),
        context.getSlowness().isSlow(),
        context.hasDatagramQuorum(),
        context.getRoundTrips().getLeastQuorumMillis(),
        consensus.getDerivedHeight(),
        committer.pollFarBehind(),
        consensus.getSyncDelayMillis());
  }

  private void sendHeartbeats(
      Heartbeat.State state,
      List<Heartbeat.Acknowledgement> acknowledgements,
      Consumer<Message> send) {
    long wallClockMillis = context.getEnvironment().getWallClockMillis();
    int start = 0;
    do {
      int end = Math.min(acknowledgements.size(), start + Message.MAXIMUM_DIGEST_COUNT);
      send.accept(new Heartbeat(state, wallClockMillis, acknowledgements.subList(start, end)));
      start = end;
    } while (start < acknowledgements.size());
  }
}
