package org.zinnia.client.journal;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The final submissions within the retention: the newest in memory, the others in sorted tables on
 * disk. Any thread may add and find records. One thread flushes and closes.
 */
final class FinalIndex implements AutoCloseable {
  /** Bounds the heap that the retention takes. */
  private static final int MAXIMUM_BUFFERED_COUNT = 65_536;

  /** Bounds the time for which a merge delays the journal's writes. */
  private static final int MAXIMUM_TABLE_RECORD_COUNT = 1 << 20;

  /** A record has expired if it is below both limits. */
  record Expiry(long sequence, long finalMillis) {
    static final Expiry NONE = new Expiry(0, Long.MIN_VALUE);

    boolean coversRecord(long recordSequence, long recordFinalMillis) {
      return recordSequence < sequence && recordFinalMillis <= finalMillis;
    }
  }

  private final Path directory;
  private final NavigableMap<FinalRecord.Key, FinalRecord> buffered = new TreeMap<>();

  /** Oldest first. Of two records with one key, the newer one counts. */
  private final List<RecordTable> tables = new ArrayList<>();

  private long nextTableNumber;
  private boolean isClosed;
  private String closeCause = "the journal is closed";

  FinalIndex(Path directory) {
    this.directory = directory;
  }

  synchronized void openTables(List<RecordTable.Descriptor> descriptors) throws IOException {
    for (RecordTable.Descriptor descriptor : descriptors) {
      tables.add(new RecordTable(directory, descriptor));
      tables.getLast().verifyRecords();
      nextTableNumber = descriptor.number() + 1;
    }
  }

  synchronized List<RecordTable.Descriptor> listTables() {
    return tables.stream().map(RecordTable::getDescriptor).toList();
  }

  synchronized void addEntry(JournalEntry entry) {
    FinalRecord.createRecords(entry).forEach(this::addRecord);
  }

  synchronized void addRecord(FinalRecord record) {
    buffered.put(record.key(), record);
  }

  /** Passes the entry of each record to {@code visitor}, also of one that a newer one replaces. */
  synchronized void visitEntries(Consumer<JournalEntry> visitor) {
    for (RecordTable table : tables) {
      table.iterateRecords().forEachRemaining(record -> visitor.accept(record.entry()));
    }
    buffered.values().forEach(record -> visitor.accept(record.entry()));
  }

  /** Buffers a superseded copy of each record whose entry passes {@code filter}. */
  synchronized void supersedeEntries(Predicate<JournalEntry> filter) {
    Iterator<FinalRecord> records = listBufferedRecords().iterator();
    for (RecordTable table : tables.reversed()) {
      records = mergeRecords(records, table.iterateRecords());
    }
    while (records.hasNext()) {
      FinalRecord record = records.next();
      if (filter.test(record.entry())) {
        JournalEntry entry = record.entry().withFlag(JournalEntry.SUPERSEDED_FLAG);
        buffered.put(record.key(), new FinalRecord(record.key(), entry, record.isClaimed()));
        addEntry(entry);
      }
    }
  }

  /** Returns the records with the hash of {@code first}, by ascending sequence number. */
  List<FinalRecord> findRecords(FinalRecord.Key first) {
    return findRecords(first, first.withSequence(Long.MAX_VALUE));
  }

  /** Both bounds are inclusive. Throws after {@link #close}, when a key could only seem absent. */
  synchronized List<FinalRecord> findRecords(FinalRecord.Key first, FinalRecord.Key last) {
    if (isClosed) {
      throw new UncheckedIOException(new IOException(closeCause));
    }
    NavigableMap<FinalRecord.Key, FinalRecord> found = new TreeMap<>();
    for (RecordTable table : tables) {
      table.findRecords(first, last).forEach(record -> found.put(record.key(), record));
    }
    found.putAll(buffered.subMap(first, true, last, true));
    return List.copyOf(found.values());
  }

  /** Returns the count of the retained aborts, or more if one was added twice. */
  synchronized long countAborts() {
    return buffered.values().stream().filter(record -> record.countsAsAbort()).count()
        + tables.stream().mapToLong(RecordTable::getAbortCount).sum();
  }

  synchronized boolean isBufferFull() {
    return buffered.size() >= MAXIMUM_BUFFERED_COUNT;
  }

  /** Returns the buffered records, for {@link #flushRecords}. */
  synchronized List<FinalRecord> listBufferedRecords() {
    return List.copyOf(buffered.values());
  }

  /**
   * Moves {@code records} to a new table, which absorbs the newest tables of a similar size, and
   * drops what has expired. The replaced files stay until {@link #deleteUnusedFiles}.
   */
  void flushRecords(List<FinalRecord> records, Expiry expiry) throws IOException {
    List<RecordTable> replaced = new ArrayList<>();
    Iterator<FinalRecord> merged = records.iterator();
    long recordCount = records.size();
    for (RecordTable table : tables.reversed()) {
      int tableCount = table.getDescriptor().recordCount();
      if (tableCount > 2 * recordCount || recordCount + tableCount > MAXIMUM_TABLE_RECORD_COUNT) {
        break;
      }
      replaced.add(table);
      recordCount += tableCount;
      merged = mergeRecords(merged, table.iterateRecords());
    }
    Iterator<FinalRecord> retained =
        Iterators.filter(
            merged,
            record -> !expiry.coversRecord(record.key().sequence(), record.entry().finalMillis()));
    RecordTable created =
        retained.hasNext() ? RecordTable.writeTable(directory, nextTableNumber++, retained) : null;
    synchronized (this) {
      tables.stream()
          .filter(table -> !replaced.contains(table))
          .filter(
              table ->
                  expiry.coversRecord(
                      table.getDescriptor().highestSequence(),
                      table.getDescriptor().newestFinalMillis()))
          .toList()
          .forEach(replaced::add);
      tables.removeAll(replaced);
      replaced.forEach(RecordTable::close);
      if (created != null) {
        tables.add(created);
      }
      records.forEach(record -> buffered.remove(record.key(), record));
    }
  }

  /** Call it only when the journal's header lists the present tables. */
  void deleteUnusedFiles() throws IOException {
    List<String> usedNames =
        listTables().stream().map(RecordTable.Descriptor::getFileName).toList();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, RecordTable.FILE_PREFIX + "[0-9]*")) {
      for (Path file : files) {
        if (!usedNames.contains(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    tables.forEach(RecordTable::close);
    tables.clear();
  }

  /** Sets the message with which a lookup fails after {@link #close}. */
  synchronized void setCloseCause(String cause) {
    closeCause = cause;
  }

  private static Iterator<FinalRecord> mergeRecords(
      Iterator<FinalRecord> newerRecords, Iterator<FinalRecord> olderRecords) {
    PeekingIterator<FinalRecord> newer = Iterators.peekingIterator(newerRecords);
    PeekingIterator<FinalRecord> older = Iterators.peekingIterator(olderRecords);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return newer.hasNext() || older.hasNext();
      }

      @Override
      public FinalRecord next() {
        int order =
            !older.hasNext()
                ? -1
                : !newer.hasNext() ? 1 : newer.peek().key().compareTo(older.peek().key());
        if (order == 0) {
          older.next();
        }
        return order <= 0 ? newer.next() : older.next();
      }
    };
  }
}
