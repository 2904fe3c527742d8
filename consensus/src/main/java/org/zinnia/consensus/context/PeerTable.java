package org.zinnia.consensus.context;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.FormerSeats;

/** Maps transport keys to seats, tracks reachability, and addresses messages. */
public final class PeerTable {
  /** A peer is unreachable after this many gossip intervals without a message. */
  private static final int SILENT_INTERVAL_COUNT = 6;

  /** A bank can sign any number of observer keys, so not all disconnected ones are remembered. */
  private static final int MAXIMUM_PEER_COUNT = 8 * Ids.MAXIMUM_BANK_COUNT;

  private final Environment environment;
  private final long silenceMillis;
  private final PublicKey ownKey;
  private final Map<PublicKey, Peer> peers = new LinkedHashMap<>();
  private final Map<PublicKey, Integer> banksByKey = new HashMap<>();
  private final Map<Integer, List<Peer>> peersByBank = new HashMap<>();
  private final Set<PublicKey> throttledKeys = ConcurrentHashMap.newKeySet();
  private List<PublicKey> broadcastKeys = List.of();
  private long broadcastCount;
  private Set<PublicKey> revokedKeys = Set.of();
  private volatile Set<PublicKey> quarantinedKeys = Set.of();

  PeerTable(Environment environment, ReplicaConfig config, PublicKey ownKey) {
    this.environment = environment;
    this.ownKey = ownKey;
    silenceMillis = SILENT_INTERVAL_COUNT * config.gossipIntervalMillis();
  }

  /**
   * Recomputes each peer's seat and quarantine. A re-keyed seat is also held by its new machine.
   */
  public void assignRoles(
      EpochHistory history, List<CommitteeChange> changes, Set<PublicKey> provenKeys) {
    Map<PublicKey, PublicKey> newestReplicaKeys = new HashMap<>();
    for (int epoch = 0; epoch <= history.getEpoch(); epoch++) {
      history
          .getCommittee(epoch)
          .getSeats()
          .values()
          .forEach(seat -> newestReplicaKeys.put(seat.transportKey(), seat.replicaKey()));
    }
    Committee committee = history.getCommittee();
    banksByKey.clear();
    for (CommitteeChange change : changes) {
      change
          .applyTo(committee)
          .forEach(
              (bank, seat) -> {
                // A continued seat is the same replica, so its quarantine stays.
                if (change.seats().stream()
                    .anyMatch(next -> next.bank() == bank && next.hasFreshOccupant())) {
                  newestReplicaKeys.put(seat.transportKey(), seat.replicaKey());
                }
                if (committee.getBanks().contains(bank)) {
                  banksByKey.put(seat.transportKey(), bank);
                }
              });
    }
    committee.getSeats().forEach((bank, seat) -> banksByKey.put(seat.transportKey(), bank));
    revokedKeys = FormerSeats.findRevokedTransportKeys(history);
    newestReplicaKeys.values().retainAll(provenKeys);
    quarantinedKeys = Set.copyOf(newestReplicaKeys.keySet());
    rebuildIndexes();
  }

  public void setConnected(PublicKey key, boolean isConnected) {
    if (!key.equals(ownKey)) {
      peers.computeIfAbsent(key, Peer::new).setConnected(isConnected, environment.getTimeMillis());
      if (peers.size() > MAXIMUM_PEER_COUNT) {
        peers.values().removeIf(peer -> !peer.isConnected() && peer.getBank() < 0);
      }
      rebuildIndexes();
    }
  }

  public @Nullable Peer getPeer(PublicKey key) {
    return peers.get(key);
  }

  /** Thread-safe. */
  public boolean isQuarantined(PublicKey key) {
    return quarantinedKeys.contains(key);
  }

  /** Thread-safe. */
  public boolean isThrottled(PublicKey key) {
    return throttledKeys.contains(key);
  }

  /** Asks the host not to read from {@code peer} until {@link #endThrottling}. */
  public void throttlePeer(Peer peer) {
    if (!peer.isQuarantined()) {
      throttledKeys.add(peer.getKey());
    }
  }

  public void endThrottling() {
    throttledKeys.clear();
  }

