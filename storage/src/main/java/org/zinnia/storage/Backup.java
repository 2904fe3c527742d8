package org.zinnia.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;

/**
 * Copies of a data directory: the log, index tables and snapshots, and never keys or signer state.
 * These files are immutable, except the open segment, so a copy links them where it can.
 */
public final class Backup {

  private static final int MAXIMUM_ATTEMPT_COUNT = 10;
  private static final Disk DISK = new Disk(FaultInjector.NONE);

  /** The number and total length of a backup's files. */
  public record Summary(int fileCount, long byteCount) {}

  private Backup() {}

  /** Backs up a running or stopped replica, with everything that it had synced at the call. */
  public static Summary create(
      Path dataDirectory, @Nullable Path archiveDirectory, Path backupDirectory)
      throws IOException {
    copyDirectory(
        new DataDirectory(dataDirectory),
        archiveDirectory,
        new DataDirectory(backupDirectory),
        null,
        0);
    List<String> manifest = createManifest(new DataDirectory(backupDirectory));
    byte[] content = (String.join("\n", manifest) + "\n").getBytes(StandardCharsets.UTF_8);
    DISK.replaceFile(
        new DataDirectory(backupDirectory).getManifestFile(), output -> output.write(content));
    return summarizeFiles(new DataDirectory(backupDirectory));
  }

  /** Reads every file. Throws an exception that names the first missing or corrupt one. */
  public static Summary verify(Path backupDirectory) throws IOException {
    DataDirectory backup = new DataDirectory(backupDirectory);
    verifyManifest(backup);

    for (Path path : TableFiles.listTables(backup.getIndexDirectory())) {
      try (IndexTable table = new IndexTable(DISK, path)) {
        table.verifyPages();
      }
    }
    SegmentVerifier.verifySegments(backup, DISK);
    for (Path path : SnapshotFiles.listSnapshots(backup.getSnapshotDirectory())) {
      try {
        new SnapshotFiles(backup.getSnapshotDirectory(), DISK).readSnapshot(path);
      } catch (InvalidDataException exception) {
        throw new IOException(
            "snapshot " + path + " is corrupt: " + exception.getMessage(), exception);
      }
    }
    return summarizeFiles(backup);
  }

  /**
   * Creates an independent data directory that shares the immutable files of {@code source}. Call
   * {@link FileChainStore#sealSegment} on the source first to share the whole log.
   */
  public static void cloneDirectory(Path source, Path target) throws IOException {
    copyDirectory(new DataDirectory(source), null, new DataDirectory(target), null, 0);
  }

  /**
   * Like {@link #cloneDirectory}, but puts all except the newest {@code retainedSegmentCount}
   * segments in {@code archiveDirectory}, which must be absent or empty.
   */
  public static void restore(
      Path backupDirectory,
      Path dataDirectory,
      @Nullable Path archiveDirectory,
      int retainedSegmentCount)
      throws IOException {
    if (archiveDirectory != null) {
      requireEmptyDirectory(archiveDirectory);
    }
    copyDirectory(
        new DataDirectory(backupDirectory),
        null,
        new DataDirectory(dataDirectory),
        archiveDirectory,
        retainedSegmentCount);
  }

  private static void copyDirectory(
      DataDirectory source,
      @Nullable Path archiveDirectory,
      DataDirectory target,
      @Nullable Path targetArchive,
      int retainedSegmentCount)
      throws IOException {
    Digest chainId = source.readChainId();
    requireEmptyDirectory(target.root());
    List<Path> directories =
        Stream.concat(target.listSubdirectories().stream(), Stream.ofNullable(targetArchive))
            .toList();
    for (Path directory : directories) {
      DISK.createDirectory(directory);
    }
    // Snapshots and tables come first: each exists only after the log that it depends on is
    // durable.
    linkDerivedFiles(source, target);
    SegmentFiles sourceFiles = new SegmentFiles(DISK, source.getLogDirectory(), archiveDirectory);
    SegmentFiles targetFiles = new SegmentFiles(DISK, target.getLogDirectory(), null);
    NavigableSet<Integer> segments = sourceFiles.listSegments();
    int openSegment = segments.isEmpty() ? 0 : segments.last();
    for (int segment = 0; segment < openSegment; segment++) {
      Path link =
          targetArchive != null && segment <= openSegment - retainedSegmentCount
              ? targetArchive.resolve(SegmentFiles.createName(segment))
              : targetFiles.getLocalPath(segment);
      // The archive comes second, because the running replica may move the segment there.
      if (!linkFile(sourceFiles.getLocalPath(segment), link)
          && !linkFile(sourceFiles.findPath(segment), link)) {
        throw new IOException(
            "segment "
                + sourceFiles.getLocalPath(segment)
                + " is missing, with archiveDirectory="
                + archiveDirectory);
      }
    }
    SegmentScanner scanner = new SegmentScanner(sourceFiles, openSegment, false);
    scanner.skipRecords();
    if (scanner.isAtCorruption()) {
      throw new IOException(
          "log in " + source.root() + " is corrupt in " + scanner.describePosition());
    }
    DISK.replaceFile(targetFiles.getLocalPath(openSegment), scanner::writeValidPrefix);
    for (Path directory : directories) {
      DISK.syncPath(directory);
    }
    // Last, because a store refuses a log without this file.
    target.writeFormatFile(DISK, chainId);
  }

