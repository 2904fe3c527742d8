package org.zinnia.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.SequenceFiles;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;
import org.zinnia.storage.payment.RunFiles;

/**
 * Copies of a data directory: the log, the indexes and snapshots, and never keys or signer state.
 * These files are immutable, except the open segment, so a copy links them where it can.
 */
public final class Backup {

  private static final int MAXIMUM_ATTEMPT_COUNT = 10;
  private static final Disk DISK = new Disk(FaultInjector.NONE);

  /** The number and total length of a backup's files. */
  public record Summary(int fileCount, long byteCount) {}

  private Backup() {}

  public static Summary create(
      Path dataDirectory, @Nullable ArchiveLocation archive, Path backupDirectory)
      throws IOException {
    return create(dataDirectory, archive, backupDirectory, _ -> {});
  }

  /** Backs up a running or stopped replica, with everything that it had synced at the call. */
  public static Summary create(
      Path dataDirectory,
      @Nullable ArchiveLocation archive,
      Path backupDirectory,
      Consumer<Progress> progress)
      throws IOException {
    DataDirectory backup = new DataDirectory(backupDirectory);
    for (int segment :
        copyDirectory(new DataDirectory(dataDirectory), archive, backup, null, 0, progress)) {
      // The object store can have failed between the check of the source and the download.
      if (!isSegmentRepaired(backup, createSegmentFiles(backup, null), segment)) {
        throw new IOException(
            "backup "
                + backup.root()
                + " lacks blocks of segment "
                + SegmentFiles.createName(segment));
      }
    }
    List<String> manifest = createManifest(backup);
    byte[] content = (String.join("\n", manifest) + "\n").getBytes(StandardCharsets.UTF_8);
    DISK.replaceFile(backup.getManifestFile(), output -> output.write(content));
    return summarizeFiles(backup);
  }

  public static Summary verify(Path backupDirectory) throws IOException {
    return verify(backupDirectory, _ -> {});
  }

