package org.zinnia.client.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * The durable state of one gateway's submissions. A task on the writer writes whatever has
 * accumulated and syncs it once. Thread-safe.
 */
public final class ClientJournal implements AutoCloseable {
  private static final long COMPACTION_SLACK_BYTES = 16 << 20;

  /**
   * The settings of a journal.
   *
   * @param writer runs the journal's blocking writes, one task at a time
   * @param clock the wall clock, for the retention
   */
  public record Options(Retention retention, Executor writer, InstantSource clock) {}

  /** An entry that was read from the log, and whether an idempotency key is bound to it. */
  public record ImportedEntry(JournalEntry entry, boolean isClaimed) {}

  private record Write(JournalEntry entry, long knownSequence, Runnable onDurable) {}

  private final NavigableMap<Long, JournalEntry> openEntries = new TreeMap<>();
  private final Queue<Write> writes = new ArrayDeque<>();
  private final CompletableFuture<Exception> failure = new CompletableFuture<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final Options options;
  private final long slackBytes;
  private final FinalIndex finalEntries;
  private final JournalFile file;
  private long nextSequence;
  private long knownSequence;
  private boolean isWriteScheduled;
  private boolean isClosed;

  ClientJournal(Path directory, Digest chainId, int gatewayId, Options options, long slackBytes)
      throws IOException {
    this.options = options;
    this.slackBytes = slackBytes;
    file = JournalFile.lock(directory, chainId, gatewayId);
    finalEntries = new FinalIndex(directory);
    try {
      if (!file.loadEntries(new Loader())) {
        compactFile();
      }
    } catch (IOException | RuntimeException exception) {
      closeFiles();
      throw exception;
    }
  }

  /** Opens a journal that writes on the calling thread. */
  public static ClientJournal open(
      Path directory, Digest chainId, int gatewayId, Retention retention) {
    return open(
        directory,
        chainId,
        gatewayId,
        new Options(retention, Runnable::run, InstantSource.system()));
  }

  /**
   * Throws {@link UncheckedIOException} if the journal is locked or unreadable, and {@link
   * InvalidDataException} if it is corrupt or belongs to another gateway or chain.
   */
  public static ClientJournal open(Path directory, Digest chainId, int gatewayId, Options options) {
    try {
      return new ClientJournal(directory, chainId, gatewayId, options, COMPACTION_SLACK_BYTES);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot open the journal in " + directory + ": " + exception.getMessage(), exception);
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(
          "cannot use the journal in " + directory + ": " + exception.getMessage());
    }
  }

  /** Returns the lowest sequence number above all that this journal has stored. */
  public synchronized long getNextSequence() {
    return nextSequence;
  }

  /** Returns the lowest sequence number that this journal has neither stored nor skipped. */
  public synchronized long getKnownSequence() {
    return knownSequence;
  }

  /** Counts the numbers below {@code sequence} as known. The next entry makes that durable. */
  public synchronized void skipSequences(long sequence) {
    knownSequence = Math.max(knownSequence, sequence);
    while (openEntries.containsKey(knownSequence)) {
      knownSequence++;
    }
    nextSequence = Math.max(nextSequence, knownSequence);
  }

  /** Completes if a write fails. No later entry becomes durable. */
  public CompletableFuture<Exception> getFailure() {
    return failure;
  }

  /** Searches the open entries one by one, and then the final ones. */
  public @Nullable JournalEntry findEntry(String idempotencyKey) {
    return listOpenEntries().stream()
        .filter(entry -> idempotencyKey.equals(entry.idempotencyKey()))
        .findFirst()
        .orElseGet(() -> findFinalEntry(idempotencyKey));
  }

  /** Throws {@link UncheckedIOException} if damage could hide the entry. */
  public @Nullable JournalEntry findFinalEntry(String idempotencyKey) {
    List<FinalRecord> records =
        finalEntries.findRecords(FinalRecord.Key.forIdempotencyKey(idempotencyKey, 0));
    return records.isEmpty() ? null : records.getLast().entry().withIdempotencyKey(idempotencyKey);
  }

  /**
   * Returns the imported entries with {@code operation}, or with its reference if it is a transfer,
   * by ascending sequence number.
   */
  public List<ImportedEntry> findImportedEntries(Operation operation) {
    return finalEntries.findRecords(FinalRecord.Key.forOperation(operation, 0)).stream()
        .map(record -> new ImportedEntry(record.entry(), record.isClaimed()))
        .toList();
  }

