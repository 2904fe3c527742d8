package org.zinnia.storage.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FileWindow;

/** Locates and reads segments. Every segment except the highest is sealed. */
public record SegmentFiles(Archive archive, Path logDirectory) {
  /** With a time after it, this ends the name of a segment that a repair has replaced. */
  public static final String DISCARDED_SUFFIX = ".discarded-";

  private static final String NAME_PATTERN = "0\\d{9}\\.log";
  private static final int READ_BUFFER_BYTES = 512 << 10;
  private static final ThreadLocal<byte[]> READ_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[READ_BUFFER_BYTES]);

  public Disk disk() {
    return archive.getDisk();
  }

  public static String createName(int segment) {
    return String.format(Locale.ROOT, "%010d.log", segment);
  }

  public static int parseName(Path path) {
    return Integer.parseInt(path.getFileName().toString().substring(0, 10));
  }

  public Path getLocalPath(int segment) {
    return logDirectory.resolve(createName(segment));
  }

  /** Returns the path of the segment, or of its reference to an object. */
  public Path findPath(int segment) {
    return archive.findPath(getLocalPath(segment));
  }

  public NavigableSet<Integer> listLocalSegments() throws IOException {
    return listSegments(logDirectory);
  }

  /** Omits the segments in an object store, which are all those below the first. */
  public NavigableSet<Integer> listSegments() throws IOException {
    // Archiving creates the copy before it deletes the original, so this order misses no segment.
    NavigableSet<Integer> segments = listLocalSegments();
    Path archiveDirectory = archive.getDirectory();
    if (archiveDirectory != null) {
      segments.addAll(listSegments(archiveDirectory));
    }
    return segments;
  }

  /**
   * Creates the first segment of a new log. Refuses a log whose oldest segments are absent, as they
   * are when the archive is not mounted.
   */
  public void prepareLog() throws IOException {
    NavigableSet<Integer> segments = listSegments();
    if (segments.isEmpty() && !isInObjectStore(0)) {
      Files.createFile(getLocalPath(0));
    } else if (segments.isEmpty()) {
      throw new IOException("the newest segments are missing from " + logDirectory);
    } else if (segments.first() > 0
        && !(archive.isObjectStore()
            && Files.isDirectory(logDirectory.resolve(Archive.REFERENCE_DIRECTORY_NAME)))) {
      throw new IOException(
          "the segments before "
              + createName(segments.first())
              + " are in neither "
              + logDirectory
              + " nor archive="
              + archive.getLocation());
    } else if (!listLocalSegments().contains(segments.last())) {
      // An archived segment is sealed, and a continuation would differ from its archived copy.
      Files.createFile(getLocalPath(segments.last() + 1));
    }
  }

  /** Returns whether the read of a whole segment has failed for another cause than an outage. */
  public static boolean isFileLost(IOException failure) {
    return failure instanceof Disk.DefectiveFileException
        || failure.getCause() instanceof NoSuchFileException
        || (failure instanceof ArchiveUnavailableException unavailable
            && unavailable.isObjectLost());
  }

  FileWindow openSegment(int segment) throws IOException {
    try {
      return archive.openFile(getLocalPath(segment));
    } catch (NoSuchFileException exception) {
      throw new IOException(
          "segment %s cannot be read from %s or archive=%s"
              .formatted(createName(segment), logDirectory, archive.getLocation()),
          exception);
    }
  }

  /**
   * Returns null if the record is corrupt or unreadable, or its file is truncated or missing. The
   * result is valid until the calling thread's next call. Throws {@link
   * org.zinnia.storage.archive.ArchiveUnavailableException}.
   */
  public @Nullable LogRecord readRecord(long position, int length) throws IOException {
    int segment = LogRecord.getSegment(position);
    byte[] bytes = length <= READ_BUFFER_BYTES ? READ_BUFFERS.get() : new byte[length];
    boolean isRead =
        archive.tryReadRange(getLocalPath(segment), LogRecord.getOffset(position), bytes, length);
    LogRecord record = isRead ? LogRecord.parseHeader(position, bytes, 0) : null;
    return record != null && record.getLength() == length && record.hasValidPayload()
        ? record
        : null;
  }

  /** Fills {@code target} from {@code position}, without a checksum. Returns false on a failure. */
  public boolean tryReadBytes(long position, byte[] target) throws IOException {
    return archive.tryReadRange(
        getLocalPath(LogRecord.getSegment(position)),
        LogRecord.getOffset(position),
        target,
        target.length);
  }

  /** Returns the sealed segments that have neither a file nor a reference to an object. */
  public List<Integer> listMissingSegments() throws IOException {
    NavigableSet<Integer> segments = listSegments();
    return IntStream.range(0, segments.last())
        .filter(segment -> !segments.contains(segment) && !isInObjectStore(segment))
        .boxed()
        .toList();
  }

  public boolean isInObjectStore(int segment) {
    return archive.isInObjectStore(getLocalPath(segment));
  }

  /** Returns whether {@code segment} is in an archive that is not mounted. */
  public boolean isInMissingArchive(int segment) throws IOException {
    return !Files.exists(getLocalPath(segment)) && isArchiveMissing();
  }

  /**
   * Returns whether the oldest segments are absent and the archive has neither one of them nor its
   * marker file, as at an empty mount point.
   */
  public boolean isArchiveMissing() throws IOException {
    Path archiveDirectory = archive.getDirectory();
    if (archiveDirectory == null
        || Files.exists(archiveDirectory.resolve(Archive.MARKER_FILE_NAME))) {
      return false;
    }
    NavigableSet<Integer> localSegments = listSegments(logDirectory);
    return !localSegments.isEmpty()
        && localSegments.first() > 0
        && !Files.exists(archiveDirectory.resolve(createName(0)))
        && listSegments(archiveDirectory).lower(localSegments.first()) == null;
  }

  /**
   * Deletes the archived copy of a local segment if a repair has kept that content under another
   * name.
   */
  public void deleteDiscardedCopy(int segment) throws IOException {
    Path archiveDirectory = archive.getDirectory();
    if (archiveDirectory == null) {
      return;
    }
    Path copy = archiveDirectory.resolve(createName(segment));
    if (Files.exists(copy)) {
      for (Path discarded :
          Disk.listFiles(archiveDirectory, createName(segment) + DISCARDED_SUFFIX + "\\d+")) {
        if (disk().hasEqualContent(copy, discarded)) {
          Files.delete(copy);
          return;
        }
      }
    }
  }

  private static NavigableSet<Integer> listSegments(Path directory) throws IOException {
    NavigableSet<Integer> segments = new TreeSet<>();
    for (Path path : Disk.listFiles(directory, NAME_PATTERN)) {
      segments.add(parseName(path));
    }
    return segments;
  }
}
