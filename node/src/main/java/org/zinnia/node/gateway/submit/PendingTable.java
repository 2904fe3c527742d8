package org.zinnia.node.gateway.submit;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.node.gateway.submit.PendingEntry.Stage;
import org.zinnia.protocol.entry.Ids;

/**
 * The entries and lookups without an answer, and the limits on their number. The limit on batched
 * entries follows the recent commit rate. As many again may wait in the gateways' queues, which
 * absorb a burst, keep the batches full, and take turns. A longer overload causes refusals instead
 * of a queue that outlasts the clients' timeouts. A bank below its equal share of a limit is exempt
 * from that limit. Intake thread only.
 */
final class PendingTable {
  /** Every replica verifies what all replicas admit, so the floors count once for each member. */
  private static final int MINIMUM_ENTRY_LIMIT = 256;

  /** What a limit that starts at its floor and doubles admits within the queue's timeout. */
  private static final int MINIMUM_QUEUE_LIMIT = 2_048;

  private static final int MAXIMUM_ENTRY_COUNT = 131_072;

  /** The rest of the table stays free for the gateways that are below their share. */
  private static final int BACKLOG_QUEUE_LIMIT = MAXIMUM_ENTRY_COUNT / 2;

  /**
   * The commit rate before an outage says nothing about the rate at which its backlog can drain, so
   * the batch budget alone paces that. This is within the pool's default quota for own batches.
   */
  private static final int BACKLOG_ENTRY_LIMIT = 24_576;

  private static final int MAXIMUM_LOOKUP_COUNT = 262_144;
  private static final int MINIMUM_GATEWAY_SHARE = 1;

  private static class StageCounts {
    final int[] countsByStage = new int[Stage.values().length];

    int getCount(Stage stage) {
      return countsByStage[stage.ordinal()];
    }

    int getSubmittedCount() {
      return getCount(Stage.QUEUED) + getCount(Stage.BATCHED);
    }
  }

  private static final class GatewayEntries extends StageCounts {
    final Long2ObjectOpenHashMap<PendingEntry> bySequence = new Long2ObjectOpenHashMap<>();

    /** In order of arrival. It can still hold entries that have been answered. */
    final Queue<PendingEntry> queue = new ArrayDeque<>();
  }

  private static final class BankEntries extends StageCounts {
    /** Each gateway whose queue is not empty, once. */
    final Queue<GatewayEntries> turns = new ArrayDeque<>();
  }

  private final Int2ObjectOpenHashMap<BankEntries> byBank = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<GatewayEntries> byGateway = new Int2ObjectOpenHashMap<>();

  /** Each bank that has a gateway in its turns, once. */
  private final Queue<BankEntries> turns = new ArrayDeque<>();

  /** The banks with queued or batched entries. */
  private int activeBankCount;

  /** In the order in which they were batched. It can still hold entries that have been answered. */
  private final Queue<PendingEntry> batched = new ArrayDeque<>();

  private final int[] countsByStage = new int[Stage.values().length];
  private int entryLimit = MINIMUM_ENTRY_LIMIT;
  private int receiptCount;
  private int previousReceiptCount;
  private int batchBudget = Integer.MAX_VALUE;
  private boolean acceptsBacklog;

  /** Any thread may read it. */
  private volatile boolean hasEntries;

  boolean hasEntries() {
    return hasEntries;
  }

  @Nullable PendingEntry findEntry(int gatewayId, long sequence) {
    GatewayEntries entries = byGateway.get(gatewayId);
    return entries == null ? null : entries.bySequence.get(sequence);
  }

  boolean isPending(PendingEntry entry) {
    return findEntry(entry.gatewayId, entry.sequence) == entry;
  }

  boolean hasQueuedEntries() {
    return getCount(Stage.QUEUED) > 0;
  }

  boolean hasLookupCapacity(int gatewayId) {
    return !isFull(byGateway.get(gatewayId))
        && (getCount(Stage.LOOKUP) < MAXIMUM_LOOKUP_COUNT
            || Ids.getGatewayIndex(gatewayId) == 0
            || getBankEntries(gatewayId).getCount(Stage.LOOKUP)
                < Limits.MAXIMUM_GATEWAY_PENDING_COUNT);
  }

