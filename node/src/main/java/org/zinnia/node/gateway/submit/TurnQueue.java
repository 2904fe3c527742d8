package org.zinnia.node.gateway.submit;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Ids;

/**
 * The queued groups of each gateway. The banks take turns, and so do the gateways of each bank. A
 * turn is one run of entries, and the {@link TurnPolicy} decides how many further turns pay for it.
 * Intake thread only.
 */
final class TurnQueue {
  /** A bank with its gateways, or a gateway with its groups. */
  private static final class Party<T> {
    final int id;

    /** A party is among the members of its parent exactly while this is not empty. */
    final Queue<T> members = new ArrayDeque<>();

    private int owedCost;

    /** The entries that it may still take in its current turn. */
    private int remainingCount;

    Party(int id) {
      this.id = id;
    }

    /** Continues its turn, or starts one if {@code runEntryCount} pays the rest of its debt. */
    boolean tryTakeTurn(int runEntryCount) {
      if (remainingCount <= 0) {
        owedCost = Math.max(0, owedCost - runEntryCount);
        remainingCount = owedCost == 0 ? runEntryCount : 0;
      }
      return remainingCount > 0;
    }

    void chargeEntries(int entryCount, int cost) {
      remainingCount -= entryCount;
      owedCost += cost;
    }
  }

  private final Int2ObjectOpenHashMap<Party<Party<PendingGroup>>> banksById =
      new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Party<PendingGroup>> gatewaysById =
      new Int2ObjectOpenHashMap<>();
  private final Queue<Party<Party<PendingGroup>>> banks = new ArrayDeque<>();
  private TurnPolicy policy = TurnPolicy.INITIAL;

  void setPolicy(TurnPolicy policy) {
    this.policy = policy;
  }

  void addGroup(PendingGroup group) {
    Party<PendingGroup> gateway = gatewaysById.computeIfAbsent(group.gatewayId, Party::new);
    if (gateway.members.isEmpty()) {
      Party<Party<PendingGroup>> bank =
          banksById.computeIfAbsent(Ids.getGatewayBank(group.gatewayId), Party::new);
      if (bank.members.isEmpty()) {
        banks.add(bank);
      }
      bank.members.add(gateway);
    }
    gateway.members.add(group);
  }

  /** Removes and returns the next group of a bank that passes {@code hasCapacity}, or null. */
  @Nullable PendingGroup pollGroup(IntPredicate hasCapacity, long nowMillis) {
    int fullBankCount = 0;
    while (fullBankCount < banks.size()) {
      Party<Party<PendingGroup>> bank = banks.element();
      fullBankCount = hasCapacity.test(bank.id) ? 0 : fullBankCount + 1;
      if (fullBankCount > 0 || !bank.tryTakeTurn(policy.runEntryCount())) {
        banks.add(banks.remove());
        continue;
      }
      PendingGroup group = removeGroup(bank, nowMillis);
      advanceTurn(banks);
      if (group.isQueued()) {
        return group;
      }
    }
    return null;
  }

  /** Returns how many gateways of {@code bankId} have a queue. */
  int countGateways(int bankId) {
    Party<Party<PendingGroup>> bank = banksById.get(bankId);
    return bank == null ? 0 : bank.members.size();
  }

  List<PendingGroup> listGroups(int gatewayId) {
    Party<PendingGroup> gateway = gatewaysById.get(gatewayId);
    return gateway == null
        ? List.of()
        : gateway.members.stream().filter(PendingGroup::isQueued).toList();
  }

  /** Frees the memory of answered groups and idle gateways. */
  void removeAnsweredGroups() {
    for (Party<Party<PendingGroup>> bank : banks) {
      bank.members.forEach(gateway -> gateway.members.removeIf(group -> !group.isQueued()));
      bank.members.removeIf(gateway -> gateway.members.isEmpty());
    }
    banks.removeIf(bank -> bank.members.isEmpty());
    gatewaysById.values().removeIf(gateway -> gateway.members.isEmpty());
  }

  /** A group that has been answered in its queue costs nothing. */
  private PendingGroup removeGroup(Party<Party<PendingGroup>> bank, long nowMillis) {
    while (!bank.members.element().tryTakeTurn(policy.runEntryCount())) {
      bank.members.add(bank.members.remove());
    }
    Party<PendingGroup> gateway = bank.members.element();
    PendingGroup group = gateway.members.remove();
    if (group.isQueued()) {
      int localCount = countGateways(policy.localBank());
      bank.chargeEntries(
          group.getSize(),
          policy.computeBankCost(group, bank.members.size(), localCount, nowMillis));
      gateway.chargeEntries(group.getSize(), policy.computeGatewayCost(group, nowMillis));
    }
    advanceTurn(bank.members);
    return group;
  }

  /** Ends the turn of the first of {@code parties} if its run is complete, or it has no more. */
  private static <T> void advanceTurn(Queue<Party<T>> parties) {
    Party<T> party = parties.element();
    if (party.remainingCount <= 0 || party.members.isEmpty()) {
      party.remainingCount = 0;
      parties.remove();
      if (!party.members.isEmpty()) {
        parties.add(party);
      }
    }
  }
}
