package org.zinnia.node.gateway.submit;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.node.gateway.submit.PendingEntry.Stage;

/**
 * The entries and lookups without an answer, and the limits on their number. The limit on batched
 * entries follows the recent commit rate. As many again may wait in a queue, which absorbs a burst
 * and keeps the batches full. A longer overload causes refusals instead of a queue that outlasts
 * the clients' timeouts. Intake thread only.
 */
final class PendingTable {
  /** Every replica verifies what all replicas admit, so the floors count once for each member. */
  private static final int MINIMUM_ENTRY_LIMIT = 256;

  /** What a limit that starts at its floor and doubles admits within the queue's timeout. */
  private static final int MINIMUM_QUEUE_LIMIT = 2_048;

  private static final int MAXIMUM_ENTRY_COUNT = 131_072;
  private static final int MAXIMUM_LOOKUP_COUNT = 262_144;
  private static final int MINIMUM_GATEWAY_SHARE = 1;

  private final Int2ObjectOpenHashMap<Long2ObjectOpenHashMap<PendingEntry>> byGateway =
      new Int2ObjectOpenHashMap<>();

  /** In order of arrival. It can still hold entries that have been answered. */
  private final Queue<PendingEntry> queue = new ArrayDeque<>();

  private final int[] countsByStage = new int[Stage.values().length];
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

  boolean isPending(PendingEntry entry) {
    return findEntry(entry.gatewayId, entry.sequence) == entry;
  }

  boolean hasQueuedEntries() {
    return !queue.isEmpty();
  }

  boolean hasLookupCapacity(int gatewayId) {
    return countEntries(gatewayId) < Limits.MAXIMUM_GATEWAY_PENDING_COUNT
        && getCount(Stage.LOOKUP) < MAXIMUM_LOOKUP_COUNT;
  }

  /**
   * Returns the stage of a new entry, or null to refuse it. A gateway below its equal share skips
   * the queue, so that none is starved.
   */
  @Nullable Stage selectStage(int gatewayId, int sessionCount) {
    int gatewayCount = countEntries(gatewayId);
    if (gatewayCount >= Limits.MAXIMUM_GATEWAY_PENDING_COUNT
        || getCount(Stage.BATCHED) + getCount(Stage.QUEUED) >= MAXIMUM_ENTRY_COUNT) {
      return null;
    }
    int share = Math.max(MINIMUM_GATEWAY_SHARE, entryLimit / Math.max(1, sessionCount));
    if (gatewayCount < share || (queue.isEmpty() && getCount(Stage.BATCHED) < entryLimit)) {
      return Stage.BATCHED;
    }
    return queue.size() < Math.max(entryLimit, MINIMUM_QUEUE_LIMIT) ? Stage.QUEUED : null;
  }

  /**
   * Returns the oldest queued entry, now counted as batched, or null if there is none or no
   * capacity.
   */
  @Nullable PendingEntry promoteQueuedEntry(long nowMillis) {
    while (!queue.isEmpty() && !isPending(queue.element())) {
      queue.remove();
    }
    PendingEntry entry = getCount(Stage.BATCHED) < entryLimit ? queue.poll() : null;
    if (entry != null) {
      updateCounts(entry, -1);
      entry.stage = Stage.BATCHED;
      entry.stageStartMillis = nowMillis;
      updateCounts(entry, 1);
    }
    return entry;
  }

  /** The sequence number must not be pending. */
  void addEntry(PendingEntry entry) {
    byGateway
        .computeIfAbsent(entry.gatewayId, _ -> new Long2ObjectOpenHashMap<>())
        .put(entry.sequence, entry);
    updateCounts(entry, 1);
    if (entry.stage == Stage.QUEUED) {
      queue.add(entry);
    }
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
    countsByStage[entry.stage.ordinal()] += difference;
    boolean hasAny = getCount(Stage.BATCHED) > 0;
    if (hasAny != hasEntries) {
      hasEntries = hasAny;
    }
  }

  private int getCount(Stage stage) {
    return countsByStage[stage.ordinal()];
  }

  private int countEntries(int gatewayId) {
    Long2ObjectOpenHashMap<PendingEntry> entries = byGateway.get(gatewayId);
    return entries == null ? 0 : entries.size();
  }
}
