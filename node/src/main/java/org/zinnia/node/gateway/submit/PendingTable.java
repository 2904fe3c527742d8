package org.zinnia.node.gateway.submit;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.node.gateway.submit.PendingEntry.Stage;
import org.zinnia.protocol.entry.Ids;

/**
 * The entries without an answer, and the limits on their number. The limit on batched entries
 * follows the recent commit rate. As many again may wait in the gateways' queues, which absorb a
 * burst, keep the batches full, and take turns. A longer overload causes refusals instead of a
 * queue that outlasts the clients' timeouts. A bank below its equal share of a limit is exempt from
 * that limit. A group is taken whole if its first entry is within the limits. Intake thread only.
 */
final class PendingTable {
  /** Every replica verifies what all replicas admit, so the floors count once for each member. */
  private static final int MINIMUM_ENTRY_LIMIT = 256;

  /** What a limit that starts at its floor and doubles admits within the queue's timeout. */
  private static final int MINIMUM_QUEUE_LIMIT = 2_048;

  private static final int MAXIMUM_ENTRY_LIMIT = Limits.REPLICA_ENTRIES_PER_SECOND;
  private static final int MAXIMUM_QUEUE_LIMIT = Limits.REPLICA_ENTRIES_PER_SECOND / 2;

  /** Only the gateways and banks that are exempt from the other limits can reach this one. */
  private static final int MAXIMUM_ENTRY_COUNT = 2 * Limits.REPLICA_ENTRIES_PER_SECOND;

  /**
   * The commit rate before a burst or an outage says nothing about the capacity, so the batch
   * budget alone paces those. This is within the pool's default quota for own batches.
   */
  private static final int BURST_ENTRY_LIMIT = 24_576;

  private static final int MAXIMUM_WAITING_COUNT = 2 * Limits.REPLICA_ENTRIES_PER_SECOND;
  private static final int MAXIMUM_GATEWAY_WAITING_COUNT = MAXIMUM_WAITING_COUNT / 16;

  /** The waiting entries that a bank can always have, and the most late ones. */
  private static final int BANK_WAITING_COUNT = 8_192;

  /** The streams that can wait for one key. This bounds the length of a chain in the index. */
  private static final int MAXIMUM_KEY_ENTRY_COUNT = 64;

  private static final int MINIMUM_GATEWAY_SHARE = 1;

  static class StageCounts {
    final int[] countsByStage = new int[Stage.values().length];

    int getCount(Stage stage) {
      return countsByStage[stage.ordinal()];
    }

    int getSubmittedCount() {
      return getCount(Stage.QUEUED) + getCount(Stage.BATCHED);
    }

    /** Counts the entries that wait for the answer to an earlier one. */
    int getWaitingCount() {
      return getCount(Stage.REPEATING) + getCount(Stage.LOOKUP);
    }
  }

  /** A pending group refers to those of its gateway. */
  static final class GatewayEntries extends StageCounts {
    private final StageCounts bank;

    private GatewayEntries(StageCounts bank) {
      this.bank = bank;
    }

    int getUnorderedCount() {
      return getSubmittedCount() + getCount(Stage.LATE);
    }
  }

  private final PendingIndex index = new PendingIndex();
  private final Int2ObjectOpenHashMap<StageCounts> byBank = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<GatewayEntries> byGateway = new Int2ObjectOpenHashMap<>();
  private final TurnQueue queue = new TurnQueue();

  /** The banks with queued or batched entries. */
  private int activeBankCount;

  /** In the order in which they were batched. It can still hold entries that have been answered. */
  private final Queue<PendingEntry> batched = new ArrayDeque<>();

  private final StageCounts totals = new StageCounts();
  private int entryLimit = MINIMUM_ENTRY_LIMIT;
  private int receiptCount;
  private int previousReceiptCount;
  private int batchBudget = Integer.MAX_VALUE;
  private boolean acceptsBurst;

  /** Any thread may read it. */
  private volatile boolean hasEntries;

  /** Returns whether any entry waits for a block. */
  boolean hasEntries() {
    return hasEntries;
  }

  /** Use it only to find entries. */
  PendingIndex getIndex() {
    return index;
  }

  boolean hasQueuedEntries() {
    return getCount(Stage.QUEUED) > 0;
  }

  /** Returns whether the entries of {@code group} could all wait for earlier ones. */
  boolean hasWaitingCapacity(PendingGroup group) {
    GatewayEntries entries = byGateway.get(group.gatewayId);
    if (entries != null && entries.getWaitingCount() >= MAXIMUM_GATEWAY_WAITING_COUNT) {
      return false;
    }
    for (PendingEntry entry : group.entries) {
      if (countEntriesOfKey(entry) >= MAXIMUM_KEY_ENTRY_COUNT) {
        return false;
      }
    }
    return totals.getWaitingCount() < MAXIMUM_WAITING_COUNT
        || Ids.getGatewayIndex(group.gatewayId) == 0
        || getBankCounts(group.gatewayId).getWaitingCount() < BANK_WAITING_COUNT;
  }

