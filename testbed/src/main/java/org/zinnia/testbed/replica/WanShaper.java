package org.zinnia.testbed.replica;

import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import java.util.HashMap;
import org.zinnia.testbed.wan.LinkModel;
import org.zinnia.node.hook.LinkShaper;
import java.util.Map;
import org.zinnia.protocol.crypto.PublicKey;
import java.util.random.RandomGenerator;
import java.util.SplittableRandom;
import org.zinnia.testbed.scenario.WanProfile;

/** Applies the WAN profile and the current link conditions to one replica's outbound frames. */
final class WanShaper implements LinkShaper {
  private final Map<PublicKey, Peer> peers = new HashMap<>();
  private volatile ControlMessage conditions;

  /** The two lanes are separate connections, so a loss on one does not stall the other. */
  private record Peer(int bank, LinkModel controlLane, LinkModel bulkLane) {}

  WanShaper(WanProfile profile, Genesis genesis, int replica, ControlMessage conditions) {
    this.conditions = conditions;
    RandomGenerator seeds = new SplittableRandom(replica);
    for (int bank = 0; bank < genesis.members().size(); bank++) {
      peers.put(
          genesis.members().get(bank).replica().transportKey(),
          new Peer(
              bank, new LinkModel(profile, replica, bank, seeds.nextLong()),
              new LinkModel(profile, replica, bank, seeds.nextLong())));
    }
  }

  void setConditions(ControlMessage conditions) {
    this.conditions = conditions;
  }

  @Override
  public long computeDelayMicros(PublicKey key, boolean isBulk, int frameLength) {
    Peer peer = peers.get(key);
    if (peer == null) {
      return 0;
    }
    ControlMessage current = conditions;
    if (current.blockedPeers().contains(peer.bank)) {
      return DROP;
    }
    LinkModel lane = isBulk ? peer.bulkLane : peer.controlLane;
    return lane.sampleDelayNanos(System.nanoTime(), frameLength, current.extraDelayMillis() * 1_000_000L) / 1000;
  }

  @Override
  public boolean isReachable(PublicKey key) {
    BankSet unreachable = conditions.unreachablePeers();
    if (unreachable.isEmpty()) {
      return true;
    }
    Peer peer = peers.get(key);
    return peer == null || !unreachable.contains(peer.bank);
  }
}
