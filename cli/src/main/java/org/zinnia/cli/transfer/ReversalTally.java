package org.zinnia.cli.transfer;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.zinnia.client.EventId;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Merges several replicas' lists of reverted entries. Nothing proves that an entry has no current
 * receipt, that a receipt from beyond the retention is of the same payment, or that a list is
 * complete. Each needs {@code requiredCount} replicas.
 */
final class ReversalTally {
  private final int requiredCount;
  private final Set<EventId> decidedEntries = new HashSet<>();

  /** For each undecided entry, the current receipt that each bank's replica has claimed. */
  private final Map<EventId, Map<Integer, Optional<EventId>>> claimsByEntry = new HashMap<>();

  private final BitSet completeBanks = new BitSet();

  ReversalTally(int requiredCount) {
    this.requiredCount = requiredCount;
  }

  /** Returns true once for each entry, as soon as it is known to be reverted. */
  boolean addProof(int bank, ReversalProof proof, EpochHistory history) {
    EventId id = EventId.of(proof);
    if (decidedEntries.contains(id)) {
      return false;
    }
    Map<Integer, Optional<EventId>> claims =
        claimsByEntry.computeIfAbsent(id, _ -> new HashMap<>());
    Optional<EventId> claim = Optional.ofNullable(proof.current()).map(EventId::of);
    claims.put(bank, claim);
    if (!proof.isDispositionProven(history)
        && Collections.frequency(claims.values(), claim) < requiredCount) {
      return false;
    }
    claimsByEntry.remove(id);
    decidedEntries.add(id);
    return proof.getDisposition() == Disposition.REVERTED;
  }

  void completeList(int bank) {
    completeBanks.set(bank);
  }

  /** Returns whether enough lists are complete, and enough of them lack each unconfirmed entry. */
  boolean isComplete() {
    return completeBanks.cardinality() >= requiredCount
        && claimsByEntry.values().stream()
            .allMatch(
                claims ->
                    completeBanks.stream().filter(bank -> !claims.containsKey(bank)).count()
                        >= requiredCount);
  }
}
