package org.zinnia.node.gateway;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;

/**
 * The entries and lookups without an answer, and the limits on their number. The limit on entries
 * follows the recent commit rate, so that an overload causes refusals instead of a queue that
 * outlasts the clients' timeouts. Intake thread only.
 */
final class PendingTable {
  /** Every replica verifies what all replicas admit, so the floors count once for each member. */
  private static final int MINIMUM_ENTRY_LIMIT = 256;

  private static final int MAXIMUM_ENTRY_COUNT = 131_072;
  private static final int MAXIMUM_LOOKUP_COUNT = 262_144;
  private static final int MINIMUM_GATEWAY_SHARE = 1;

  private final Int2ObjectOpenHashMap<Long2ObjectOpenHashMap<PendingEntry>> byGateway =
      new Int2ObjectOpenHashMap<>();
  private int entryCount;
  private int lookupCount;
  private int entryLimit = MINIMUM_ENTRY_LIMIT;
  private int receiptCount;
  private int previousReceiptCount;

  /** Any thread may read it. */
  private volatile boolean hasEntries;

  boolean hasEntries() {
    return hasEntries;
  }

  @Nullable PendingEntry findEntry(int gatewayId, long sequence) {
    Long2ObjectOpenHashMap<PendingEntry> entries = byGateway.get(gatewayId);
    return entries == null ? null : entries.get(sequence);
  }

  /** Above the limit, a gateway still gets its equal share, so that none is starved. */
  boolean hasCapacity(int gatewayId, boolean isLookup, int sessionCount) {
    Long2ObjectOpenHashMap<PendingEntry> entries = byGateway.get(gatewayId);
    int gatewayCount = entries == null ? 0 : entries.size();
    if (gatewayCount >= Limits.MAXIMUM_GATEWAY_PENDING_COUNT) {
      return false;
    }
    if (isLookup) {
      return lookupCount < MAXIMUM_LOOKUP_COUNT;
    }
    int share = Math.max(MINIMUM_GATEWAY_SHARE, entryLimit / Math.max(1, sessionCount));
    return entryCount < MAXIMUM_ENTRY_COUNT && (entryCount < entryLimit || gatewayCount < share);
  }

  /** The sequence number must not be pending. */
  void addEntry(PendingEntry entry) {
    byGateway
        .computeIfAbsent(entry.gatewayId, _ -> new Long2ObjectOpenHashMap<>())
        .put(entry.sequence, entry);
    updateCounts(entry, 1);
  }

  /** Returns false if {@code entry} has been answered or replaced. */
  boolean removeEntry(PendingEntry entry) {
    Long2ObjectOpenHashMap<PendingEntry> entries = byGateway.get(entry.gatewayId);
    boolean isRemoved = entries != null && entries.remove(entry.sequence, entry);
    if (isRemoved) {
      updateCounts(entry, -1);
    }
    return isRemoved;
  }

  List<PendingEntry> listEntries(Predicate<PendingEntry> filter) {
    return byGateway.values().stream()
        .flatMap(entries -> entries.values().stream())
        .filter(filter)
        .toList();
  }

  /**
   * The limit becomes the entries that were answered in the last one to two seconds, if that is
   * more.
   */
  void recordReceipt() {
    entryLimit = Math.max(entryLimit, ++receiptCount + previousReceiptCount);
  }

  /** Call once a second. */
  void decayLimit() {
    previousReceiptCount = receiptCount;
    receiptCount = 0;
    entryLimit = Math.max(MINIMUM_ENTRY_LIMIT, entryLimit - entryLimit / 8);
    byGateway.values().removeIf(Long2ObjectOpenHashMap::isEmpty);
  }

  private void updateCounts(PendingEntry entry, int difference) {
    entry.session.addPendingCount(difference);
    if (entry.isLookup) {
      lookupCount += difference;
    } else {
      entryCount += difference;
      hasEntries = entryCount > 0;
    }
  }
}
