package org.zinnia.consensus.context;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.ToIntFunction;
import org.zinnia.consensus.message.OrderingMessage.Ping;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.SignerRule;

/**
 * Measures the round trip to each seated peer, as the least of its last three pings: a pause at
 * either end only lengthens a sample. An answer must repeat a random nonce.
 */
public final class RoundTripProbe {
  public static final int UNKNOWN = Integer.MAX_VALUE;

  private static final int SAMPLE_COUNT = 3;

  /** An answer to an older ping is ignored, which bounds the round trip that a peer can claim. */
  private static final int OUTSTANDING_PING_COUNT = 32;

  private static final class Measurement {
    final ArrayDeque<Integer> samples = new ArrayDeque<>();
    long answeredPingMillis = Long.MIN_VALUE;
    int recentMillis = UNKNOWN;
    int leastMillis = UNKNOWN;
  }

  private final ReplicaContext context;
  private final Map<Long, Long> sentMillisByNonce = new BoundedMap<>(OUTSTANDING_PING_COUNT);
  private final Map<Peer, Measurement> measurements = new WeakHashMap<>();
  private List<Peer> reachablePeers = List.of();
  private long nextPingMillis = Long.MIN_VALUE;
  private int quorumMillis;
  private int leastQuorumMillis = UNKNOWN;

  RoundTripProbe(ReplicaContext context) {
    this.context = context;
  }

  /** Call this periodically. */
  public void sendPings() {
    long nowMillis = context.getTimeMillis();
    if (nowMillis >= nextPingMillis) {
      nextPingMillis = nowMillis + context.getTimeouts().getPingMillis();
      long nonce = context.getEnvironment().createNonce();
      sentMillisByNonce.put(nonce, nowMillis);
      context.getPeers().broadcast(new Ping(nonce));
      updateQuorumMillis();
    }
  }

  public void onPong(Peer peer, long nonce) {
    Long sentMillis = sentMillisByNonce.get(nonce);
    Measurement measurement = getMeasurement(peer);
    if (sentMillis == null || sentMillis <= measurement.answeredPingMillis) {
      return;
    }
    measurement.answeredPingMillis = sentMillis;
    measurement.samples.addLast((int) Math.min(UNKNOWN, context.getTimeMillis() - sentMillis));
    if (measurement.samples.size() > SAMPLE_COUNT) {
      measurement.samples.removeFirst();
    }
    measurement.recentMillis = Collections.min(measurement.samples);
    measurement.leastMillis = Math.min(measurement.leastMillis, measurement.recentMillis);
    if (measurement.samples.size() == 1) {
      updateQuorumMillis();
    }
  }

  /** Returns the recent round trip to {@code peer}, or {@link #UNKNOWN}. */
  public int getRoundTripMillis(Peer peer) {
    return getMeasurement(peer).recentMillis;
  }

  /** Returns the round trip to a quorum when one was last reachable, or 0. */
  public int getQuorumMillis() {
    return quorumMillis;
  }

  /** Returns the least round trip to a quorum since the start, or {@link #UNKNOWN}. */
  public int getLeastQuorumMillis() {
    return leastQuorumMillis;
  }

  /** Returns the round trip to the nearest seats that satisfy {@code rule}, or {@link #UNKNOWN}. */
  public int computeRoundTripMillis(SignerRule rule) {
    return computeRoundTripMillis(rule, peer -> getMeasurement(peer).recentMillis);
  }

  /** Returns up to {@code count} reachable peers of {@code banks}, the nearest first. */
  public List<Peer> findNearestPeers(BankSet banks, int count) {
    PeerTable peers = context.getPeers();
    return peers.getReachablePeers().stream()
        .filter(peer -> banks.contains(peer.getBank()))
        .sorted(Comparator.comparingInt(peer -> getMeasurement(peer).recentMillis))
        .limit(count)
        .toList();
  }

  private void updateQuorumMillis() {
    Committee committee = context.getCommittee();
    reachablePeers = findNearestPeers(committee.getBanks(), Integer.MAX_VALUE);
    int recentMillis = computeRoundTripMillis(committee);
    quorumMillis = recentMillis == UNKNOWN ? quorumMillis : recentMillis;

    leastQuorumMillis =
        Math.min(
            leastQuorumMillis,
            computeRoundTripMillis(committee, peer -> getMeasurement(peer).leastMillis));
  }

  /** Sorts on each call, because an answer can turn the nearest peer into the most distant. */
  private int computeRoundTripMillis(SignerRule rule, ToIntFunction<Peer> getMillis) {
    int ownBank = context.getPeers().getOwnBank();
    BankSet seats = ownBank < 0 ? BankSet.EMPTY : BankSet.of(ownBank);
    int roundTripMillis = 0;
    for (Peer peer : reachablePeers.stream().sorted(Comparator.comparingInt(getMillis)).toList()) {
      if (peer.getBank() >= 0 && !rule.isSufficient(seats)) {
        seats = seats.add(peer.getBank());
        roundTripMillis = Math.max(roundTripMillis, getMillis.applyAsInt(peer));
      }
    }
    return rule.isSufficient(seats) ? roundTripMillis : UNKNOWN;
  }

  private Measurement getMeasurement(Peer peer) {
    return measurements.computeIfAbsent(peer, _ -> new Measurement());
  }
}