  void setTurnPolicy(TurnPolicy turnPolicy) {
    queue.setPolicy(turnPolicy);
  }

  /**
   * Begins a batch interval.
   *
   * @param batchBudget the most entries that become batched in it
   * @param acceptsBurst whether the queues and the batches may grow beyond what the commit rate
   *     permits
   */
  void startInterval(int batchBudget, boolean acceptsBurst) {
    this.batchBudget = batchBudget;
    this.acceptsBurst = acceptsBurst;
  }

  /**
   * Returns the stage of a new group, or null to refuse it. A gateway below its equal share is
   * exempt from the limits, so that none is starved, but never overtakes its own queue.
   *
   * @param shareCount the number by which the limit is divided for the share of this gateway
   */
  @Nullable Stage selectStage(int gatewayId, int shareCount) {
    GatewayEntries entries = byGateway.get(gatewayId);
    StageCounts bank = getBankCounts(gatewayId);
    if ((entries != null && entries.getUnorderedCount() >= Limits.MAXIMUM_GATEWAY_PENDING_COUNT)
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
        acceptsBurst
            ? MAXIMUM_QUEUE_LIMIT
            : Math.clamp(entryLimit, MINIMUM_QUEUE_LIMIT, MAXIMUM_QUEUE_LIMIT);
    // Only the longest queues of a bank cause refusals.
    boolean isQueueShort =
        queuedCount
                < computeBankShare(bank, queueLimit)
                    / (queue.countGateways(Ids.getGatewayBank(gatewayId)) + 1)
            && getCount(Stage.QUEUED) < 2L * queueLimit;
    return isBelowShare || isQueueShort || hasCapacity(bank, Stage.QUEUED, queueLimit)
        ? Stage.QUEUED
        : null;
  }

  /**
   * Returns the oldest queued group of the next gateway, now counted as batched, or null if there
   * is none, no capacity, or a budget of at most {@code reservedCount}.
   */
  @Nullable PendingGroup promoteQueuedGroup(int reservedCount, long nowMillis) {
    PendingGroup group =
        batchBudget > reservedCount
            ? queue.pollGroup(bank -> hasBatchCapacity(byBank.get(bank)), nowMillis)
            : null;
    if (group != null) {
      moveGroup(group, Stage.BATCHED, nowMillis);
    }
    return group;
  }

  void addGroup(PendingGroup group, Stage stage, long nowMillis) {
    GatewayEntries entries =
        byGateway.computeIfAbsent(
            group.gatewayId, _ -> new GatewayEntries(getBankCounts(group.gatewayId)));
    group.gatewayEntries = entries;
    for (PendingEntry entry : group.entries) {
      index.addEntry(entry);
      startStage(entry, stage, nowMillis);
    }
    group.session.addPendingCount(group.getSize());
    if (stage == Stage.QUEUED) {
      queue.addGroup(group);
    }
  }

  /** Moves the unanswered entries of a queued {@code group} to {@code stage}. */
  void moveGroup(PendingGroup group, Stage stage, long nowMillis) {
    for (PendingEntry entry : group.entries) {
      if (entry.isPending()) {
        updateCounts(entry, -1);
        startStage(entry, stage, nowMillis);
      }
    }
  }

  /** Frees the slot of a batched entry that waits for an earlier one. Its timeout continues. */
  void markWaiting(PendingEntry entry, Stage stage) {
    updateCounts(entry, -1);
    entry.stage = stage;
    updateCounts(entry, 1);
  }

  /** Frees the slot of a batched entry. Returns false if its bank has too many late entries. */
  boolean markLate(PendingEntry entry) {
    if (getBankCounts(entry.group.gatewayId).getCount(Stage.LATE) >= BANK_WAITING_COUNT) {
      return false;
    }
    markWaiting(entry, Stage.LATE);
    return true;
  }

  /** Returns false unless {@code entry} was pending. */
  boolean removeEntry(PendingEntry entry) {
    if (!entry.isPending()) {
      return false;
    }
    index.removeEntry(entry);
    updateCounts(entry, -1);
    entry.stage = Stage.NONE;
    entry.group.session.addPendingCount(-1);
    return true;
  }

  /** Returns for how long the oldest batched entry has been without an answer, or 0. */
  long pollOldestWaitMillis(long nowMillis) {
    while (!batched.isEmpty() && batched.element().stage != Stage.BATCHED) {
      batched.remove();
    }
    return batched.isEmpty() ? 0 : nowMillis - batched.element().stageStartMillis;
  }

  /** Returns the entries that wait for the answer to {@code original}. */
  List<PendingEntry> listRepeats(PendingEntry original) {
    List<PendingEntry> repeats = new ArrayList<>(0);
    if (original.canBeRepeated()) {
      for (PendingEntry other = index.findFirst(original);
          other != null;
          other = index.findNext(other)) {
        if (other.stage == Stage.REPEATING && original.hasSameOperation(other)) {
          repeats.add(other);
        }
      }
    }
    return repeats;
  }

  /** Another operation under the same id, such as a cancel, is no repeat: it competes. */
  boolean hasOriginal(PendingEntry entry) {
    for (PendingEntry other = index.findFirst(entry);
        other != null;
        other = index.findNext(other)) {
      if (other != entry
          && other.canBeRepeated()
          && entry.hasSameOperation(other)
          && (other.group.batchDigest != null || other.group.findEarlierRefusal() == null)) {
        return true;
      }
    }
    return false;
  }

  List<PendingGroup> listQueuedGroups(int gatewayId) {
    return queue.listGroups(gatewayId);
  }

  List<PendingEntry> listEntries(Predicate<PendingEntry> filter) {
    return index.listEntries(filter);
  }

  /**
   * The limit becomes the entries that were answered in the last one to two seconds, if that is
   * more.
   */
  void recordReceipt() {
    entryLimit = Math.clamp(++receiptCount + previousReceiptCount, entryLimit, MAXIMUM_ENTRY_LIMIT);
  }

  /**
   * Call once a second, except during an outage. A second in which entries were batched and none
   * was answered is a stall, which says nothing about the capacity either.
   */
  void decayLimit() {
    if (receiptCount > 0 || getCount(Stage.BATCHED) == 0) {
      previousReceiptCount = receiptCount;
      receiptCount = 0;
      entryLimit = Math.max(MINIMUM_ENTRY_LIMIT, entryLimit - entryLimit / 8);
    }
  }

  /** Frees the memory of answered entries and idle gateways. */
  void removeAnsweredEntries() {
    queue.removeAnsweredGroups();
    byGateway
        .values()
        .removeIf(entries -> entries.getUnorderedCount() + entries.getWaitingCount() == 0);
    index.trimTable();
  }

  private void startStage(PendingEntry entry, Stage stage, long nowMillis) {
    entry.stage = stage;
    entry.stageStartMillis = nowMillis;
    updateCounts(entry, 1);
    if (stage == Stage.BATCHED) {
      batched.add(entry);
      batchBudget--;
    }
  }

  private int countEntriesOfKey(PendingEntry entry) {
    int count = 0;
    for (PendingEntry other = index.findFirst(entry);
        other != null;
        other = index.findNext(other)) {
      count++;
    }
    return count;
  }

  private void updateCounts(PendingEntry entry, int difference) {
    GatewayEntries gateway = Objects.requireNonNull(entry.group.gatewayEntries);
    int stageIndex = entry.stage.ordinal();
    gateway.countsByStage[stageIndex] += difference;
    totals.countsByStage[stageIndex] += difference;
    entry.group.session.addQueuedCount(entry.stage == Stage.QUEUED ? difference : 0);
    StageCounts bank = gateway.bank;
    activeBankCount -= Integer.signum(bank.getSubmittedCount());
    bank.countsByStage[stageIndex] += difference;
    activeBankCount += Integer.signum(bank.getSubmittedCount());
    boolean hasAny = getCount(Stage.BATCHED) + getCount(Stage.LATE) + totals.getWaitingCount() > 0;
    if (hasAny != hasEntries) {
      hasEntries = hasAny;
    }
  }

  private StageCounts getBankCounts(int gatewayId) {
    return byBank.computeIfAbsent(Ids.getGatewayBank(gatewayId), _ -> new StageCounts());
  }

  private boolean hasBatchCapacity(StageCounts bank) {
    return hasCapacity(
        bank, Stage.BATCHED, Math.max(entryLimit, acceptsBurst ? BURST_ENTRY_LIMIT : 0));
  }

  private boolean hasCapacity(StageCounts bank, Stage stage, int limit) {
    return getCount(stage) < limit || bank.getCount(stage) < computeBankShare(bank, limit);
  }

  private int computeBankShare(StageCounts bank, int limit) {
    return limit / (activeBankCount + (bank.getSubmittedCount() == 0 ? 1 : 0));
  }

  private int getCount(Stage stage) {
    return totals.getCount(stage);
  }
}
