package org.zinnia.storage.log;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.StoreOptions;

/** Locates, reads and archives segments. Every segment except the highest is sealed. */
public record SegmentFiles(Path logDirectory, @Nullable Path archiveDirectory) {
  private static final String NAME_PATTERN = "0\\d{9}\\.log";
  private static final int READ_BUFFER_BYTES = 512 << 10;
  private static final ThreadLocal<byte[]> READ_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[READ_BUFFER_BYTES]);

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

  byte[] readSegment(int segment) throws IOException {
    try (RandomAccessFile file = openSegment(segment)) {
      long maximumLength =
          StoreOptions.MAXIMUM_SEGMENT_BYTES + 2L * LogRecord.MAXIMUM_PAYLOAD_BYTES;
      byte[] content = new byte[(int) Math.min(file.length(), maximumLength)];
      // One large read would allocate a native buffer of the same length.
      for (int offset = 0; offset < content.length; offset += 1 << 20) {
        file.readFully(content, offset, Math.min(1 << 20, content.length - offset));
      }
      return content;
    } catch (FileNotFoundException exception) {
      throw new IOException(
          "segment "
              + createName(segment)
              + " cannot be read from "
              + logDirectory
              + " or archiveDirectory="
              + archiveDirectory
              + ": "
              + exception.getMessage(),
          exception);
    }
  }

  /**
   * Returns null if the record is corrupt, or its file is truncated or missing. The result is valid
   * until the calling thread's next call.
   */
  public @Nullable LogRecord readRecord(long position, int length) throws IOException {
    int segment = LogRecord.getSegment(position);
    byte[] bytes = length <= READ_BUFFER_BYTES ? READ_BUFFERS.get() : new byte[length];
    try (RandomAccessFile file = openSegment(segment)) {
      file.seek(LogRecord.getOffset(position));
      file.readFully(bytes, 0, length);
    } catch (EOFException _) {
      return null;
    } catch (FileNotFoundException exception) {
      // This exception also reports a denied permission and an exhausted descriptor limit.
      if (Files.notExists(findPath(segment))) {
        return null;
      }
      throw exception;
    }
    LogRecord record = LogRecord.parseHeader(position, bytes, 0);
    return record != null && record.getLength() == length && record.hasValidPayload()
        ? record
        : null;
  }

  /** Returns the number of segments moved. */
  public int archiveSegments(Disk disk, int retainedSegmentCount) throws IOException {
    if (archiveDirectory == null || retainedSegmentCount < 1) {
      throw new IllegalArgumentException(
          "archiving needs an archiveDirectory and retainedSegmentCount >= 1; they are "
              + archiveDirectory
              + " and "
              + retainedSegmentCount);
    }
    disk.createDirectory(archiveDirectory);
    if (Files.isSameFile(archiveDirectory, logDirectory)) {
      throw new IOException("archiveDirectory=" + archiveDirectory + " is the log directory");
    }
    List<Integer> segments =
        listSegments(logDirectory).reversed().stream().skip(retainedSegmentCount).toList();
    for (int segment : segments.reversed()) {
      Path source = getLocalPath(segment);
      Path target = archiveDirectory.resolve(createName(segment));
      if (!Files.exists(target)) {
        disk.copyFile(source, target);
      }
      if (Files.mismatch(source, target) >= 0) {
        throw new IOException(
            target + " differs from " + source + "; each replica needs its own archiveDirectory");
      }
      disk.syncPath(archiveDirectory);
      Files.delete(source);
    }
    return segments.size();
  }

  // Unlike a FileChannel, a RandomAccessFile is not affected by an interrupt of the reader.
  private RandomAccessFile openSegment(int segment) throws FileNotFoundException {
    try {
      return new RandomAccessFile(getLocalPath(segment).toFile(), "r");
    } catch (FileNotFoundException _) {
      return new RandomAccessFile(findPath(segment).toFile(), "r");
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
