package org.zinnia.storage.index;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.storage.disk.FailureLatch;

/**
 * A log-structured merge tree. Each segment's index starts in memory and becomes an immutable table
 * once the segment is durable; four adjacent tables of equal span become one. One thread writes,
 * one saves, one merges, and any thread reads.
 */
public final class MergeTree implements Closeable {
  /** The sequence buckets of a table of this many segments move to {@link SequenceFiles}. */
  public static final int SPLIT_SEGMENT_COUNT = 64;

  private static final Logger LOGGER = LoggerFactory.getLogger(MergeTree.class);
  private static final int MERGE_INPUT_COUNT = 4;

  private record MemoryTable(
      int segment, SortedMap<byte[], byte[]> values, SequenceBuffer sequences) {
    MemoryTable(int segment) {
      this(segment, new ConcurrentSkipListMap<>(IndexKeys.ORDER), new SequenceBuffer());
    }
  }

  /** Both lists are oldest first. The last memory table belongs to the open segment. */
  private record Version(List<IndexTable> tables, List<MemoryTable> memoryTables) {}

  private record PageCandidate(IndexTable table, SequenceFiles.Pointer pointer) {}

  private final TableFiles files;
  private final SequenceFiles sequences;

  /** The leading tables that belong to another tree, and that this one only reads. */
  private final int borrowedTableCount;

  private final Runnable onCorruptTable;
  private final AtomicReference<Version> version;

  /** Readers of tables hold the read lock, so that a merge does not close a table in use. */
  private final ReadWriteLock tableLock = new ReentrantReadWriteLock();

  /** {@code onCorruptTable} runs on the thread of the read that first finds a table corrupt. */
  public MergeTree(
      TableFiles files, SequenceFiles sequences, List<IndexTable> tables, Runnable onCorruptTable) {
    this(files, sequences, tables, 0, onCorruptTable);
  }

  private MergeTree(
      TableFiles files,
      SequenceFiles sequences,
      List<IndexTable> tables,
      int borrowedTableCount,
      Runnable onCorruptTable) {
    this.files = files;
    this.sequences = sequences;
    this.borrowedTableCount = borrowedTableCount;
    this.onCorruptTable = onCorruptTable;
    MemoryTable memoryTable = new MemoryTable(TableFiles.countIndexedSegments(tables));
    version = new AtomicReference<>(new Version(List.copyOf(tables), List.of(memoryTable)));
  }

  public void putValue(byte[] key, byte[] value) {
    getVersion().memoryTables().getLast().values().put(key, value);
  }

  public SequenceBuffer getOpenSequences() {
    return getVersion().memoryTables().getLast().sequences();
  }

  /** Returns the newest value. Do not modify it. */
  public byte @Nullable [] findValue(byte[] key) {
    tableLock.readLock().lock();
    try {
      Version current = getVersion();
      for (MemoryTable memoryTable : current.memoryTables().reversed()) {
        byte[] value = memoryTable.values().get(key);
        if (value != null) {
          return value;
        }
      }
      for (IndexTable table : current.tables().reversed()) {
        byte[] value = readValue(table, key);
        if (value != null) {
          return value;
        }
      }
      return null;
    } finally {
      tableLock.readLock().unlock();
    }
  }

  long findEntryHeight(int gatewayId, long sequence, SequenceRun.CommitFilter filter) {
    List<PageCandidate> candidates = new ArrayList<>();
    long height = searchTables(gatewayId, sequence, filter, candidates);
    // Without the lock: a merge that waited for an archive would block every later reader.
    for (int index = 0; height < 0 && index < candidates.size(); index++) {
      height = searchPage(candidates.get(index), sequence, filter);
    }
    return height;
  }

