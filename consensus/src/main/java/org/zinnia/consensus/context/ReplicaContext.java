package org.zinnia.consensus.context;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.hash.Digest;

/** The host's ports, the known epochs and the peer table. */
public final class ReplicaContext {
  private static final String EPOCH_DOCUMENT_PREFIX = "epoch-";

  private final ReplicaSetup setup;
  private final PeerTable peers;
  private final RoundTripProbe roundTrips = new RoundTripProbe(this);
  private final CommitteeClock clock = new CommitteeClock(this);
  private TrustState trust;
  private boolean isDeclineRequested;
  private boolean isBacklogged;
  private long pacingMillis;

  public ReplicaContext(ReplicaSetup setup) {
    this.setup = setup;
    peers = new PeerTable(setup.environment(), setup.config(), setup.transportKey());
    trust = setup.trust();
    List<EpochRecord> stored = loadEpochRecords(setup.store());
    for (EpochRecord record : stored) {
      int epoch = record.getClosedEpoch();
      InvalidDataException.require(
          epoch >= getEpoch() || record.hasSameDecision(getHistory().getRecords().get(epoch)),
          "the data directory follows another successor of epoch %d than the trusted one. Keep it as evidence, and run `zinnia node rejoin` with an empty one",
          epoch);
      trust = trust.acceptRecord(record);
    }
    getHistory().getRecords().stream().skip(stored.size()).forEach(this::saveRecord);
  }

  /** Returns the stored records from epoch 0 on, without verifying them. */
  public static List<EpochRecord> loadEpochRecords(ChainStore store) {
    List<EpochRecord> records = new ArrayList<>();
    EpochRecord record;
    while ((record = loadEpochRecord(store, records.size())) != null) {
      records.add(record);
    }
    return records;
  }

  private static @Nullable EpochRecord loadEpochRecord(ChainStore store, int closedEpoch) {
    return store.decodeDocument(EPOCH_DOCUMENT_PREFIX + closedEpoch, EpochRecord::read);
  }

  /**
   * Verifies and stores the record that closes the current epoch, or a second successor of an
   * earlier one. Returns false if the record adds nothing.
   */
  public boolean acceptRecord(EpochRecord record) {
    TrustState previous = trust;
    trust = previous.acceptRecord(record);
    if (getEpoch() > previous.getHistory().getEpoch()) {
      saveRecord(record);
    }
    return !trust.equals(previous);
  }

  private void saveRecord(EpochRecord record) {
    saveDocument(EPOCH_DOCUMENT_PREFIX + record.getClosedEpoch(), record);
  }

  public TrustState getTrust() {
    return trust;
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

  public void saveDocument(String name, Encodable value) {
    getStore().putDocument(name, value.encode());
  }

  public <T> @Nullable T loadDocument(String name, Function<ByteReader, T> decoder) {
    return getStore().decodeDocument(name, decoder);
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
    return trust.getHistory();
  }

  public int getEpoch() {
    return getHistory().getEpoch();
  }

  /** Returns the hash of the decision block that started the current epoch, or zero in epoch 0. */
  public Digest getDecisionHash() {
    List<EpochRecord> records = getHistory().getRecords();
    return records.isEmpty()
        ? Digest.ZERO
        : records.getLast().blockProof().header().computeId().hash();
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
