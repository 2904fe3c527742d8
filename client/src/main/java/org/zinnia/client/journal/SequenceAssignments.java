package org.zinnia.client.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * The orders to which a journal has assigned one sequence number. Reading them neither locks nor
 * modifies the journal, so a client may have it open.
 */
public final class SequenceAssignments {
  private static final int MAXIMUM_ATTEMPT_COUNT = 3;

  private SequenceAssignments() {}

  /**
   * Returns an order that got the sequence number of the log's entry {@code executed} and does not
   * have that entry's outcome, or null. A finished order can lack its idempotency key.
   *
   * @throws IOException if the journal is missing, unreadable, corrupt, or of another gateway or
   *     chain
   */
  public static @Nullable JournalEntry findConflictingOrder(
      Path directory, Digest chainId, EntryContent executed) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        EntryCollector collector = new EntryCollector(directory, executed.sequence());
        JournalFile.readEntries(directory, chainId, executed.gatewayId(), collector);
        return Stream.concat(
                collector.openEntriesById.values().stream(), collector.finalEntries.stream())
            .filter(entry -> isOwnOrder(entry) && hasOtherOutcome(entry, executed.operation()))
            .findFirst()
            .orElse(null);
      } catch (InvalidDataException | IOException | UncheckedIOException | InternalError failure) {
        // A concurrent compaction deletes tables. A concurrent open truncates a torn tail, and the
        // JVM reports an access to that part of the mapping as an InternalError.
        if (attemptCount == MAXIMUM_ATTEMPT_COUNT) {
          throw new IOException(
              "cannot read the journal in "
                  + directory
                  + ": "
                  + (failure instanceof InvalidDataException ? failure.getMessage() : failure),
              failure);
        }
      }
    }
  }

  private static boolean isOwnOrder(JournalEntry entry) {
    Operation operation = entry.content().operation();
    return entry.importedOutcome() == null
        && !entry.hasFlag(JournalEntry.CLAIM_FLAG)
        && !(operation instanceof Operation.Cancel)
        && !FinalRecord.isAuxiliary(operation);
  }

  private static boolean hasOtherOutcome(JournalEntry order, Operation executed) {
    if (order.isSuperseded()) {
      return true;
    }
    // An abort ties the failure to the order's key, also if that attempt had other values.
    if (order.hasFlag(JournalEntry.ABORTED_FLAG)) {
      return false;
    }
    return executed instanceof Operation.Cancel cancel
        ? cancel.keyHash() != null
            && !cancel.equals(ClientJournal.createCancel(order.idempotencyKey()))
        : JournalEntry.isConflicting(order.content().operation(), executed);
  }

  /** Collects the entries with {@link #sequence}. The tables index only superseded ones by it. */
  private static final class EntryCollector implements JournalFile.Visitor {
    private final Map<Long, JournalEntry> openEntriesById = new HashMap<>();
    private final List<JournalEntry> finalEntries = new ArrayList<>();
    private final Path directory;
    private final long sequence;

    EntryCollector(Path directory, long sequence) {
      this.directory = directory;
      this.sequence = sequence;
    }

    @Override
    public void visitHeader(JournalFile.Header header) throws IOException {
      FinalRecord.Key key = FinalRecord.Key.forSupersededSequence(sequence);
      for (RecordTable.Descriptor descriptor : header.tables()) {
        try (RecordTable table = new RecordTable(directory, descriptor)) {
          table.findRecords(key, key).forEach(record -> finalEntries.add(record.entry()));
        }
      }
    }

    @Override
    public void visitFrame(List<JournalEntry> entries, long knownSequence) {
      for (JournalEntry entry : entries) {
        openEntriesById.remove(entry.id());
        if (entry.content().sequence() != sequence) {
          continue;
        }
        if (entry.isFinal()) {
          finalEntries.add(entry);
        } else {
          openEntriesById.put(entry.id(), entry);
        }
      }
    }
  }
}
