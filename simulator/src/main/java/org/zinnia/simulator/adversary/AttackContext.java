package org.zinnia.simulator.adversary;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.engine.LeaderSchedule;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;

/** The key, committee and view of one malicious replica, and its direct access to the network. */
final class AttackContext {
  private final SigningKey key;
  private final ReplicaConfig config;
  private final AdversaryHost host;
  private final PrepareTracker prepareTracker = new PrepareTracker();
  private @Nullable ViewTracker viewTracker;

  /** Present while the wrapped replica runs an epoch change. */
  private @Nullable ViewTracker epochChangeTracker;

  private @Nullable Seating seating;
  private long clockOffsetMillis;

  /** What follows from the committee of one epoch. */
  private record Seating(
      Committee committee, int bank, Map<PublicKey, Integer> peerBanks, LeaderSchedule schedule) {}

  AttackContext(SigningKey key, ReplicaConfig config, AdversaryHost host) {
    this.key = key;
    this.config = config;
    this.host = host;
  }

  void observeOwnMessage(Message message) {
    if (message instanceof Heartbeat heartbeat) {
      clockOffsetMillis = heartbeat.wallClockMillis() - getTimeMillis();
      if (heartbeat.state().instance() != Instance.EPOCH_CHANGE) {
        epochChangeTracker = null;
      } else if (epochChangeTracker == null) {
        epochChangeTracker = new ViewTracker(getCommittee(), Instance.EPOCH_CHANGE);
      }
    }
    if (epochChangeTracker != null) {
      epochChangeTracker.observeMessage(message);
    }
    getViewTracker().observeMessage(message);
    observePrepareVotes(message);
  }

  void observePrepareVotes(Message message) {
    prepareTracker.observeMessage(message, this::getCommittee);
  }

  @Nullable Certificate getHighestPrepare() {
    return prepareTracker.getHighestCertificate(getCommittee().getEpoch());
  }

  /** Returns the main-chain view of the wrapped replica, as far as its messages show it. */
  long getView() {
    return getViewTracker().getView();
  }

  /** Returns the leader of the instance that the wrapped replica runs. */
  int getCurrentLeader() {
    return getLeader(epochChangeTracker == null ? getView() : epochChangeTracker.getView());
  }

  ReplicaConfig getConfig() {
    return config;
  }

  /** Returns the timeouts on a network whose round trips are within the least unit. */
  Timeouts getTimeouts() {
    return Timeouts.of(config, 0);
  }

  long getProvenView(Statement statement) {
    return statement.getProvenView(getCommittee().getSize());
  }

  /** Returns the view that follows a timeout of {@code view}. */
  long getSuccessorView(long view) {
    return getProvenView(Statement.forTimeout(getCommittee().getEpoch(), Instance.MAIN, view));
  }

  long getTimeMillis() {
    return host.getTimeMillis();
  }

  /** Returns the wrapped replica's wall clock, as far as its heartbeats show it. */
  long getWallClockMillis() {
    return getTimeMillis() + clockOffsetMillis;
  }

  SigningKey getAdminKey() {
    return host.getAdminKey();
  }

  ChainHead getHead() {
    return host.getHead();
  }

  Committee getCommittee() {
    return getSeating().committee;
  }

  /** Returns this replica's seat, or -1. */
  int getBank() {
    return getSeating().bank;
  }

  /** Returns the seat of the peer with this transport key, or -1. */
  int findBank(PublicKey peer) {
    return getSeating().peerBanks.getOrDefault(peer, -1);
  }

  int getLeader(long view) {
    return getSeating().schedule.getLeader(view);
  }

  boolean isProven(int bank) {
    return getCommittee().findBanks(Proof.collectKeys(getHead().proofs())).contains(bank);
  }

  /** Returns the transport keys of the seats in {@code banks}, without this replica's own. */
  List<PublicKey> getPeers(BankSet banks) {
    Seating current = getSeating();
    List<PublicKey> peers = new ArrayList<>();
    current
        .committee
        .getSeats()
        .forEach(
            (bank, seat) -> {
              if (bank != current.bank && banks.contains(bank)) {
                peers.add(seat.transportKey());
              }
            });
    return peers;
  }

  List<PublicKey> getAllPeers() {
    return getPeers(getCommittee().getBanks());
  }

  /** Signs with no signing rule, under the bank id that the key has or last had. */
  Vote signStatement(Statement statement) {
    EpochHistory history = getHead().history();
    int bank =
        Objects.requireNonNull(
            history.findBank(key.getPublicKey()), "the replica key never had a seat");
    return Vote.sign(history.getChainId(), statement, bank, key);
  }

  /** Returns an equally valid proposal with another block hash. */
  OrderingMessage.Proposal createConflictingProposal(OrderingMessage.Proposal proposal) {
    Block block = proposal.block();
    BlockHeader header = Forgery.changeTimestamp(block.header());
    return new OrderingMessage.Proposal(
        new Block(header, block.payload(), block.justify()),
        signStatement(Statement.forBlock(StatementKind.PREPARE, header)));
  }

  void sendToPeers(List<PublicKey> peers, Message message) {
    if (!peers.isEmpty()) {
      host.send(peers, message);
    }
  }

  void sendToBanks(BankSet banks, Message message) {
    sendToPeers(getPeers(banks), message);
  }

  void reportEvent(AdversaryEvent event) {
    host.reportEvent(event);
  }

  private ViewTracker getViewTracker() {
    if (viewTracker == null || viewTracker.getEpoch() != getCommittee().getEpoch()) {
      viewTracker = new ViewTracker(getCommittee());
    }
    return viewTracker;
  }

  private Seating getSeating() {
    EpochHistory history = getHead().history();
    if (seating == null || seating.committee.getEpoch() != history.getEpoch()) {
      Committee committee = history.getCommittee();
      Map<PublicKey, Integer> peerBanks = new HashMap<>();
      committee.getSeats().forEach((bank, seat) -> peerBanks.put(seat.transportKey(), bank));
      int[] ownBanks = committee.findBanks(Set.of(key.getPublicKey())).toArray();
      seating =
          new Seating(
              committee,
              ownBanks.length == 0 ? -1 : ownBanks[0],
              peerBanks,
              new LeaderSchedule(history.getChainId(), history.getEpoch(), committee.getBanks()));
    }
    return seating;
  }
}