  private long searchPage(PageCandidate candidate, long sequence, SequenceRun.CommitFilter filter) {
    try {
      return sequences.findHeight(candidate.pointer, sequence, filter);
    } catch (IOException exception) {
      if (exception instanceof IndexTable.CorruptTableException) {
        requestRebuild(candidate.table);
      }
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  /** Adds to {@code candidates} the pages that it has passed and that may have the number. */
  private long searchTables(
      int gatewayId,
      long sequence,
      SequenceRun.CommitFilter filter,
      List<PageCandidate> candidates) {
    byte[] key = IndexKeys.createSequenceKey(gatewayId, SequenceRun.getBucket(sequence));
    byte[] pointerKey = IndexKeys.createPointerKey(gatewayId, sequence);
    tableLock.readLock().lock();
    try {
      Version current = getVersion();
      for (MemoryTable memoryTable : current.memoryTables().reversed()) {
        long height = memoryTable.sequences().findHeight(gatewayId, sequence, filter);
        if (height >= 0) {
          return height;
        }
      }
      for (IndexTable table : current.tables().reversed()) {
        byte[] value = readValue(table, key);
        long height = value == null ? -1 : SequenceRun.findHeight(value, sequence, filter);
        if (height >= 0) {
          return height;
        }
        byte[] pointers = readValue(table, pointerKey);
        if (pointers != null) {
          SequenceFiles.Pointer.decodeAll(pointers).reversed().stream()
              .filter(pointer -> pointer.mayContain(sequence))
              .forEach(pointer -> candidates.add(new PageCandidate(table, pointer)));
        }
      }
      return -1;
    } finally {
      tableLock.readLock().unlock();
    }
  }

  void startNextSegment() {
    MemoryTable next = new MemoryTable(getVersion().memoryTables().getLast().segment() + 1);
    version.updateAndGet(
        current -> new Version(current.tables(), appendElement(current.memoryTables(), next)));
  }

  /** Saves the oldest memory table. Its segment must be sealed and durable. */
  public void saveOldestSegment() throws IOException {
    MemoryTable oldest = getVersion().memoryTables().getFirst();
    SortedMap<byte[], byte[]> values = new TreeMap<>(oldest.values());
    oldest.sequences().encodeBuckets(values);
    IndexTable table =
        files.writeTable(new IndexTable.SegmentRange(oldest.segment(), oldest.segment()), values);
    version.updateAndGet(
        current ->
            new Version(
                appendElement(current.tables(), table),
                current.memoryTables().stream().skip(1).toList()));
  }

  /**
   * Does every merge that is due. A merge only speeds up reads, so one that fails, or that would
   * take more than half of the free space, waits for the next call.
   */
  public void mergeTables() throws IOException {
    int spanLimit = Integer.MAX_VALUE;
    for (List<IndexTable> inputs = findMergeInputs(spanLimit);
        !inputs.isEmpty();
        inputs = findMergeInputs(spanLimit)) {
      List<IndexTable> tables = inputs;
      if (!tryRewrite(tables, () -> replaceTables(tables, files.mergeTables(tables)))) {
        spanLimit = tables.getFirst().getSegmentRange().countSegments();
      }
    }
  }

  /** Splits every table that is due. Like a merge, a split that fails waits for the next call. */
  public void splitTables() throws IOException {
    for (IndexTable table : listOwnTables()) {
      if (table.getSegmentRange().countSegments() >= SPLIT_SEGMENT_COUNT
          && table.hasSequenceBuckets()) {
        tryRewrite(
            List.of(table), () -> swapTables(List.of(table), files.splitTable(table, sequences)));
      }
    }
  }

  /** Returns the oldest table in which corruption was detected, or null. */
  public @Nullable IndexTable findCorruptTable() {
    return getVersion().tables().stream().filter(IndexTable::isCorrupt).findFirst().orElse(null);
  }

  /**
   * Returns the tree as it was before the segments of {@code table}, with {@code scratchFiles} for
   * its own tables. Only the merging thread may use it.
   */
  public MergeTree createTreeBefore(IndexTable table, TableFiles scratchFiles) {
    List<IndexTable> tables = getVersion().tables();
    int index = tables.indexOf(table);
    return new MergeTree(scratchFiles, sequences, tables.subList(0, index), index, () -> {});
  }

  /**
   * Replaces {@code table} by the own tables of {@code scratchTree}, which cover the same segments.
   */
  public void replaceTable(IndexTable table, MergeTree scratchTree) throws IOException {
    IndexTable rebuilt = files.mergeTables(scratchTree.listOwnTables());
    swapTables(List.of(table), rebuilt);
    sequences.deleteFiles(table.getSegmentRange().first(), table.getSegmentRange().last());
  }

  /** Returns this tree with {@code summary} after its tables, and {@code scratchFiles} for more. */
  MergeTree createTreeWith(IndexTable summary, TableFiles scratchFiles) {
    List<IndexTable> tables = appendElement(listTables(), summary);
    return new MergeTree(scratchFiles, sequences, tables, tables.size(), () -> {});
  }

  /**
   * Appends one table with the content of {@code summary} and the own tables of {@code
   * scratchTree}. This tree must have nothing in memory.
   */
  void appendTable(IndexTable summary, MergeTree scratchTree) throws IOException {
    IndexTable.SegmentRange range = summary.getSegmentRange();
    IndexTable table =
        files.mergeTables(
            Stream.concat(Stream.of(summary), scratchTree.listOwnTables().stream()).toList(),
            range);
    version.set(
        new Version(
            appendElement(listTables(), table), List.of(new MemoryTable(range.last() + 1))));
  }

  /** Returns the tables, oldest first. A merge can close each at any time. */
  public List<IndexTable> listTables() {
    return getVersion().tables();
  }

  public void requestRebuild(IndexTable table) {
    if (!table.isCorrupt()) {
      table.markCorrupt();
      reportCorruptTable();
    }
  }

  /**
   * Requests one attempt to rebuild an intact table whose sequence file the object store has lost.
   * The table stays if the attempt fails or the tree closes, so a start does not need that store.
   */
  public void requestOptionalRebuild(IndexTable table) {
    if (!table.setOptionalRebuildRequested(true)) {
      reportCorruptTable();
    }
  }

  /** Deletes the tables in which corruption was detected, so that the next open rebuilds them. */
  public void deleteCorruptTables() throws IOException {
    for (IndexTable table : getVersion().tables()) {
      if (table.isCorrupt()) {
        Files.deleteIfExists(table.getPath());
      }
    }
  }

  @Override
  public void close() throws IOException {
    TableFiles.closeTables(listOwnTables());
  }

  private boolean tryRewrite(List<IndexTable> inputs, FailureLatch.FileTask rewrite)
      throws IOException {
    try {
      files.requireMergeSpace(inputs);
      rewrite.run();
      return true;
    } catch (IndexTable.CorruptTableException exception) {
      files.disk().getMetrics().corruptionCount.increment();
      throw exception;
    } catch (IOException exception) {
      files.disk().getMetrics().postponedMergeCount.increment();
      LOGGER.warn(
          "postponing the merge of the index tables from {}: {}",
          inputs.getFirst().getPath(),
          exception.getMessage());
      return false;
    }
  }

  private void reportCorruptTable() {
    files.disk().getMetrics().corruptionCount.increment();
    onCorruptTable.run();
  }

  private Version getVersion() {
    return Objects.requireNonNull(version.get());
  }

  private List<IndexTable> listOwnTables() {
    List<IndexTable> tables = getVersion().tables();
    return tables.subList(borrowedTableCount, tables.size());
  }

  private byte @Nullable [] readValue(IndexTable table, byte[] key) {
    boolean wasCorrupt = table.isCorrupt();
    try {
      return table.findValue(key);
    } catch (IOException exception) {
      if (table.isCorrupt() && !wasCorrupt) {
        reportCorruptTable();
      }
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  /**
   * Returns adjacent tables that each cover the same number of segments, below {@code spanLimit}.
   */
  private List<IndexTable> findMergeInputs(int spanLimit) {
    List<IndexTable> tables = listOwnTables();
    for (int start = 0; start + MERGE_INPUT_COUNT <= tables.size(); start++) {
      List<IndexTable> inputs = tables.subList(start, start + MERGE_INPUT_COUNT);
      int span = inputs.getFirst().getSegmentRange().countSegments();
      if (span < spanLimit
          && inputs.stream().allMatch(table -> table.getSegmentRange().countSegments() == span)) {
        return inputs;
      }
    }
    return List.of();
  }

  private void replaceTables(List<IndexTable> inputs, IndexTable merged) throws IOException {
    swapTables(inputs, merged);
    for (IndexTable input : inputs) {
      Files.deleteIfExists(input.getPath());
    }
  }

  private void swapTables(List<IndexTable> inputs, IndexTable merged) throws IOException {
    tableLock.writeLock().lock();
    try {
      version.updateAndGet(
          current -> {
            List<IndexTable> tables = new ArrayList<>(current.tables());
            tables.set(tables.indexOf(inputs.getFirst()), merged);
            tables.removeAll(inputs);
            return new Version(tables, current.memoryTables());
          });
    } finally {
      tableLock.writeLock().unlock();
    }
    TableFiles.closeTables(inputs);
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
