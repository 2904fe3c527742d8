package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.SequenceFiles;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;

/** Selects the files of a data directory that may move to its archive. */
record Archiver(DataDirectory directory, SegmentFiles segments, SequenceFiles sequences) {
  /** Returns the next file to move, or null. */
  @Nullable Path findNextFile(int retainedSegmentCount, int segmentBytes) throws IOException {
    if (segments.archive().getLocation() == null || retainedSegmentCount < 1) {
      throw new IllegalArgumentException(
          "archiving needs an archive and retainedSegmentCount >= 1; they are "
              + segments.archive().getLocation()
              + " and "
              + retainedSegmentCount);
    }
    // Mounting the volume again would hide a file that was moved into its mount point.
    if (segments.isArchiveMissing()) {
      throw new IOException(
          "archiveDirectory="
              + segments.archive().getDirectory()
              + " lacks the segments that were moved there; mount its volume");
    }
    NavigableSet<Integer> local = segments.listLocalSegments();
    if (local.isEmpty()) {
      return null;
    }
    int oldest = local.first();
    if (local.size() > retainedSegmentCount
        && oldest < findFirstRequiredSegment(directory, segments.archive())) {
      segments.deleteDiscardedCopy(oldest);
      return segments.getLocalPath(oldest);
    }
    List<Path> paths =
        sequences.selectFilesToArchive(oldest, (long) retainedSegmentCount * segmentBytes);
    return paths.isEmpty() ? null : paths.getFirst();
  }

  /**
   * Throws if the object store supplies neither the oldest nor the newest segment that has moved.
   * After a change of its address, further moves would split the log between two stores.
   */
  void requireArchivedSegments() throws IOException {
    if (segments.isInObjectStore(0)) {
      try {
        readFirstByte(0);
      } catch (ArchiveUnavailableException _) {
        try {
          readFirstByte(segments.listLocalSegments().first() - 1);
        } catch (ArchiveUnavailableException exception) {
          throw new IOException(
              "archive_url does not supply the segments that were moved: " + exception.getMessage(),
              exception);
        }
      }
    }
  }

  private void readFirstByte(int segment) throws IOException {
    segments.archive().tryReadRange(segments.getLocalPath(segment), 0, new byte[1], 1);
  }

  /**
   * A start and a recovery must not depend on an object store. They read the segments without a
   * table, and the blocks above the snapshot, which begin shortly before its position.
   */
  static int findFirstRequiredSegment(DataDirectory directory, Archive archive) throws IOException {
    if (!archive.isObjectStore()) {
      return Integer.MAX_VALUE;
    }
    List<Path> tables = TableFiles.listTables(directory.getIndexDirectory());
    List<Path> snapshots = SnapshotFiles.listSnapshots(directory.getSnapshotDirectory());
    return tables.isEmpty() || snapshots.isEmpty()
        ? 0
        : Math.min(
            IndexTable.SegmentRange.parseName(tables.getLast()).last() + 1,
            LogRecord.getSegment(SnapshotFiles.parsePosition(snapshots.getFirst())) - 1);
  }
}
