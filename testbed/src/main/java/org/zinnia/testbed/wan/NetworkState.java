package org.zinnia.testbed.wan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.testbed.scenario.Event;

/**
 * The partitions, firewalls and extra delays that the events so far have left. Every process
 * derives it from the same events, so machines need no channel between them.
 */
public record NetworkState(
    Event.@Nullable Partition partition,
    Event.@Nullable Fork fork,
    Map<Integer, Integer> delayMillisByReplica,
    BankSet udpBlockedReplicas) {
  public static final NetworkState INITIAL = new NetworkState(null, null, Map.of(), BankSet.EMPTY);

  public NetworkState applyEvent(Event event) {
    return switch (event) {
      case Event.Partition next ->
          new NetworkState(next, fork, delayMillisByReplica, udpBlockedReplicas);
      case Event.Fork next ->
          new NetworkState(partition, next, delayMillisByReplica, udpBlockedReplicas);
      case Event.Heal _ -> new NetworkState(null, null, delayMillisByReplica, BankSet.EMPTY);
      case Event.BlockUdp block ->
          new NetworkState(
              partition, fork, delayMillisByReplica, udpBlockedReplicas.union(block.replicas()));
      case Event.Delay delay -> {
        Map<Integer, Integer> delays = new HashMap<>(delayMillisByReplica);
        Arrays.stream(delay.replicas().toArray())
            .forEach(replica -> delays.put(replica, delay.delayMillis()));
        yield new NetworkState(partition, fork, Map.copyOf(delays), udpBlockedReplicas);
      }
      case Event.ProcessFault _,
          Event.Reveal _,
          Event.Stage _,
          Event.Upgrade _,
          Event.Wait _,
          Event.Misbehave _,
          Event.ChangeSeats _,
          Event.DelaySyncs _,
          Event.LimitCpu _,
          Event.ChangeLoad _,
          Event.SendFile _,
          Event.Lead _,
          Event.Phase _ ->
          this;
    };
  }

  public int getExtraDelayMillis(int replica) {
    return delayMillisByReplica.getOrDefault(replica, 0);
  }

  /** Returns the replicas that do not receive what {@code sender} sends. */
  public BankSet findBlockedPeers(int sender) {
    BankSet blocked = fork == null ? BankSet.EMPTY : findOtherSides(fork.sides(), sender, false);
    return partition == null
        ? blocked
        : blocked.union(findOtherSides(partition.sides(), sender, partition.isOneWay()));
  }

  private static BankSet findOtherSides(List<BankSet> sides, int sender, boolean isOneWay) {
    int senderSide = findSide(sides, sender);
    BankSet others = BankSet.EMPTY;
    for (int side = 0; senderSide >= 0 && side < sides.size(); side++) {
      if (side > senderSide || (side < senderSide && !isOneWay)) {
        others = others.union(sides.get(side));
      }
    }
    return others;
  }

  /** During a fork, the malicious replicas serve at most the gateways of the first side. */
  public boolean isGatewayConnected(int gatewayId, int replica) {
    return fork == null
        || (isOnSecondSide(fork, gatewayId) == fork.sides().get(1).contains(replica)
            && !(fork.isDisjoint() && fork.malicious().contains(replica)));
  }

  /**
   * A gateway is on the side of its bank, or on either by turns if its bank's replica is malicious.
   */
  public static boolean isOnSecondSide(Event.Fork fork, int gatewayId) {
    int side = findSide(fork.sides(), Ids.getGatewayBank(gatewayId));
    return (side >= 0 ? side : Ids.getGatewayIndex(gatewayId) % 2) == 1;
  }

  private static int findSide(List<BankSet> sides, int replica) {
    return IntStream.range(0, sides.size())
        .filter(side -> sides.get(side).contains(replica))
        .findFirst()
        .orElse(-1);
  }
}
