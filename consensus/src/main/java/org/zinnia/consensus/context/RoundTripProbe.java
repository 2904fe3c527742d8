package org.zinnia.consensus.context;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.consensus.message.OrderingMessage;

/**
 * Measures the round trip to each seated peer. An answer must repeat a random nonce, so no peer can
 * appear nearer than it is. The results only choose whom to ask first.
 */
public final class RoundTripProbe {
  private static final long UNKNOWN = Long.MAX_VALUE / 4;

  private static final class Measurement {
    long nonce;
    long sentMillis = Long.MIN_VALUE;
    boolean isOutstanding;
    long roundTripMillis = UNKNOWN;
  }

  private final ReplicaContext context;
  private final Map<Peer, Measurement> measurements = new LinkedHashMap<>();

  public RoundTripProbe(ReplicaContext context) {
    this.context = context;
  }

  /** Pings each new peer, and the one that was pinged the longest time ago. */
  public void sendPings() {
    List<Peer> peers =
        context.getPeers().getReachablePeers().stream()
            .filter(peer -> peer.getBank() >= 0)
            .toList();
    measurements.keySet().retainAll(peers);
    measurements.entrySet().stream()
        .min(Comparator.comparingLong(entry -> entry.getValue().sentMillis))
        .ifPresent(entry -> sendPing(entry.getKey()));
    peers.stream().filter(peer -> !measurements.containsKey(peer)).forEach(this::sendPing);
  }

  /** A pause at either end only lengthens a sample, so one sample at most doubles the estimate. */
  public void onPong(Peer peer, long nonce) {
    Measurement measurement = measurements.get(peer);
    if (measurement != null && measurement.isOutstanding && measurement.nonce == nonce) {
      measurement.isOutstanding = false;
      measurement.roundTripMillis =
          Math.min(
              context.getTimeMillis() - measurement.sentMillis,
              2 * measurement.roundTripMillis + 1);
    }
  }

  /** Returns up to {@code count} peers within {@code maximumRoundTripMillis}, the nearest first. */
  public List<Peer> findNearestPeers(int count, long maximumRoundTripMillis) {
    return measurements.entrySet().stream()
        .filter(entry -> entry.getValue().roundTripMillis <= maximumRoundTripMillis)
        .sorted(Comparator.comparingLong(entry -> entry.getValue().roundTripMillis))
        .limit(count)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void sendPing(Peer peer) {
    Measurement measurement = measurements.computeIfAbsent(peer, _ -> new Measurement());
    measurement.nonce = context.getEnvironment().createNonce();
    measurement.sentMillis = context.getTimeMillis();
    measurement.isOutstanding = true;
    context.getPeers().send(peer, new OrderingMessage.Ping(measurement.nonce));
  }
}
