package org.zinnia.consensus.context;

import java.util.List;
import java.util.function.Predicate;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.EpochStore;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.hash.Digest;

/** The host's ports, the known epochs and the peer table. */
public final class ReplicaContext {
  private final ReplicaSetup setup;
  private final PeerTable peers;
  private final RoundTripProbe roundTrips = new RoundTripProbe(this);
  private final CommitteeClock clock = new CommitteeClock(this);
  private final SlownessMonitor slowness;
  private final EpochStore epochs;
  private boolean isDeclineRequested;
  private boolean isBacklogged;
  private long pacingMillis;
  private boolean isQuorumOverloaded;

  public ReplicaContext(ReplicaSetup setup) {
    this.setup = setup;
    peers = new PeerTable(setup.environment(), setup.config(), setup.transportKey());
    slowness = new SlownessMonitor(this);
    epochs = new EpochStore(setup.store(), setup.trust());
  }

  public EpochStore getEpochs() {
    return epochs;
  }

  public TrustState getTrust() {
    return epochs.getTrust();
  }

  /** Verifies a main-chain certificate under the committee of its epoch. */
  public VerifiedCertificate verifyCertificate(Certificate certificate) {
    Statement statement = certificate.statement();
    return getVerifier()
        .verifyCertificate(
            certificate, statement.kind().selectRule(getHistory().getCommittee(statement.epoch())));
  }

  /** Charges invalid data to the peer that sent it. This is never evidence. */
  public void rejectPeerData(Peer peer, String messageType, InvalidDataException cause) {
    peer.recordRejection(getTimeMillis());
    getListener().onMessageRejected(peer.getKey(), messageType, String.valueOf(cause.getMessage()));
  }

  /** Charges {@code message} to a budget of its sender. Returns false if it must be dropped. */
  public boolean admitWork(Peer peer, Message message, Budget budget, long unitCount) {
    long nowMillis = getTimeMillis();
    if (!peer.hasBudget(budget, nowMillis)) {
      getListener()
          .onMessageRejected(
              peer.getKey(),
              message.getClass().getSimpleName(),
              "the peer has exceeded budget " + budget);
      return false;
    }
    peer.chargeBudget(budget, unitCount, nowMillis);
    return true;
  }

  public ReplicaConfig getConfig() {
    return setup.config();
  }

  public Environment getEnvironment() {
    return setup.environment();
  }

  public ChainStore getStore() {
    return setup.store();
  }

  public ReplicaListener getListener() {
    return setup.listener();
  }

  public PeerTable getPeers() {
    return peers;
  }

  public RoundTripProbe getRoundTrips() {
    return roundTrips;
  }

  public SlownessMonitor getSlowness() {
    return slowness;
  }

  public CommitteeClock getClock() {
    return clock;
  }

  /** Returns the timeouts for the measured round trips, without a leader's backoff. */
  public Timeouts getTimeouts() {
    return Timeouts.of(getConfig(), roundTrips.getQuorumMillis());
  }

  /** Returns whether this replica is behind in reading batches that its peers have already sent. */
  public boolean isBacklogged() {
    return isBacklogged;
  }

  public void setBacklogged(boolean backlogged) {
    isBacklogged = backlogged;
  }

  /** Returns the least time between two proposals that an overload calls for, or 0. */
  public long getPacingMillis() {
    return pacingMillis;
  }

  public void setPacingMillis(long millis) {
    pacingMillis = millis;
  }

  /** Returns whether an overload has recently delayed a quorum's acknowledgements. */
  public boolean isQuorumOverloaded() {
    return isQuorumOverloaded;
  }

  public void setQuorumOverloaded(boolean isOverloaded) {
    isQuorumOverloaded = isOverloaded;
  }

  public boolean isDeclineRequested() {
    return isDeclineRequested;
  }

  public void setDeclineRequested(boolean isRequested) {
    isDeclineRequested = isRequested;
  }

  /** Returns whether this replica's seat and those that it has a datagram path to are a quorum. */
  public boolean hasDatagramQuorum() {
    return 1 + peers.findSeats(Peer::hasDatagramPath).size() >= getCommittee().getQuorum();
  }

  /** Returns whether this replica lacks datagram paths to a quorum, while a quorum has them. */
  public boolean isAloneOnFallback() {
    return !hasDatagramQuorum() && isReportedByQuorum(Heartbeat.State::hasDatagramQuorum);
  }

  /** Returns whether the last heartbeats of a quorum satisfy {@code condition}. */
  private boolean isReportedByQuorum(Predicate<Heartbeat.State> condition) {
    return getCommittee()
        .isSufficient(
            peers.findSeats(peer -> peer.getState() != null && condition.test(peer.getState())));
  }

  public EpochHistory getHistory() {
    return getTrust().getHistory();
  }

  public int getEpoch() {
    return getHistory().getEpoch();
  }

  /** Returns the hash of the decision block that started {@code epoch}, or zero for epoch 0. */
  public Digest getDecisionHash(int epoch) {
    List<EpochRecord> records = getHistory().getRecords();
    return epoch == 0
        ? Digest.ZERO
        : records.get(epoch - 1).blockProof().header().computeId().hash();
  }

  public Committee getCommittee() {
    return getHistory().getCommittee();
  }

  public CertificateVerifier getVerifier() {
    return getHistory().getVerifier();
  }

  public long getTimeMillis() {
    return setup.environment().getTimeMillis();
  }
}