  /**
   * Returns the newest final transfer with {@code reference}, without its idempotency key. It is a
   * superseded one only if there is no other.
   */
  public @Nullable JournalEntry findFinalEntry(UUID reference) {
    return finalEntries.findRecords(FinalRecord.Key.forReference(reference, 0)).stream()
        .map(FinalRecord::entry)
        .max(
            Comparator.comparing((JournalEntry entry) -> !entry.isSuperseded())
                .thenComparingLong(entry -> entry.content().sequence()))
        .orElse(null);
  }

  /** Returns whether a {@link JournalEntry#isSuperseded superseded} entry had {@code sequence}. */
  public boolean isSuperseded(long sequence) {
    return !finalEntries.findRecords(FinalRecord.Key.forSupersededSequence(sequence)).isEmpty();
  }

  public synchronized List<JournalEntry> listOpenEntries() {
    return List.copyOf(openEntries.values());
  }

  /** Runs {@code onDurable} on the writer after the sync, or never after a failure or close. */
  public void appendEntry(JournalEntry entry, Runnable onDurable) {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      indexEntry(entry);
      writes.add(new Write(entry, knownSequence, onDurable));
    }
    scheduleWrites();
  }

  /** Waits for the earlier entries to be written, and releases the lock. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    scheduleWrites();
    termination.join();
  }

  private synchronized void indexEntry(JournalEntry entry) {
    long sequence = entry.content().sequence();
    if (!entry.isFinal()) {
      openEntries.put(sequence, entry);
    } else {
      finalEntries.addEntry(entry);
      // An imported entry can have taken the number of a submission that is still open.
      if (entry.importedOutcome() == null) {
        openEntries.remove(sequence);
      }
    }
    nextSequence = Math.max(nextSequence, sequence + 1);
    skipSequences(sequence == knownSequence ? sequence + 1 : 0);
  }

  private void scheduleWrites() {
    synchronized (this) {
      if (isWriteScheduled) {
        return;
      }
      isWriteScheduled = true;
    }
    options.writer.execute(this::runWrites);
  }

  private void runWrites() {
    try {
      for (List<Write> group = takeWrites(); group != null; group = takeWrites()) {
        if (group.isEmpty()) {
          return;
        }
        file.appendAndSync(
            group.stream().map(Write::entry).toList(), group.getLast().knownSequence);
        group.forEach(write -> write.onDurable.run());
        if (file.needsCompaction(slackBytes) || finalEntries.isBufferFull()) {
          compactFile();
        }
      }
    } catch (IOException | RuntimeException exception) {
      synchronized (this) {
        isClosed = true;
      }
      failure.complete(exception);
    }
    closeFiles();
  }

  /** Returns null once the journal is closed and has written everything. */
  private synchronized @Nullable List<Write> takeWrites() {
    if (writes.isEmpty() && isClosed) {
      return null;
    }
    List<Write> group = new ArrayList<>();
    while (!writes.isEmpty() && group.size() < JournalFile.MAXIMUM_FRAME_ENTRY_COUNT) {
      group.add(writes.remove());
    }
    isWriteScheduled = !group.isEmpty();
    return group;
  }

  /** The new file covers the queued writes too, so these only have to be acknowledged. */
  private void compactFile() throws IOException {
    List<JournalEntry> entries;
    List<FinalRecord> records;
    List<Write> covered;
    long next;
    long known;
    synchronized (this) {
      entries = listOpenEntries();
      records = finalEntries.listBufferedRecords();
      covered = List.copyOf(writes);
      writes.clear();
      next = nextSequence;
      known = knownSequence;
    }
    Retention retention = options.retention;
    finalEntries.flushRecords(
        records,
        new FinalIndex.Expiry(
            next - retention.entryCount(),
            options.clock.millis() - retention.duration().toMillis()));
    file.replaceEntries(new JournalFile.Header(next, known, finalEntries.listTables()), entries);
    finalEntries.deleteUnusedFiles();
    covered.forEach(write -> write.onDurable.run());
  }

  private void closeFiles() {
    finalEntries.close();
    try {
      file.close();
    } catch (IOException exception) {
      failure.complete(exception);
    }
    termination.complete(true);
  }

  private final class Loader implements JournalFile.Visitor {
    @Override
    public void visitHeader(JournalFile.Header header) throws IOException {
      finalEntries.openTables(header.tables());
      nextSequence = header.nextSequence();
      knownSequence = header.knownSequence();
    }

    @Override
    public void visitFrame(List<JournalEntry> entries, long frameKnownSequence) throws IOException {
      entries.forEach(ClientJournal.this::indexEntry);
      skipSequences(frameKnownSequence);
      if (finalEntries.isBufferFull()) {
        finalEntries.flushRecords(finalEntries.listBufferedRecords(), FinalIndex.Expiry.NONE);
      }
    }
  }
}
