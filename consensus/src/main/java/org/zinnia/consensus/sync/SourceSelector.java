package org.zinnia.consensus.sync;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.RoundTripProbe;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * Spreads requests over the nearest free peers, and avoids for a while those that failed to answer.
 * After any failure it uses all peers in turn, so near ones cannot withhold what distant ones hold.
 */
final class SourceSelector {
  /** Peers whose round trips differ by less are equally near. */
  private static final long REGION_MILLIS = 25;

  private final ReplicaContext context;
  private final Map<Peer, Long> avoidedUntilMillis = new WeakHashMap<>();
  private int rotation;
  private long ignoresDistanceUntilMillis = Long.MIN_VALUE;

  SourceSelector(ReplicaContext context) {
    this.context = context;
    // Replicas that need the same data start at different peers.
    rotation = context.getPeers().getOwnKey().hashCode();
  }

  /**
   * Returns an available peer, or null: one of {@code holders} until all of them were asked. Among
   * those it prefers one that was not asked for the same data, and then the one that was asked
   * longest ago.
   *
   * @param askedKeys the peers that were asked for the same data, the most recent one last
   */
  @Nullable Peer selectPeer(
      BankSet holders, Predicate<Peer> hasCapacity, List<PublicKey> askedKeys) {
    boolean areHoldersAsked =
        !askedKeys.isEmpty()
            && listAvailablePeers(holders, peer -> !askedKeys.contains(peer.getKey())).isEmpty();
    List<Peer> candidates =
        listAvailablePeers(areHoldersAsked ? BankSet.EMPTY : holders, hasCapacity);
    List<Peer> available =
        candidates.stream().filter(peer -> !askedKeys.contains(peer.getKey())).toList();
    if (available.isEmpty()) {
      return candidates.stream()
          .min(Comparator.comparingInt(peer -> askedKeys.indexOf(peer.getKey())))
          .orElse(null);
    }
    if (context.getTimeMillis() >= ignoresDistanceUntilMillis) {
      available = selectNearestPeers(available);
    }
    return available.get(Math.floorMod(rotation++, available.size()));
  }

  List<Peer> listAvailablePeers(BankSet holders, Predicate<Peer> hasCapacity) {
    long nowMillis = context.getTimeMillis();
    List<Peer> candidates =
        context.getPeers().getReachablePeers().stream()
            .filter(peer -> avoidedUntilMillis.getOrDefault(peer, Long.MIN_VALUE) <= nowMillis)
            .toList();
    List<Peer> preferred =
        candidates.stream().filter(peer -> holders.contains(peer.getBank())).toList();
    return (preferred.isEmpty() ? candidates : preferred).stream().filter(hasCapacity).toList();
  }

  /** The peer answered promptly that it lacks the data. */
  void recordMiss(Peer peer) {
    avoidPeer(peer, context.getConfig().gossipIntervalMillis());
  }

  /** The peer sent nothing in time, or wrong data. */
  void recordFailure(Peer peer) {
    avoidPeer(peer, 2 * getRequestTimeoutMillis());
  }

  /** An answer that only just meets the timeout is a failure of the nearest peers too. */
  void recordLatency(long latencyMillis) {
    if (2 * latencyMillis > getRequestTimeoutMillis()) {
      ignoreDistance();
    }
  }

  long getRequestTimeoutMillis() {
    return context.getTimeouts().getRequestMillis();
  }

  private List<Peer> selectNearestPeers(List<Peer> peers) {
    RoundTripProbe probe = context.getRoundTrips();
    long limitMillis =
        REGION_MILLIS + peers.stream().mapToInt(probe::getRoundTripMillis).min().orElse(0);
    return peers.stream().filter(peer -> probe.getRoundTripMillis(peer) <= limitMillis).toList();
  }

  private void ignoreDistance() {
    ignoresDistanceUntilMillis = context.getTimeMillis() + 2 * getRequestTimeoutMillis();
  }

  private void avoidPeer(Peer peer, long durationMillis) {
    ignoreDistance();
    avoidedUntilMillis.merge(peer, context.getTimeMillis() + durationMillis, Math::max);
  }
}
