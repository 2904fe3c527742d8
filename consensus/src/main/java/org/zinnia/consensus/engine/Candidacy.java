package org.zinnia.consensus.engine;

import java.util.List;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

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
        || !chain.canPrepare()
        || signer.getSyncAgeMillis() > timeouts.getStalledSyncMillis(signer.getMeanSyncMillis())
        || context.isAloneOnFallback()
        || isTooSlow();
  }

  /** In a recovery every machine is busy, and a change of leader would only prolong it. */
  private boolean isTooSlow() {
    return instance == Instance.MAIN
        && chain.getDerivedHeight() == 0
        && context.getSlowness().isSlowerThanPeers();
  }

  /**
   * Returns whether most seats are clearly nearer to a quorum. Minima are compared, so that load
   * and attacks on a leader's links do not move the lead. In an overload a nearer leader commits no
   * more, and the change would pause the log.
   */
  boolean isDistant() {
    long nearMillis =
        context.getRoundTrips().getLeastQuorumMillis()
            - context.getTimeouts().getDistanceMarginMillis();
    BankSet nearSeats =
        context
            .getPeers()
            .findSeats(
                peer ->
                    peer.getState() != null
                        && peer.getState().leastQuorumRoundTripMillis() < nearMillis);
    return 2 * nearSeats.size() > context.getCommittee().getSize() && !isQuorumOverloaded();
  }

  private boolean isQuorumOverloaded() {
    BankSet slowSeats = context.getPeers().findSeats(this::isSlow);
    return context.isQuorumOverloaded()
        || slowSeats.size() > Thresholds.getFaultBound(context.getCommittee().getSize());
  }

  private boolean isSlow(Peer peer) {
    Heartbeat.State state = peer.getState();
    return state != null
        && (state.isSlow() || state.syncDelayMillis() > context.getTimeouts().getShortWaitMillis());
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
