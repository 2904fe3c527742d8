package org.zinnia.node.transport;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.zinnia.io.MonotonicClock;
import org.zinnia.protocol.crypto.PublicKey;

/** The connections to one transport key and the schedule for dialing it. Core thread only. */
final class Peer {
  private static final long MINIMUM_BACKOFF_MILLIS = 50;
  private static final long MAXIMUM_BACKOFF_MILLIS = 1_000;

  /** How long the side with the higher key leaves dialing to the other side. */
  private static final long GRACE_MILLIS = 2_000;

  final PublicKey key;
  final int bank;
  final Map<Lane, Connection> connections = new EnumMap<>(Lane.class);
  final Set<Lane> dialedLanes = EnumSet.noneOf(Lane.class);

  /** If both sides dial at once, the connection that the lower key dialed is kept. */
  final boolean isLocalKeyLower;

  private long backoffMillis;
  private long nextDialMillis;

  Peer(PublicKey key, int bank, PublicKey localKey) {
    this.key = key;
    this.bank = bank;
    isLocalKeyLower = localKey.compareTo(key) < 0;
  }

  boolean isConnected() {
    return connections.size() == 2;
  }

  /** {@code isDialedByPeer} is false if the peer cannot know this node's address. */
  void resetBackoff(boolean isDialedByPeer) {
    backoffMillis = MINIMUM_BACKOFF_MILLIS;
    nextDialMillis =
        MonotonicClock.getMillis() + (isDialedByPeer && !isLocalKeyLower ? GRACE_MILLIS : 0);
  }

  /** Returns the lanes to dial now, and marks them as dialed. */
  List<Lane> takeLanesToDial() {
    long now = MonotonicClock.getMillis();
    if (isConnected() || now < nextDialMillis) {
      return List.of();
    }
    List<Lane> lanes =
        Stream.of(Lane.values())
            .filter(lane -> !connections.containsKey(lane) && !dialedLanes.contains(lane))
            .toList();
    if (!lanes.isEmpty()) {
      dialedLanes.addAll(lanes);
      backoffMillis = Math.clamp(2 * backoffMillis, MINIMUM_BACKOFF_MILLIS, MAXIMUM_BACKOFF_MILLIS);
      nextDialMillis = now + ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
    }
    return lanes;
  }
}
