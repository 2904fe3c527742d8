package org.zinnia.client.journal;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/**
 * The sequence numbers that a journal skipped while they were unused, and has no entry for. Each
 * range is stored as a released claim, from its sequence number to its exclusive {@code
 * firstSequence}. Not thread-safe.
 */
final class SequenceGaps {
  private static final int GAP_FLAGS = JournalEntry.CLAIM_FLAG | JournalEntry.RELEASED_FLAG;

  private final RangeSet<Long> sequences = TreeRangeSet.create();
  private final int gatewayId;
  private boolean hasUnwrittenRange;

  SequenceGaps(int gatewayId) {
    this.gatewayId = gatewayId;
  }

  ImmutableRangeSet<Long> getSequences() {
    return ImmutableRangeSet.copyOf(sequences);
  }

  /** Each range of {@code unused} is closed below and open above. */
  void addSequences(RangeSet<Long> unused) {
    sequences.addAll(unused);
    hasUnwrittenRange |= !unused.isEmpty();
  }

  void removeSequence(long sequence) {
    if (!sequences.isEmpty()) {
      sequences.remove(Range.closedOpen(sequence, sequence + 1));
    }
  }

  /** Adds the range that {@code entry} stores. Returns false if it stores none. */
  boolean loadEntry(JournalEntry entry) {
    if (entry.flags() == GAP_FLAGS
        && entry.content().operation() instanceof Operation.Claim claim) {
      sequences.add(Range.closedOpen(entry.content().sequence(), claim.firstSequence()));
      return true;
    }
    return false;
  }

  /** Returns {@link #createEntries} if a range was added since the last call. */
  List<JournalEntry> takeUnwrittenEntries() {
    List<JournalEntry> entries = hasUnwrittenRange ? createEntries() : List.of();
    hasUnwrittenRange = false;
    return entries;
  }

  List<JournalEntry> createEntries() {
    return sequences.asRanges().stream().map(this::createEntry).toList();
  }

  private JournalEntry createEntry(Range<Long> range) {
    Operation claim = new Operation.Claim(Claims.NO_TOKEN, Claims.NO_TOKEN, range.upperEndpoint());
    EntryContent content = new EntryContent(gatewayId, range.lowerEndpoint(), claim);
    return new JournalEntry(
        JournalEntry.NO_ID,
        null,
        content,
        GAP_FLAGS,
        null,
        null,
        null,
        JournalEntry.NOT_FINAL,
        null);
  }
}
