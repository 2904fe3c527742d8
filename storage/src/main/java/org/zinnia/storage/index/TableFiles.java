package org.zinnia.storage.index;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.log.SegmentFiles;

/** Selects, creates and merges the files of the index directory. */
public record TableFiles(Path directory, Disk disk) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableFiles.class);
  private static final int MAXIMUM_ATTEMPT_COUNT = 10;

  /**
   * Opens the fewest tables that cover consecutive sealed segments from 0, oldest first. Needs no
   * lock: it starts again if the running replica deletes a listed table.
   */
  public List<IndexTable> openTables(SegmentFiles segmentFiles) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      List<IndexTable> tables = new ArrayList<>();
      try {
        addTables(segmentFiles, tables);
        return tables;
      } catch (IOException exception) {
        closeTables(tables);
        if (!(exception instanceof FileNotFoundException)
            || attemptCount == MAXIMUM_ATTEMPT_COUNT) {
          throw exception;
        }
      }
    }
  }

  public static int countIndexedSegments(List<IndexTable> tables) {
    return tables.isEmpty() ? 0 : tables.getLast().getSegmentRange().last() + 1;
  }

  public static void closeTables(List<IndexTable> tables) throws IOException {
    for (IndexTable table : tables) {
      table.close();
    }
  }

  public static List<Path> listTables(Path directory) throws IOException {
    return Disk.listFiles(directory, IndexTable.SegmentRange.NAME_PATTERN);
  }

  public void deleteOtherTables(List<IndexTable> retainedTables) throws IOException {
    // The rename of a merged table must be durable before its inputs are deleted.
    disk.syncPath(directory);
    for (Path path : listTables(directory)) {
      if (retainedTables.stream().noneMatch(table -> table.getPath().equals(path))) {
        Files.delete(path);
      }
    }
    disk.syncPath(directory);
  }

  public IndexTable writeTable(IndexTable.SegmentRange range, SortedMap<byte[], byte[]> values)
      throws IOException {
    Path path = directory.resolve(range.createName());
    disk.replaceFile(
        path,
        output -> {
          TableWriter writer = new TableWriter(output);
          for (Map.Entry<byte[], byte[]> entry : values.entrySet()) {
            writer.addEntry(entry.getKey(), entry.getValue());
          }
          writer.finishTable();
        });
    return new IndexTable(disk, path);
  }

  /** Replaces the file of {@code table} by one with pointers instead of its sequence buckets. */
  IndexTable splitTable(IndexTable table, SequenceFiles sequences) throws IOException {
    NavigableMap<byte[], byte[]> pointers = sequences.writeFiles(table);
    IndexTable.Cursor cursor = table.new Cursor();
    disk.replaceFile(
        table.getPath(),
        output -> {
          TableWriter writer = new TableWriter(output);
          for (byte[] key = cursor.getKey(); key != null; key = cursor.getKey()) {
            byte[] value = cursor.removeValue();
            if (IndexKeys.isPointerKey(key)) {
              pointers.put(
                  key, IndexKeys.mergeValues(key, value, pointers.getOrDefault(key, new byte[0])));
            } else if (!IndexKeys.isSequenceKey(key)) {
              writer.addEntry(key, value);
            }
          }
          for (Map.Entry<byte[], byte[]> entry : pointers.entrySet()) {
            writer.addEntry(entry.getKey(), entry.getValue());
          }
          writer.finishTable();
        });
    return new IndexTable(disk, table.getPath());
  }

  /** A merge that filled the disk would make the log's writes fail. */
  void requireMergeSpace(List<IndexTable> tables) throws IOException {
    long inputBytes = 0;
    for (IndexTable table : tables) {
      inputBytes += Files.size(table.getPath());
    }
    long freeBytes = disk.getFreeBytes(directory);
    if (inputBytes > freeBytes / 2) {
      throw new IOException("it needs " + inputBytes + " bytes, and " + freeBytes + " are free");
    }
  }

  /** Merges adjacent tables, oldest first, into a new one and keeps the inputs. */
  IndexTable mergeTables(List<IndexTable> tables) throws IOException {
    return mergeTables(
        tables,
        new IndexTable.SegmentRange(
            tables.getFirst().getSegmentRange().first(),
            tables.getLast().getSegmentRange().last()));
  }

  IndexTable mergeTables(List<IndexTable> tables, IndexTable.SegmentRange range)
      throws IOException {
    List<IndexTable.Cursor> cursors = new ArrayList<>();
    for (IndexTable table : tables) {
      cursors.add(table.new Cursor());
    }
    Path path = directory.resolve(range.createName());
    disk.replaceFile(
        path,
        output -> {
          TableWriter writer = new TableWriter(output);
          for (byte[] key = findSmallestKey(cursors); key != null; key = findSmallestKey(cursors)) {
            byte[] value = new byte[0];
            for (IndexTable.Cursor cursor : cursors) {
              if (Arrays.equals(cursor.getKey(), key)) {
                value = IndexKeys.mergeValues(key, value, cursor.removeValue());
              }
            }
            writer.addEntry(key, value);
          }
          writer.finishTable();
        });
    return new IndexTable(disk, path);
  }

  private void addTables(SegmentFiles segmentFiles, List<IndexTable> tables) throws IOException {
    List<Path> paths = listTables(directory);
    NavigableSet<Integer> segments = segmentFiles.listSegments();
    Comparator<IndexTable.SegmentRange> longestFirst =
        Comparator.comparingInt(IndexTable.SegmentRange::first)
            .thenComparingInt(range -> -range.last());
    for (IndexTable.SegmentRange range :
        paths.stream().map(IndexTable.SegmentRange::parseName).sorted(longestFirst).toList()) {
      if (range.first() == countIndexedSegments(tables) && segments.higher(range.last()) != null) {
        try {
          tables.add(new IndexTable(disk, directory.resolve(range.createName())));
        } catch (IndexTable.CorruptTableException exception) {
          disk.getMetrics().corruptionCount.increment();
          LOGGER.warn("{}; its segments are indexed again", exception.getMessage());
        }
      }
    }
  }

  private static byte @Nullable [] findSmallestKey(List<IndexTable.Cursor> cursors) {
    byte[] smallestKey = null;
    for (IndexTable.Cursor cursor : cursors) {
      byte[] key = cursor.getKey();
      if (key != null && (smallestKey == null || Arrays.compareUnsigned(key, smallestKey) < 0)) {
        smallestKey = key;
      }
    }
    return smallestKey;
  }
}
