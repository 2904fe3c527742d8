package org.zinnia.node.gateway.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.zinnia.consensus.Replica;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.hash.Digest;

/**
 * Limits each bank's uncommitted entries from {@link AdminRelay}, which do not pass through the
 * queues of the submit streams. Core thread only.
 */
final class AdminRelayQuota {
  /** Half of the replica's least submission window. */
  private static final int MAXIMUM_BANK_ENTRY_COUNT = 16;

  private final Map<Digest, Set<EntryContent>> pendingBatches = new HashMap<>();

  /**
   * Submits the admissible entries that are not pending and are within their bank's quota. The
   * caller polls until it has all receipts, which submits the others later.
   */
  void submitEntries(Replica replica, Batch candidates) {
    pendingBatches.keySet().removeIf(digest -> !replica.isBatchPending(digest));
    Set<EntryContent> pending = new HashSet<>();
    pendingBatches.values().forEach(pending::addAll);
    Map<Integer, Integer> countsByAdmin = new HashMap<>();
    pending.forEach(content -> countsByAdmin.merge(content.gatewayId(), 1, Integer::sum));

    Set<EntryContent> selected = new HashSet<>();
    IntStream.Builder indexes = IntStream.builder();
    for (int index = 0; index < candidates.getEntryCount(); index++) {
      EntryContent content = candidates.getContent(index);
      if (replica.checkAdmission(candidates, index) == null
          && pending.add(content)
          && countsByAdmin.merge(content.gatewayId(), 1, Integer::sum)
              <= MAXIMUM_BANK_ENTRY_COUNT) {
        selected.add(content);
        indexes.add(index);
      }
    }
    if (selected.isEmpty() || replica.getBank() < 0) {
      return;
    }
    Batch batch = Admission.selectGroups(candidates, indexes.build().toArray(), replica.getBank());
    if (replica.submitBatch(batch)) {
      pendingBatches.put(batch.getDigest(), selected);
    }
  }
}