  public PublicKey getOwnKey() {
    return ownKey;
  }

  /** Returns this machine's seat, or -1. */
  public int getOwnBank() {
    return getBank(ownKey);
  }

  /** Returns the seat of the machine with the transport key {@code key}, or -1. */
  public int getBank(PublicKey key) {
    return banksByKey.getOrDefault(key, -1);
  }

  /**
   * A peer that is ignored for its invalid messages is unreachable too. A few of its messages still
   * pass, but its views would fail and most replicas lack its batches.
   */
  public boolean isReachable(Peer peer) {
    long sinceMillis = environment.getTimeMillis() - silenceMillis;
    return peer.isConnected()
        && !peer.isQuarantined()
        && peer.getLastMessageMillis() > sinceMillis
        && !isIgnored(peer);
  }

  /** Returns whether a message of the peer was recently dropped because of its invalid ones. */
  public boolean isIgnored(Peer peer) {
    return peer.getLastIgnoredMillis() > environment.getTimeMillis() - silenceMillis;
  }

  /** Returns the connected machines of a seat that are not quarantined. */
  public List<Peer> getConnectedPeers(int bank) {
    return peersByBank.getOrDefault(bank, List.of());
  }

  /** Returns the other seats that have a connected machine for which {@code condition} holds. */
  public BankSet findSeats(Predicate<Peer> condition) {
    BankSet seats = BankSet.EMPTY;
    for (Peer peer : peers.values()) {
      if (peer.getBank() >= 0
          && peer.isConnected()
          && !peer.isQuarantined()
          && condition.test(peer)) {
        seats = seats.add(peer.getBank());
      }
    }
    return seats;
  }

  /** This machine's own seat counts as reachable. */
  public boolean isReachable(int bank) {
    for (Peer peer : getConnectedPeers(bank)) {
      if (isReachable(peer)) {
        return true;
      }
    }
    return bank == getOwnBank();
  }

  /** A seat that a committee change moves has two machines, and either can be the signer. */
  public boolean hasUnreachableMachine(int bank) {
    return bank != getOwnBank()
        && getConnectedPeers(bank).stream().filter(this::isReachable).count()
            < Collections.frequency(banksByKey.values(), bank);
  }

  public List<Peer> getReachablePeers() {
    return peers.values().stream().filter(this::isReachable).toList();
  }

  /** A replaced machine may be stolen. It learns only of the epochs, and can supply old blocks. */
  public void send(Peer peer, Message message) {
    if (!revokedKeys.contains(peer.getKey())
        || message instanceof GossipMessage.EpochRecordMessage
        || message instanceof SyncMessage.HeaderRequest
        || message instanceof SyncMessage.BlockRequest) {
      environment.send(List.of(peer.getKey()), message);
    }
  }

  public void sendToBank(int bank, Message message) {
    getConnectedPeers(bank).forEach(peer -> send(peer, message));
  }

  /** Sends to every connected peer that is not a proven culprit or a replaced machine. */
  public void broadcast(Message message) {
    broadcastCount++;
    environment.send(broadcastKeys, message);
  }

  /** Like {@link #broadcast}, but omits the peers that are far behind. */
  public void broadcastBatch(Message message) {
    broadcastCount++;
    environment.send(
        broadcastKeys.stream()
            .filter(key -> !Objects.requireNonNull(peers.get(key)).isFarBehind())
            .toList(),
        message);
  }

  public long getBroadcastCount() {
    return broadcastCount;
  }

  private void rebuildIndexes() {
    peersByBank.clear();
    List<PublicKey> keys = new ArrayList<>();
    for (Peer peer : peers.values()) {
      peer.setRole(banksByKey.getOrDefault(peer.getKey(), -1), isQuarantined(peer.getKey()));
      if (peer.isConnected() && !peer.isQuarantined()) {
        if (!revokedKeys.contains(peer.getKey())) {
          keys.add(peer.getKey());
        }
        peersByBank.computeIfAbsent(peer.getBank(), _ -> new ArrayList<>()).add(peer);
      }
    }
    broadcastKeys = List.copyOf(keys);
  }
}