  /** Reads every file. Throws an exception that names the first missing or corrupt one. */
  public static Summary verify(Path backupDirectory, Consumer<Progress> progress)
      throws IOException {
    DataDirectory backup = new DataDirectory(backupDirectory);
    if (!isBackup(backupDirectory)) {
      throw new IOException(backup.root() + " is not a complete backup: it has no MANIFEST file");
    }
    try {
      requireWholeLog(backup);
      verifyFiles(backup, progress);
    } catch (InvalidDataException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
    return summarizeFiles(backup);
  }

  private static void verifyFiles(DataDirectory backup, Consumer<Progress> progress)
      throws IOException {
    SequenceFiles sequences =
        new SequenceFiles(backup.getIndexDirectory(), createSegmentFiles(backup, null));
    for (Path path : listTables(backup)) {
      try (IndexTable table = new IndexTable(DISK, path)) {
        sequences.verifyPages(table);
      }
    }
    SegmentVerifier.verifySegments(backup, DISK, progress);
    progress.accept(new Progress("Checking the payment index and the snapshots", 0, 0));
    RunFiles.verifyFiles(DISK, backup.getPaymentDirectory());
    for (Path path : SnapshotFiles.listSnapshots(backup.getSnapshotDirectory())) {
      try {
        new SnapshotFiles(backup.getSnapshotDirectory(), DISK).readSnapshot(path);
      } catch (InvalidDataException exception) {
        throw new IOException(
            "snapshot " + path + " is corrupt: " + exception.getMessage(), exception);
      }
    }
  }

  public static boolean isBackup(Path directory) {
    return Files.exists(new DataDirectory(directory).getManifestFile());
  }

  /** A backup has no torn tail, so every file and its last record must be intact. */
  static void requireWholeLog(DataDirectory backup) throws IOException {
    String damage = findManifestMismatch(backup);
    if (damage == null) {
      damage = SegmentVerifier.findTailDamage(backup, createSegmentFiles(backup, null));
    }
    if (damage != null) {
      throw new InvalidDataException(damage);
    }
  }

  /**
   * Creates an independent data directory that shares the immutable files of {@code source}. Call
   * {@link FileChainStore#sealSegment} on the source first to share the whole log.
   */
  public static void cloneDirectory(Path source, Path target) throws IOException {
    copyDirectory(new DataDirectory(source), null, new DataDirectory(target), null, 0, _ -> {});
  }

  public static void restore(
      Path backupDirectory,
      Path dataDirectory,
      @Nullable ArchiveLocation archive,
      int retainedSegmentCount)
      throws IOException {
    restore(backupDirectory, dataDirectory, archive, retainedSegmentCount, _ -> {});
  }

  /**
   * Like {@link #cloneDirectory}, but puts the files that a node with this {@code
   * retainedSegmentCount} would move in {@code archive}. An archive directory must be absent or
   * empty.
   */
  public static void restore(
      Path backupDirectory,
      Path dataDirectory,
      @Nullable ArchiveLocation archive,
      int retainedSegmentCount,
      Consumer<Progress> progress)
      throws IOException {
    if (archive instanceof ArchiveLocation.Directory(Path directory)) {
      requireEmptyDirectory(directory);
    }
    copyDirectory(
        new DataDirectory(backupDirectory),
        null,
        new DataDirectory(dataDirectory),
        archive,
        retainedSegmentCount,
        progress);
  }

  /** At most one of the two directories has an archive. Returns the partly copied segments. */
  private static List<Integer> copyDirectory(
      DataDirectory source,
      @Nullable ArchiveLocation sourceArchive,
      DataDirectory target,
      @Nullable ArchiveLocation targetArchive,
      int retainedSegmentCount,
      Consumer<Progress> progress)
      throws IOException {
    Digest chainId = source.readChainId();
    requireEmptyDirectory(target.root());
    SegmentFiles sourceFiles = createSegmentFiles(source, sourceArchive);
    SegmentFiles targetFiles = createSegmentFiles(target, targetArchive);
    List<Path> directories =
        Stream.concat(
                target.listSubdirectories().stream(),
                Stream.of(target.getPaymentDirectory(), targetFiles.archive().getDirectory())
                    .filter(Objects::nonNull))
            .toList();
    for (Path directory : directories) {
      DISK.createDirectory(directory);
    }
    // Snapshots and tables come first: each exists only after the files that it depends on are
    // durable.
    progress.accept(new Progress("Copying the indexes and the snapshots", 0, 0));
    linkDerivedFiles(source, target);
    SequenceFiles sequences = new SequenceFiles(source.getIndexDirectory(), sourceFiles);
    List<Path> paths = new ArrayList<>(sequences.listFiles());
    NavigableSet<Integer> segments = sourceFiles.listSegments();
    int openSegment = segments.isEmpty() ? 0 : segments.last();
    // A table is saved only after the successor of its last segment exists.
    if (listTables(target).stream()
        .anyMatch(table -> IndexTable.SegmentRange.parseName(table).last() >= openSegment)) {
      throw new IOException(
          "the newest segment is missing from "
              + source.getLogDirectory()
              + "; run 'zinnia node scrub' on the running node");
    }
    IntStream.range(0, openSegment).mapToObj(sourceFiles::getLocalPath).forEach(paths::add);
    Set<Path> archivedPaths = new HashSet<>();
    if (targetArchive != null) {
      int firstLocalSegment =
          Math.min(
              openSegment - retainedSegmentCount + 1,
              Archiver.findFirstRequiredSegment(target, targetFiles.archive()));
      IntStream.range(0, firstLocalSegment)
          .mapToObj(sourceFiles::getLocalPath)
          .forEach(archivedPaths::add);
      archivedPaths.addAll(
          sequences.selectFilesToArchive(
              firstLocalSegment,
              (long) retainedSegmentCount * StoreOptions.DEFAULTS.segmentBytes()));
    }
    List<Integer> partialSegments = new ArrayList<>();
    for (int index = 0; index < paths.size(); index++) {
      progress.accept(new Progress("Copying segments", index, paths.size()));
      Path path = paths.get(index);
      Path targetPath = target.root().resolve(source.root().relativize(path));
      if (archivedPaths.contains(path)) {
        targetFiles.archive().importFile(path, targetPath);
      } else if (!exportFile(source, sourceFiles, path, targetPath)) {
        partialSegments.add(SegmentFiles.parseName(path));
      }
    }
    SegmentScanner scanner = SegmentScanner.scanSegment(sourceFiles, openSegment, false);
    if (scanner.isAtCorruption()) {
      throw new IOException(
          "log in " + source.root() + " is corrupt in " + scanner.describePosition());
    }
    DISK.replaceFile(targetFiles.getLocalPath(openSegment), scanner::writeValidPrefix);
    for (Path directory : directories) {
      DISK.syncPath(directory);
    }
    // Last, because a store refuses a log without this file.
    target.writeFormatFile(
        DISK, chainId, Math.max(source.readVersion(), DataDirectory.PREPARED_DIRECTORY_VERSION));
    return partialSegments;
  }

  /**
   * Returns false for a lost segment whose unreadable blocks are stored again. Its copy has only
   * the intact chunks of its object, if any.
   */
  private static boolean exportFile(
      DataDirectory source, SegmentFiles files, Path path, Path target) throws IOException {
    try {
      if (!files.archive().exportFile(path, target)) {
        throw new IOException(
            path + " is missing, with archive=" + files.archive().getLocation(),
            new NoSuchFileException(path.toString()));
      }
      return true;
    } catch (IOException exception) {
      if (!SegmentFiles.isFileLost(exception)
          || !path.startsWith(files.logDirectory())
          || !isSegmentRepaired(source, files, SegmentFiles.parseName(path))) {
        throw exception;
      }
      DISK.replaceFile(target, output -> files.archive().copyIntactChunks(path, output));
      return false;
    }
  }

  private static boolean isSegmentRepaired(DataDirectory directory, SegmentFiles files, int segment)
      throws IOException {
    return SegmentVerifier.findUnrepairedSegment(directory, files, Map.of(segment, false)) == null;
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
      DISK.linkFile(source, link);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static SegmentFiles createSegmentFiles(
      DataDirectory directory, @Nullable ArchiveLocation archive) {
    return new SegmentFiles(
        new Archive(DISK, ArchiveLocation.addRetries(archive), directory.getFormatFile()),
        directory.getLogDirectory());
  }

  private static @Nullable String findManifestMismatch(DataDirectory backup) throws IOException {
    Path path = backup.getManifestFile();
    List<String> expectedLines = Files.readAllLines(path, StandardCharsets.ISO_8859_1);
    List<String> actualLines = createManifest(backup);
    for (int index = 0; index < Math.max(expectedLines.size(), actualLines.size()); index++) {
      String expected = index < expectedLines.size() ? expectedLines.get(index) : "";
      String actual = index < actualLines.size() ? actualLines.get(index) : "";
      if (!expected.equals(actual)) {
        return "%s lists \"%s\" in line %d, but the backup has \"%s\""
            .formatted(path, expected, index + 1, actual);
      }
    }
    return null;
  }

  private static List<String> createManifest(DataDirectory backup) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("zinnia-backup " + backup.readVersion() + " " + backup.readChainId().toHex());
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
    paths.addAll(listTables(directory));
    paths.addAll(RunFiles.listFiles(directory.getPaymentDirectory()));
    return paths;
  }

  /** Includes the summaries. */
  private static List<Path> listTables(DataDirectory directory) throws IOException {
    List<Path> paths = new ArrayList<>(TableFiles.listTables(directory.getIndexDirectory()));
    paths.addAll(TableFiles.listTables(directory.getLogDirectory()));
    return paths;
  }

  private static List<Path> listDataFiles(DataDirectory directory) throws IOException {
    SegmentFiles files = createSegmentFiles(directory, null);
    List<Path> paths = new ArrayList<>();
    files.listSegments().stream().map(files::getLocalPath).forEach(paths::add);
    paths.addAll(listDerivedFiles(directory));
    paths.addAll(new SequenceFiles(directory.getIndexDirectory(), files).listFiles());
    return paths;
  }

  /** A new ext4 volume has the directory lost+found. */
  private static void requireEmptyDirectory(Path directory) throws IOException {
    if (!Disk.listFiles(directory, "(?s)(?!(lost\\+found|" + Archive.MARKER_FILE_NAME + ")$).*")
        .isEmpty()) {
      throw new IOException("target directory " + directory + " is not empty");
    }
  }
}