  /**
   * Begins a batch interval.
   *
   * @param batchBudget the most entries that become batched in it
   * @param acceptsBacklog whether the queues and the batches may grow to drain the backlog of an
   *     outage
   */
  void startInterval(int batchBudget, boolean acceptsBacklog) {
    this.batchBudget = batchBudget;
    this.acceptsBacklog = acceptsBacklog;
  }

  /**
   * Returns the stage of a new entry, or null to refuse it. A gateway below its equal share is
   * exempt from the limits, so that none is starved, but never overtakes its own queue.
   *
   * @param shareCount the number by which the limit is divided for the share of this gateway
   */
  @Nullable Stage selectStage(int gatewayId, int shareCount) {
    GatewayEntries entries = byGateway.get(gatewayId);
    BankEntries bank = getBankEntries(gatewayId);
    if (isFull(entries)
        || (getCount(Stage.BATCHED) + getCount(Stage.QUEUED) >= MAXIMUM_ENTRY_COUNT
            && bank.getSubmittedCount() >= computeBankShare(bank, MAXIMUM_ENTRY_COUNT))) {
      return null;
    }
    int queuedCount = entries == null ? 0 : entries.getCount(Stage.QUEUED);
    int batchedCount = entries == null ? 0 : entries.getCount(Stage.BATCHED);
    int share = Math.max(MINIMUM_GATEWAY_SHARE, entryLimit / Math.max(1, shareCount));
    boolean isBelowShare = queuedCount + batchedCount < share;
    if (batchBudget > 0
        && queuedCount == 0
        && (isBelowShare || (!hasQueuedEntries() && hasBatchCapacity(bank)))) {
      return Stage.BATCHED;
    }
    int queueLimit =
        acceptsBacklog ? BACKLOG_QUEUE_LIMIT : Math.max(entryLimit, MINIMUM_QUEUE_LIMIT);
    return isBelowShare || hasCapacity(bank, Stage.QUEUED, queueLimit) ? Stage.QUEUED : null;
  }

  /**
   * Returns the oldest queued entry of the next gateway, now counted as batched, or null if there
   * is none or no capacity.
   */
  @Nullable PendingEntry promoteQueuedEntry(long nowMillis) {
    int fullBankCount = 0;
    while (batchBudget > 0 && fullBankCount < turns.size()) {
      BankEntries bank = turns.remove();
      if (!hasBatchCapacity(bank)) {
        turns.add(bank);
        fullBankCount++;
        continue;
      }
      fullBankCount = 0;
      GatewayEntries entries = bank.turns.remove();
      PendingEntry entry = entries.queue.poll();
      while (entry != null && !isPending(entry)) {
        entry = entries.queue.poll();
      }
      if (!entries.queue.isEmpty()) {
        bank.turns.add(entries);
      }
      if (!bank.turns.isEmpty()) {
        turns.add(bank);
      }
      if (entry != null) {
        updateCounts(entry, -1);
        entry.stage = Stage.BATCHED;
        entry.stageStartMillis = nowMillis;
        updateCounts(entry, 1);
        batched.add(entry);
        batchBudget--;
        return entry;
      }
    }
    return null;
  }

  /** The sequence number must not be pending. */
  void addEntry(PendingEntry entry) {
    GatewayEntries entries = byGateway.computeIfAbsent(entry.gatewayId, _ -> new GatewayEntries());
    entries.bySequence.put(entry.sequence, entry);
    updateCounts(entry, 1);
    if (entry.stage == Stage.BATCHED) {
      batched.add(entry);
      batchBudget--;
    } else if (entry.stage == Stage.QUEUED) {
      if (entries.queue.isEmpty()) {
        BankEntries bank = getBankEntries(entry.gatewayId);
        if (bank.turns.isEmpty()) {
          turns.add(bank);
        }
        bank.turns.add(entries);
      }
      entries.queue.add(entry);
    }
  }

