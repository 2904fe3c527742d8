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

/**
 * A log-structured merge tree. Each segment's index starts in memory and becomes an immutable table
 * once the segment is durable; four adjacent tables of equal span become one. One thread writes,
 * one saves, one merges, and any thread reads.
 */
public final class MergeTree implements Closeable {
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

  private final TableFiles files;

  /** The leading tables that belong to another tree, and that this one only reads. */
  private final int borrowedTableCount;

  private final Runnable onCorruptTable;
  private final AtomicReference<Version> version;

  /** Readers of tables hold the read lock, so that a merge does not close a table in use. */
  private final ReadWriteLock tableLock = new ReentrantReadWriteLock();

  /** {@code onCorruptTable} runs on the thread of the read that first finds a table corrupt. */
  public MergeTree(TableFiles files, List<IndexTable> tables, Runnable onCorruptTable) {
    this(files, tables, 0, onCorruptTable);
  }

  private MergeTree(
      TableFiles files, List<IndexTable> tables, int borrowedTableCount, Runnable onCorruptTable) {
    this.files = files;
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
    byte[] key = IndexKeys.createSequenceKey(gatewayId, SequenceRun.getBucket(sequence));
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
    IndexTable table = files.writeTable(oldest.segment(), values);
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
      try {
        files.requireMergeSpace(inputs);
        replaceTables(inputs, files.mergeTables(inputs));
      } catch (IndexTable.CorruptTableException exception) {
        files.disk().getMetrics().corruptionCount.increment();
        throw exception;
      } catch (IOException exception) {
        spanLimit = inputs.getFirst().getSegmentRange().countSegments();
        files.disk().getMetrics().postponedMergeCount.increment();
        LOGGER.warn(
            "postponing the merge of the index tables from {}: {}",
            inputs.getFirst().getPath(),
            exception.getMessage());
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
    return new MergeTree(scratchFiles, tables.subList(0, index), index, () -> {});
  }

  /**
   * Replaces {@code table} by the own tables of {@code scratchTree}, which cover the same segments.
   */
  public void replaceTable(IndexTable table, MergeTree scratchTree) throws IOException {
    IndexTable rebuilt = files.mergeTables(scratchTree.listOwnTables());
    swapTables(List.of(table), rebuilt);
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
        files.disk().getMetrics().corruptionCount.increment();
        onCorruptTable.run();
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
