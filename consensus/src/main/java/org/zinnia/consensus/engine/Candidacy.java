package org.zinnia.consensus.engine;

import java.util.List;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.Instance;

/** Whether this replica declines to lead one consensus instance, and whether its peers do. */
final class Candidacy {
  private final ReplicaContext context;
  private final Instance instance;
  private final InstanceChain chain;
  private final Signer signer;

  Candidacy(ReplicaContext context, Instance instance, InstanceChain chain, Signer signer) {
    this.context = context;
    this.instance = instance;
    this.chain = chain;
    this.signer = signer;
  }

  /** Returns whether this replica can sign and has caught up. */
  boolean isReady() {
    return signer.canSign(context.getEpoch(), instance) && chain.isReady();
  }

  boolean isDeclining(Timeouts timeouts) {
    return context.isDeclineRequested()
        || !isReady()
        || signer.getSyncAgeMillis() > timeouts.getStalledSyncMillis()
        || context.isAloneOnFallback();
  }

  /** Minima are compared, so that load and attacks on a leader's links do not move the lead. */
  boolean isDistant() {
    int ownMillis = context.getRoundTrips().getLeastQuorumMillis();
    return context.isReportedByQuorum(state -> state.leastQuorumRoundTripMillis() < ownMillis);
  }

  /** A seat that is being re-keyed has two machines, and declines only if both do. */
  boolean hasDeclined(int bank) {
    List<Peer> machines = context.getPeers().getConnectedPeers(bank);
    return !machines.isEmpty() && machines.stream().allMatch(this::hasDeclined);
  }

  private boolean hasDeclined(Peer peer) {
    Heartbeat.State state = peer.getState();
    return state != null
        && (state.isDeclining()
            || state.epoch() != context.getEpoch()
            || state.instance() != instance);
  }
}