  /** Frees the slot of a batched entry. Returns false if its bank has too many late entries. */
  boolean markLate(PendingEntry entry) {
    if (getBankEntries(entry.gatewayId).getCount(Stage.LATE)
        >= Limits.MAXIMUM_GATEWAY_PENDING_COUNT) {
      return false;
    }
    updateCounts(entry, -1);
    entry.stage = Stage.LATE;
    updateCounts(entry, 1);
    return true;
  }

  /** Returns false if {@code entry} has been answered or replaced. */
  boolean removeEntry(PendingEntry entry) {
    GatewayEntries entries = byGateway.get(entry.gatewayId);
    boolean isRemoved = entries != null && entries.bySequence.remove(entry.sequence, entry);
    if (isRemoved) {
      updateCounts(entry, -1);
    }
    return isRemoved;
  }

  /** Returns for how long the oldest batched entry has been without an answer, or 0. */
  long pollOldestWaitMillis(long nowMillis) {
    while (!batched.isEmpty()
        && (!isPending(batched.element()) || batched.element().stage == Stage.LATE)) {
      batched.remove();
    }
    return batched.isEmpty() ? 0 : nowMillis - batched.element().stageStartMillis;
  }

  List<PendingEntry> listQueuedEntries(int gatewayId) {
    GatewayEntries entries = byGateway.get(gatewayId);
    return entries == null || entries.getCount(Stage.QUEUED) == 0
        ? List.of()
        : entries.queue.stream().filter(this::isPending).toList();
  }

  List<PendingEntry> listEntries(Predicate<PendingEntry> filter) {
    return byGateway.values().stream()
        .flatMap(entries -> entries.bySequence.values().stream())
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

  /**
   * Call once a second, except during an outage. A second in which entries were batched and none
   * was answered is a stall, which says nothing about the capacity either.
   */
  void decayLimit() {
    if (receiptCount > 0 || !hasEntries) {
      previousReceiptCount = receiptCount;
      receiptCount = 0;
      entryLimit = Math.max(MINIMUM_ENTRY_LIMIT, entryLimit - entryLimit / 8);
    }
  }

  /** Frees the memory of answered entries and idle gateways. */
  void removeAnsweredEntries() {
    for (BankEntries bank : turns) {
      bank.turns.forEach(entries -> entries.queue.removeIf(entry -> !isPending(entry)));
      bank.turns.removeIf(entries -> entries.queue.isEmpty());
    }
    turns.removeIf(bank -> bank.turns.isEmpty());
    byGateway.values().removeIf(entries -> entries.bySequence.isEmpty());
  }

  private void updateCounts(PendingEntry entry, int difference) {
    entry.session.addPendingCount(difference);
    int stageIndex = entry.stage.ordinal();
    Objects.requireNonNull(byGateway.get(entry.gatewayId)).countsByStage[stageIndex] += difference;
    countsByStage[stageIndex] += difference;
    BankEntries bank = getBankEntries(entry.gatewayId);
    activeBankCount -= Integer.signum(bank.getSubmittedCount());
    bank.countsByStage[stageIndex] += difference;
    activeBankCount += Integer.signum(bank.getSubmittedCount());
    boolean hasAny = getCount(Stage.BATCHED) > 0;
    if (hasAny != hasEntries) {
      hasEntries = hasAny;
    }
  }

  private BankEntries getBankEntries(int gatewayId) {
    return byBank.computeIfAbsent(Ids.getGatewayBank(gatewayId), _ -> new BankEntries());
  }

  private boolean hasBatchCapacity(BankEntries bank) {
    return hasCapacity(
        bank, Stage.BATCHED, Math.max(entryLimit, acceptsBacklog ? BACKLOG_ENTRY_LIMIT : 0));
  }

  private boolean hasCapacity(BankEntries bank, Stage stage, int limit) {
    return getCount(stage) < limit || bank.getCount(stage) < computeBankShare(bank, limit);
  }

  private int computeBankShare(BankEntries bank, int limit) {
    return limit / (activeBankCount + (bank.getSubmittedCount() == 0 ? 1 : 0));
  }

  private int getCount(Stage stage) {
    return countsByStage[stage.ordinal()];
  }

  private static boolean isFull(@Nullable GatewayEntries entries) {
    return entries != null && entries.bySequence.size() >= Limits.MAXIMUM_GATEWAY_PENDING_COUNT;
  }
}
