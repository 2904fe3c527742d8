package org.zinnia.node.gateway.submit;

import org.jspecify.annotations.Nullable;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;

/**
 * An entry of a {@link PendingGroup}, for which its stream awaits an answer. Several can have the
 * same key. Only the intake thread uses the mutable fields.
 */
final class PendingEntry {
  /** Each stage has its own limit. Only {@link PendingTable} changes it. */
  enum Stage {
    /** Not in the table: before it is added, and after its answer. */
    NONE,
    /** Waits for the number of batched entries to fall below the limit. */
    QUEUED,
    /** In a batch, or on its way to the core. An entry can be dropped with its batch. */
    BATCHED,
    /** Skipped because its deadline has passed. It holds no batch slot. */
    LATE,
    /** Repeats a batched or late entry, and waits for that one's answer. */
    REPEATING,
    /** Its id may be used, and it waits for the receipt to be read. */
    LOOKUP
  }

  /** The manual promises a refusal after this wait in an overload. */
  static final long QUEUE_TIMEOUT_MILLIS = 2_000;

  private static final long ANSWER_TIMEOUT_MILLIS = 8_000;

  final PendingGroup group;
  final int index;
  final long idHigh;
  final long idLow;
  Stage stage = Stage.NONE;
  long stageStartMillis;

  /** The next entry in its bucket of the {@link PendingIndex}. */
  @Nullable PendingEntry next;

  PendingEntry(PendingGroup group, int index, long idHigh, long idLow) {
    this.group = group;
    this.index = index;
    this.idHigh = idHigh;
    this.idLow = idLow;
  }

  EntryKey getKey() {
    return EntryKey.of(group.gatewayId, new EntryId(idHigh, idLow));
  }

  boolean isPending() {
    return stage != Stage.NONE;
  }

  boolean canBeRepeated() {
    return stage == Stage.BATCHED || stage == Stage.LATE;
  }

  boolean hasSameOperation(PendingEntry other) {
    return group.hasSameOperation(index, other);
  }

  /** {@code content} is an encoded {@link EntryContent}. */
  boolean hasOperationOf(byte[] content) {
    return group.hasOperation(index, content, content.length);
  }

  boolean hasExpired(BacklogPhase backlog, long nowMillis) {
    if (stage != Stage.QUEUED) {
      return nowMillis - stageStartMillis > ANSWER_TIMEOUT_MILLIS;
    }
    long startMillis =
        backlog.isActive()
            ? Math.max(stageStartMillis, backlog.getResumeMillis())
            : stageStartMillis;
    return !backlog.isInOutage() && nowMillis - startMillis > QUEUE_TIMEOUT_MILLIS;
  }
}
