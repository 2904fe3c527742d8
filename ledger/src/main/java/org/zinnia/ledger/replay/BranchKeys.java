package org.zinnia.ledger.replay;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.state.Bank;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/**
 * The key under which each displaced entry executed on its own branch. The branch's certified
 * outcomes determine it, so a replay needs no signature.
 */
final class BranchKeys {
  /**
   * @param lacksAttestedChange whether the winner changed the admin key, at or below its attested
   *     block, to one that the branch has not had so far
   */
  record BranchKey(PublicKey key, boolean lacksAttestedChange) {}

  private record Scope(int segmentIndex, int gatewayId) implements Comparable<Scope> {
    @Override
    public int compareTo(Scope other) {
      int order = Integer.compare(segmentIndex, other.segmentIndex);
      return order != 0 ? order : Integer.compare(gatewayId, other.gatewayId);
    }
  }

  private final DisplacedBlocks blocks;
  private final LedgerState state;

  /** By bank, the number of admin keys that the winner had, before the decision's resets. */
  private final int[] adminKeyCounts;

  /** The changes of limits whose signer {@link BranchKey#lacksAttestedChange}, by their address. */
  private final Map<Scope, NavigableMap<Long, BranchKey>> backdatedLimits = new TreeMap<>();

  /** The applied registrations and rotations, by their {@link ReplayBlock} address. */
  private final Map<Scope, NavigableMap<Long, BranchKey>> changes = new TreeMap<>();

  BranchKeys(DisplacedBlocks blocks, LedgerState state) {
    this.blocks = blocks;
    this.state = state;
    adminKeyCounts = state.getBanks().stream().mapToInt(Bank::getAdminKeyCount).toArray();
  }

  /** Takes the applied entries of admin identities in ascending order of address. */
  void addOperation(long address, int adminId, Operation operation) {
    if (operation instanceof Operation.RegisterGateway(int gatewayId, PublicKey key)) {
      addChange(changes, address, gatewayId, new BranchKey(key, false));
    } else if (operation instanceof Operation.LimitGateway(int gatewayId, _)) {
      BranchKey signer = findAdminKey(state.getGateway(adminId), address);
      if (signer.lacksAttestedChange) {
        addChange(backdatedLimits, address, gatewayId, signer);
      }
    } else if (operation instanceof Operation.RotateAdminKey(PublicKey key)) {
      Gateway admin = state.getGateway(adminId);
      PublicKey attestedKey = getWinnerAdminKey(admin, blocks.getAttestedHeight());
      boolean lacksAttestedChange =
          findAdminKey(admin, address).lacksAttestedChange && !key.equals(attestedKey);
      addChange(changes, address, adminId, new BranchKey(key, lacksAttestedChange));
    }
  }

  BranchKey findAdminKey(Gateway admin, long address) {
    BranchKey change = findChange(changes, admin.getId(), address);
    if (change != null) {
      return change;
    }
    long forkHeight = getSegment(address).forkHeight();
    PublicKey key = getWinnerAdminKey(admin, forkHeight);
    return new BranchKey(
        key,
        !key.equals(getWinnerAdminKey(admin, Math.max(forkHeight, blocks.getAttestedHeight()))));
  }

  /**
   * Returns whether the branch bound the id of a gateway, which is no admin, to its present key.
   */
  boolean hasSameKey(Gateway gateway, long address) {
    if (gateway.getRegistrationHeight() <= getSegment(address).forkHeight()) {
      return true;
    }
    BranchKey change = findChange(changes, gateway.getId(), address);
    return change != null && change.key.equals(gateway.getKey());
  }

  /** Returns whether a key that the winner has replaced for good has set the gateway's limits. */
  boolean hasBackdatedLimits(Gateway gateway, long address) {
    return !backdatedLimits.isEmpty()
        && findChange(backdatedLimits, gateway.getId(), address) != null;
  }

  /** Returns the gateways for which {@link #hasBackdatedLimits} holds at some address. */
  Set<Integer> collectBackdatedGatewayIds() {
    return backdatedLimits.keySet().stream().map(Scope::gatewayId).collect(Collectors.toSet());
  }

  private PublicKey getWinnerAdminKey(Gateway admin, long height) {
    return admin.getBank().getAdminKey(height, adminKeyCounts[Ids.getGatewayBank(admin.getId())]);
  }

  private void addChange(
      Map<Scope, NavigableMap<Long, BranchKey>> table, long address, int gatewayId, BranchKey key) {
    table
        .computeIfAbsent(new Scope(getSegment(address).index(), gatewayId), _ -> new TreeMap<>())
        .put(address, key);
  }

  /** Returns the last change that precedes {@code address} on its branch, or null. */
  private @Nullable BranchKey findChange(
      Map<Scope, NavigableMap<Long, BranchKey>> table, int gatewayId, long address) {
    return blocks.findPrecedingValue(
        address, segmentIndex -> table.get(new Scope(segmentIndex, gatewayId)));
  }

  private DisplacedBlocks.Segment getSegment(long address) {
    return blocks.getSegment(ReplayBlock.getBlockIndex(address));
  }
}
