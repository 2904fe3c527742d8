package org.zinnia.cli.transfer;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.zinnia.client.EventId;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Merges several replicas' lists of reverted entries. Nothing proves that an entry has no current
 * receipt, or that a list is complete, so both need {@code requiredCount} replicas.
 */
final class ReversalTally {
  private final int requiredCount;
  private final Set<EventId> decidedEntries = new HashSet<>();
  private final Map<EventId, BitSet> claimingBanks = new HashMap<>();
  private final BitSet completeBanks = new BitSet();

  ReversalTally(int requiredCount) {
    this.requiredCount = requiredCount;
  }

  /** Returns true once for each entry, as soon as it is known to be reverted. */
  boolean addProof(int bank, ReversalProof proof) {
    EventId id = EventId.of(proof);
    if (decidedEntries.contains(id)) {
      return false;
    }
    BitSet banks = claimingBanks.computeIfAbsent(id, _ -> new BitSet());
    banks.set(bank);
    if (proof.current() == null && banks.cardinality() < requiredCount) {
      return false;
    }
    claimingBanks.remove(id);
    decidedEntries.add(id);
    return proof.getDisposition() == Disposition.REVERTED;
  }

  void completeList(int bank) {
    completeBanks.set(bank);
  }

  /** Returns whether enough lists are complete, and enough of them lack each unconfirmed entry. */
  boolean isComplete() {
    return completeBanks.cardinality() >= requiredCount
        && claimingBanks.values().stream()
            .allMatch(
                banks ->
                    completeBanks.stream().filter(bank -> !banks.get(bank)).count()
                        >= requiredCount);
  }
}
