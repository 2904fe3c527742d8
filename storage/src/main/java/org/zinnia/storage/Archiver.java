package org.zinnia.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.PrimitiveIterator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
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
  /** Names the archive directory that has been given a marker file. */
  private static final String ARCHIVE_PATH_FILE_NAME = "ARCHIVE";

  /** Names the object store that has last passed {@link #requireArchivedSegments}. */
  static final String BUCKET_FILE_NAME = "BUCKET";

  private static final String RESERVE_FILE_NAME = "reference-reserve";
  private static final int RESERVE_BYTES = 256 << 10;

  @FunctionalInterface
  interface RepairCheck {
    /** Returns whether a scrub has replaced what the log needs of the segment's lost chunks. */
    boolean isSegmentRepaired(int segment) throws IOException;
  }

  private record ProbeFailure(int segment, IOException exception) {}

  /** Reserves space for one object reference, which is written before its segment is deleted. */
  void prepareReferenceReserve() throws IOException {
    Path path = directory.root().resolve(RESERVE_FILE_NAME);
    if (!Files.exists(path)
        && segments.disk().getFreeBytes(directory.root()) / 2 >= RESERVE_BYTES) {
      byte[] incompressible = new byte[RESERVE_BYTES];
      ThreadLocalRandom.current().nextBytes(incompressible);
      segments.disk().replaceFile(path, output -> output.write(incompressible));
    }
  }

  void releaseReferenceReserve() throws IOException {
    Files.deleteIfExists(directory.root().resolve(RESERVE_FILE_NAME));
  }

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
    requireMarker();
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
    return paths.isEmpty()
        ? new BalanceFiles(directory.getBalanceDirectory(), segments.archive()).findFileToArchive()
        : paths.getFirst();
  }

  /**
   * Throws if the object store supplies neither the oldest nor the newest non-empty segment that
   * has moved. After a change of its address, further moves would split the log between two stores.
   *
   * @param repairs if the store of {@link #recordBucket} has lost both, the repair of either
   *     suffices, because the repair of the rest needs the space that moves free
   */
  void requireArchivedSegments(RepairCheck repairs) throws IOException {
    if (!Files.isDirectory(segments.logDirectory().resolve(Archive.REFERENCE_DIRECTORY_NAME))) {
      return;
    }
    NavigableSet<Integer> local = segments.listLocalSegments();
    int endSegment = local.isEmpty() ? 1 : local.last();
    ProbeFailure oldest = probeFirstObject(IntStream.range(0, endSegment));
    if (oldest == null) {
      return;
    }
    ProbeFailure newest =
        probeFirstObject(IntStream.range(0, endSegment).map(index -> endSegment - 1 - index));
    if (newest == null) {
      return;
    }
    try {
      if (newest.exception instanceof ArchiveUnavailableException cause
          && cause.isObjectLost()
          && (repairs.isSegmentRepaired(oldest.segment)
              || repairs.isSegmentRepaired(newest.segment))) {
        requireUsableBucket();
      } else {
        throw newest.exception;
      }
    } catch (ArchiveUnavailableException exception) {
      throw new IOException(
          "archive_url does not supply the segments that were moved: " + exception.getMessage(),
          exception);
    }
  }

  /** Probes the first of {@code candidates} that has moved and is not empty; null if it passes. */
  private @Nullable ProbeFailure probeFirstObject(IntStream candidates) throws IOException {
    PrimitiveIterator.OfInt moved = candidates.filter(segments::isInObjectStore).iterator();
    while (moved.hasNext()) {
      int segment = moved.nextInt();
      try {
        if (segments.archive().probeObject(segments.getLocalPath(segment)) > 0) {
          return null;
        }
      } catch (ArchiveUnavailableException | NoSuchFileException exception) {
        return new ProbeFailure(segment, exception);
      }
    }
    return null;
  }

  /** Throws for a wrong address or unusable credentials, with which every object appears lost. */
  void requireUsableBucket() throws IOException {
    requireRecordedBucket();
    uploadFormatFile();
  }

  /** Throws unless the object store accepts a small file and supplies it. */
  void uploadFormatFile() throws IOException {
    var _ = segments.archive().prepareMove(directory.getFormatFile());
  }

  /** A scrub also repairs the objects that a wrong address lacks, so only this file shows one. */
  private void requireRecordedBucket() throws IOException {
    String line = formatLine(segments.archive().getLocation());
    if (!hasLine(BUCKET_FILE_NAME, line)) {
      throw new ArchiveUnavailableException(
          "%s does not name this bucket; correct archive_url, or if the objects are lost, write the line '%s' to that file in UTF-8"
              .formatted(directory.root().resolve(BUCKET_FILE_NAME), line.strip()));
    }
  }

  /** Records the address of an object store that has passed {@link #requireArchivedSegments}. */
  void recordBucket() throws IOException {
    String line = formatLine(segments.archive().getLocation());
    if (segments.archive().isObjectStore() && !hasLine(BUCKET_FILE_NAME, line)) {
      writeLine(BUCKET_FILE_NAME, line);
    }
  }

  /**
   * Marks the archive directory at its first use. Until a segment has moved, nothing else tells it
   * from an empty mount point.
   */
  void markArchiveDirectory() throws IOException {
    Path archive = segments.archive().getDirectory();
    if (archive != null && !isMarked(archive)) {
      segments.disk().createDirectory(archive);
      Files.write(archive.resolve(Archive.MARKER_FILE_NAME), new byte[0]);
      segments.disk().syncPath(archive);
      writeLine(ARCHIVE_PATH_FILE_NAME, formatLine(archive.toAbsolutePath().normalize()));
    }
  }

  private void requireMarker() throws IOException {
    Path archive = segments.archive().getDirectory();
    if (archive != null
        && isMarked(archive)
        && !Files.exists(archive.resolve(Archive.MARKER_FILE_NAME))
        && !Files.exists(archive.resolve(SegmentFiles.createName(0)))) {
      throw new IOException(
          "archiveDirectory=%s lacks the file %s; mount its volume, or create that file on a new one"
              .formatted(archive, Archive.MARKER_FILE_NAME));
    }
  }

  private boolean isMarked(Path archive) throws IOException {
    return hasLine(ARCHIVE_PATH_FILE_NAME, formatLine(archive.toAbsolutePath().normalize()));
  }

  /** Ignores a byte order mark and surrounding whitespace, which depend on the editor. */
  private boolean hasLine(String fileName, String line) throws IOException {
    Path file = directory.root().resolve(fileName);
    return Files.exists(file)
        && new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
            .replace("\uFEFF", "")
            .strip()
            .equals(line.strip());
  }

  private void writeLine(String fileName, String line) throws IOException {
    segments
        .disk()
        .replaceFile(
            directory.root().resolve(fileName),
            output -> output.write(line.getBytes(StandardCharsets.UTF_8)));
  }

  private static String formatLine(@Nullable Object address) {
    return "zinnia-archive 1 " + address + "\n";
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
