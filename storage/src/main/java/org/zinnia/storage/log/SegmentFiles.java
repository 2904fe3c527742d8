package org.zinnia.storage.log;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.StoreOptions;

/** Locates, reads and archives segments. Every segment except the highest is sealed. */
public record SegmentFiles(Disk disk, Path logDirectory, @Nullable Path archiveDirectory) {
  /** With a time after it, this ends the name of a segment that a repair has replaced. */
  public static final String DISCARDED_SUFFIX = ".discarded-";

  private static final String NAME_PATTERN = "0\\d{9}\\.log";
  private static final int READ_BUFFER_BYTES = 512 << 10;
  private static final ThreadLocal<byte[]> READ_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[READ_BUFFER_BYTES]);

  @FunctionalInterface
  private interface PathReader<T> {
    T readPath(Path path) throws IOException;
  }

  public static String createName(int segment) {
    return String.format(Locale.ROOT, "%010d.log", segment);
  }

  public Path getLocalPath(int segment) {
    return logDirectory.resolve(createName(segment));
  }

  public Path findPath(int segment) {
    Path localPath = getLocalPath(segment);
    return archiveDirectory == null || Files.exists(localPath)
        ? localPath
        : archiveDirectory.resolve(createName(segment));
  }

  public NavigableSet<Integer> listSegments() throws IOException {
    // Archiving creates the copy before it deletes the original, so this order misses no segment.
    NavigableSet<Integer> segments = listSegments(logDirectory);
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
    if (segments.isEmpty()) {
      Files.createFile(getLocalPath(0));
    } else if (segments.first() > 0) {
      throw new IOException(
          "the segments before "
              + createName(segments.first())
              + " are in neither "
              + logDirectory
              + " nor archiveDirectory="
              + archiveDirectory);
    }
  }

  Disk.FileContent readSegment(int segment) throws IOException {
    int maximumLength = StoreOptions.MAXIMUM_SEGMENT_BYTES + 2 * LogRecord.MAXIMUM_PAYLOAD_BYTES;
    try {
      return readSegmentFile(segment, path -> disk.readFile(path, maximumLength));
    } catch (NoSuchFileException exception) {
      throw new IOException(
          "segment %s cannot be read from %s or archiveDirectory=%s"
              .formatted(createName(segment), logDirectory, archiveDirectory),
          exception);
    }
  }

  /**
   * Returns null if the record is corrupt or unreadable, or its file is truncated or missing. The
   * result is valid until the calling thread's next call.
   */
  public @Nullable LogRecord readRecord(long position, int length) throws IOException {
    int segment = LogRecord.getSegment(position);
    byte[] bytes = length <= READ_BUFFER_BYTES ? READ_BUFFERS.get() : new byte[length];
    boolean isRead;
    try {
      isRead =
          readSegmentFile(
              segment,
              path -> {
                try (RandomAccessFile file = Disk.openForReading(path)) {
                  return disk.tryReadBytes(
                      path, file, LogRecord.getOffset(position), bytes, 0, length);
                }
              });
    } catch (NoSuchFileException _) {
      return null;
    }
    LogRecord record = isRead ? LogRecord.parseHeader(position, bytes, 0) : null;
    return record != null && record.getLength() == length && record.hasValidPayload()
        ? record
        : null;
  }

  /** Returns whether {@code segment} is in an archive that shows none of its segments. */
  public boolean isInMissingArchive(int segment) throws IOException {
    return !Files.exists(getLocalPath(segment)) && isArchiveMissing();
  }

  /**
   * Returns whether segments were archived and the archive has none, as at an empty mount point.
   */
  public boolean isArchiveMissing() throws IOException {
    if (archiveDirectory == null) {
      return false;
    }
    NavigableSet<Integer> localSegments = listSegments(logDirectory);
    return !localSegments.isEmpty()
        && localSegments.first() > 0
        && !Files.exists(archiveDirectory.resolve(createName(0)))
        && listSegments(archiveDirectory).lower(localSegments.first()) == null;
  }

  /** Moves the oldest local segment unless it is one of the retained. Returns whether it did. */
  public boolean archiveOldestSegment(int retainedSegmentCount) throws IOException {
    if (archiveDirectory == null || retainedSegmentCount < 1) {
      throw new IllegalArgumentException(
          "archiving needs an archiveDirectory and retainedSegmentCount >= 1; they are "
              + archiveDirectory
              + " and "
              + retainedSegmentCount);
    }
    // Mounting the volume again would hide a segment that was moved into its mount point.
    if (isArchiveMissing()) {
      throw new IOException(
          "archiveDirectory="
              + archiveDirectory
              + " lacks the segments that were moved there; mount its volume");
    }
    disk.createDirectory(archiveDirectory);
    if (Files.isSameFile(archiveDirectory, logDirectory)) {
      throw new IOException("archiveDirectory=" + archiveDirectory + " is the log directory");
    }
    NavigableSet<Integer> segments = listSegments(logDirectory);
    if (segments.size() <= retainedSegmentCount) {
      return false;
    }
    Path source = getLocalPath(segments.first());
    Path target = archiveDirectory.resolve(createName(segments.first()));
    deleteDiscardedCopy(segments.first());
    if (!Files.exists(target)) {
      disk.copyFile(source, target);
    }
    if (!disk.hasEqualContent(source, target)) {
      throw new IOException(
          target + " differs from " + source + "; each replica needs its own archiveDirectory");
    }
    disk.syncPath(archiveDirectory);
    Files.delete(source);
    return true;
  }

  /**
   * Deletes the archived copy of a local segment if a repair has kept that content under another
   * name.
   */
  public void deleteDiscardedCopy(int segment) throws IOException {
    if (archiveDirectory == null) {
      return;
    }
    Path copy = archiveDirectory.resolve(createName(segment));
    if (Files.exists(copy)) {
      for (Path discarded :
          Disk.listFiles(archiveDirectory, createName(segment) + DISCARDED_SUFFIX + "\\d+")) {
        if (disk.hasEqualContent(copy, discarded)) {
          Files.delete(copy);
          return;
        }
      }
    }
  }

  /** The archive comes second, because the running replica may move the segment there. */
  private <T> T readSegmentFile(int segment, PathReader<T> reader) throws IOException {
    try {
      return reader.readPath(getLocalPath(segment));
    } catch (NoSuchFileException _) {
      return reader.readPath(findPath(segment));
    }
  }

  private static NavigableSet<Integer> listSegments(Path directory) throws IOException {
    NavigableSet<Integer> segments = new TreeSet<>();
    for (Path path : Disk.listFiles(directory, NAME_PATTERN)) {
      segments.add(Integer.parseInt(path.getFileName().toString().substring(0, 10)));
    }
    return segments;
  }
}
