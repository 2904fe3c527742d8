package org.zinnia.simulator;

import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.GroupSigner;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/**
 * Groups of any size from the gateways of one bank, which draw ids and references from small
 * ranges. So transfers and cancels collide within a group, across gateways and across a fork. Only
 * the model of the ledger judges them.
 */
final class CollidingTraffic {
  private static final long NAMESPACE = -2;
  private static final int WINDOW_SIZE = 12;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final int bank;
  private int itemCount;

  CollidingTraffic(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    bank = random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT);
  }

  void sendGroup() {
    Host host = RandomChoices.selectElement(random, cluster.getHosts());
    if (!GroupSigner.isAcceptingGroups(host)) {
      return;
    }
    int size =
        switch (random.nextInt(60)) {
          case 0 -> Group.MAXIMUM_ITEM_COUNT;
          case 1, 2, 3 -> random.nextInt(1, 64);
          default -> random.nextInt(1, 5);
        };
    int gatewayId =
        Ids.createGatewayId(bank, 1 + random.nextInt(SimulatedConsortium.GATEWAYS_PER_BANK));
    List<Group.Item> items = Stream.generate(this::generateItem).limit(size).toList();
    Group group = GroupSigner.signGroup(host, gatewayId, items);
    GroupSigner.submitGroups(host, List.of(random.nextInt(12) == 0 ? shiftHorizon(group) : group));
  }

  private Group shiftHorizon(Group group) {
    return Group.sign(
        cluster.getGenesisHistory().getChainId(),
        group.epoch(),
        group.gatewayId(),
        new Horizon(
            random.nextLong(group.horizon().height() + 3),
            group.horizon().expiryMillis() - random.nextInt(2)),
        group.items(),
        SimulatedConsortium.getGatewayKey(group.gatewayId()));
  }

  private Group.Item generateItem() {
    itemCount++;
    Operation operation =
        random.nextInt(6) == 0
            ? new Operation.Cancel()
            : new Operation.Transfer(
                Ids.createAccountId(bank, random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
                Ids.createAccountId(
                    random.nextBoolean()
                        ? bank
                        : random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT),
                    random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
                1 + random.nextInt(random.nextBoolean() ? 3 : 80),
                random.nextInt(8) == 0 ? new UUID(0, 0) : new UUID(NAMESPACE, drawNumber() / 2));
    return new Group.Item(new EntryId(NAMESPACE, drawNumber()), operation);
  }

  /** Returns a number near the newest, and sometimes any earlier one. */
  private int drawNumber() {
    return random.nextInt(6) == 0
        ? random.nextInt(itemCount)
        : itemCount / 2 + random.nextInt(WINDOW_SIZE);
  }
}