  /** Starts again if the running replica replaces a file between the listing and the link. */
  private static void linkDerivedFiles(DataDirectory source, DataDirectory target)
      throws IOException {
    for (int attemptCount = 0; attemptCount < MAXIMUM_ATTEMPT_COUNT; attemptCount++) {
      boolean isComplete = true;
      for (Path path : listDerivedFiles(source)) {
        Path link = target.root().resolve(source.root().relativize(path));
        isComplete &= Files.exists(link) || linkFile(path, link);
      }
      if (isComplete) {
        return;
      }
    }
    throw new IOException(
        "files in "
            + source.root()
            + " were replaced during each of "
            + MAXIMUM_ATTEMPT_COUNT
            + " attempts");
  }

  /** Returns false if {@code source} does not exist. */
  private static boolean linkFile(Path source, Path link) throws IOException {
    try {
      try {
        Files.createLink(link, source);
      } catch (FileSystemException | UnsupportedOperationException _) {
        // A link cannot cross file systems. Any other cause recurs in the copy.
        DISK.copyFile(source, link);
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static void verifyManifest(DataDirectory backup) throws IOException {
    Path path = backup.getManifestFile();
    if (!Files.exists(path)) {
      throw new IOException(backup.root() + " is not a complete backup: it has no MANIFEST file");
    }
    List<String> expectedLines = Files.readAllLines(path, StandardCharsets.ISO_8859_1);
    List<String> actualLines = createManifest(backup);
    for (int index = 0; index < Math.max(expectedLines.size(), actualLines.size()); index++) {
      String expected = index < expectedLines.size() ? expectedLines.get(index) : "";
      String actual = index < actualLines.size() ? actualLines.get(index) : "";
      if (!expected.equals(actual)) {
        throw new IOException(
            "%s lists \"%s\" in line %d, but the backup has \"%s\""
                .formatted(path, expected, index + 1, actual));
      }
    }
  }

  private static List<String> createManifest(DataDirectory backup) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("zinnia-backup " + DataDirectory.FORMAT_VERSION + " " + backup.readChainId().toHex());
    for (Path path : listDataFiles(backup)) {
      lines.add(backup.root().relativize(path) + " " + Files.size(path));
    }
    return lines;
  }

  private static Summary summarizeFiles(DataDirectory backup) throws IOException {
    List<Path> paths = listDataFiles(backup);
    long byteCount = 0;
    for (Path path : paths) {
      byteCount += Files.size(path);
    }
    return new Summary(paths.size(), byteCount);
  }

  private static List<Path> listDerivedFiles(DataDirectory directory) throws IOException {
    List<Path> paths =
        new ArrayList<>(SnapshotFiles.listSnapshots(directory.getSnapshotDirectory()));
    paths.addAll(TableFiles.listTables(directory.getIndexDirectory()));
    return paths;
  }

  private static List<Path> listDataFiles(DataDirectory directory) throws IOException {
    SegmentFiles files = new SegmentFiles(DISK, directory.getLogDirectory(), null);
    return Stream.concat(
            files.listSegments().stream().map(files::getLocalPath),
            listDerivedFiles(directory).stream())
        .toList();
  }

  /** A new ext4 volume has the directory lost+found. */
  private static void requireEmptyDirectory(Path directory) throws IOException {
    if (!Disk.listFiles(directory, "(?s)(?!lost\\+found$).*").isEmpty()) {
      throw new IOException("target directory " + directory + " is not empty");
    }
  }
}
