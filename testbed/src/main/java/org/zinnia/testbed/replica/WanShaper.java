package org.zinnia.testbed.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.zinnia.node.hook.LinkShaper;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.wan.WanModel;

/** Applies the WAN profile and the current link conditions to one replica's outbound frames. */
final class WanShaper implements LinkShaper {
  private final Map<PublicKey, Integer> banksByTransportKey = new HashMap<>();
  private final WanModel model;
  private final int replica;
  private final RandomGenerator random = new SplittableRandom();
  private volatile ControlMessage conditions;

  WanShaper(ClusterSpecification specification, int replica, ControlMessage conditions) {
    ClusterShape shape = specification.shape();
    model = new WanModel(specification.wan());
    this.replica = shape.getBank(replica);
    this.conditions = conditions;
    TestKeys keys = new TestKeys(specification.keySeed());
    for (int peer = 0; peer < shape.toStandby(shape.replicaCount()); peer++) {
      banksByTransportKey.put(
          keys.deriveKey(TestKeys.Role.TRANSPORT, peer).getPublicKey(), shape.getBank(peer));
    }
  }

  void setConditions(ControlMessage conditions) {
    this.conditions = conditions;
  }

  @Override
  public long computeDelayMicros(PublicKey peer, boolean isBulk, int frameLength) {
    Integer bank = banksByTransportKey.get(peer);
    if (bank == null) {
      return 0;
    }
    ControlMessage current = conditions;
    return current.blockedPeers().contains(bank)
        ? DROP
        : model.sampleDelayMicros(replica, bank, frameLength, random)
            + 1000L * current.extraDelayMillis();
  }

  @Override
  public boolean isReachable(PublicKey peer) {
    BankSet unreachable = conditions.unreachablePeers();
    return unreachable.isEmpty()
        || !unreachable.contains(banksByTransportKey.getOrDefault(peer, -1));
  }
}
