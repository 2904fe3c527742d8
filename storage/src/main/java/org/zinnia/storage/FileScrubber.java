package org.zinnia.storage;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.index.BlockIndex;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.index.SequenceFiles;
import org.zinnia.storage.index.SummaryTables;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;

/**
 * Checks the files of an open store as a backup's verification does, and starts their repair. A
 * damaged block is left to its next reader, for whom it is no longer cached. Any thread may call
 * it.
 */
public final class FileScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileScrubber.class);

  private final FileChainStore store;
  private final DataDirectory directory;
  private final SegmentFiles segments;
  private final MergeTree tree;
  private final BlockIndex blocks;
  private final SequenceFiles sequences;
  private final SummaryTables summaries;
  private final BalanceFiles balances;

  FileScrubber(
      FileChainStore store,
      DataDirectory directory,
      SegmentFiles segments,
      MergeTree tree,
      BlockIndex blocks) {
    this.store = store;
    this.directory = directory;
    this.segments = segments;
    this.tree = tree;
    this.blocks = blocks;
    sequences = new SequenceFiles(directory.getIndexDirectory(), segments);
    summaries = new SummaryTables(directory, segments);
    balances = new BalanceFiles(directory.getBalanceDirectory(), segments.archive());
  }

  /**
   * Returns the check of each file, by its path in the data directory. Run them in that order. A
   * check throws while its file is unavailable, or its repair is unfinished.
   */
  public NavigableMap<String, FailureLatch.FileTask> listChecks() throws IOException {
    Map<Path, FailureLatch.FileTask> checks = new HashMap<>();
    for (IndexTable table : tree.listTables()) {
      checks.put(table.getPath(), () -> checkIndex(table.getSegmentRange().first(), null));
    }
    for (Path path : sequences.listFiles()) {
      checks.put(path, () -> checkIndex(IndexTable.SegmentRange.parseName(path).first(), path));
    }
    for (Path path : summaries.listSummaries()) {
      checks.put(path, () -> store.changeFiles(() -> summaries.verifySummary(path)));
    }
    for (Path path : balances.listFiles()) {
      checks.put(path, () -> checkBalanceFile(path));
    }
    IntStream.rangeClosed(0, store.getSyncedSegment())
        .forEach(
            segment -> checks.put(segments.getLocalPath(segment), () -> checkSegment(segment)));
    checks.put(directory.getFormatFile(), () -> store.changeFiles(this::checkFormatFile));
    if (segments.archive().isObjectStore()) {
      // This name sorts first, so the other checks use the renewed budget.
      checks.put(directory.root().resolve(Archiver.BUCKET_FILE_NAME), this::checkBucket);
    }
    checks.putAll(store.getPayments().listChecks());
    checks.put(directory.getSnapshotDirectory(), store::replaceCorruptSnapshots);
    NavigableMap<String, FailureLatch.FileTask> checksByName = new TreeMap<>();
    checks.forEach(
        (path, check) -> checksByName.put(directory.root().relativize(path).toString(), check));
    return checksByName;
  }

  /** Logs and counts the missing segments, which nothing else notices until they are read. */
  public void reportMissingSegments() throws IOException {
    List<Integer> missing = segments.listMissingSegments();
    if (!missing.isEmpty()) {
      store.getMetrics().corruptionCount.add(missing.size());
      LOGGER.error(
          "{} segments are missing, starting with {}; run 'zinnia node scrub'",
          missing.size(),
          segments.findPath(missing.getFirst()));
    }
  }

  /**
   * Returns whether the block is readable, and has it fetched again if it is lost. Unlike a read,
   * it fetches nothing for an outage of the archive.
   */
  public boolean checkBlock(BlockId id) {
    try {
      return blocks.checkBlock(id);
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /** Like {@link #checkBlock}, but true if no block is committed at {@code height}. */
  public boolean checkCommittedBlock(long height) {
    try {
      BlockId id = store.getCommittedId(height);
      return id == null ? height >= store.getLowestHeight() : checkBlock(id);
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /**
   * Stores a lost probe object again, and renews the repair budget. A move does that too, but none
   * may be due before the repair is complete.
   */
  private void checkBucket() throws IOException {
    if (blocks.isArchiveRepairBudgetExhausted() || segments.archive().isProbeRefused()) {
      new Archiver(directory, segments, sequences).requireUsableBucket();
      blocks.renewArchiveRepairBudget();
    }
  }

  private void checkFormatFile() throws IOException {
    String cause;
    try {
      if (directory.readChainId().equals(store.getChainId())) {
        return;
      }
      cause = "it names another chain id";
    } catch (IOException exception) {
      // The file would turn an empty mount point into a data directory.
      if (!Files.isDirectory(directory.getLogDirectory())) {
        throw exception;
      }
      cause = exception.toString();
    }
    store.getMetrics().corruptionCount.increment();
    LOGGER.error("{} is damaged; replacing it: {}", directory.getFormatFile(), cause);
    directory.writeFormatFile(segments.disk(), store.getChainId(), DataDirectory.DIRECTORY_VERSION);
  }

  /** Deletes a damaged file, so that a statement uses the balances of another checkpoint. */
  private void checkBalanceFile(Path path) throws IOException {
    requireMountedArchive();
    String cause;
    try {
      balances.verifyFile(path);
      return;
    } catch (InvalidDataException | Disk.DefectiveFileException | NoSuchFileException exception) {
      cause = exception.toString();
    } catch (ArchiveUnavailableException exception) {
      if (!exception.isObjectLost()) {
        throw exception;
      }
      // With a wrong archive_url every object appears lost.
      new Archiver(directory, segments, sequences).requireArchivedSegments(this::isSegmentRepaired);
      cause = exception.toString();
    }
    store.getMetrics().corruptionCount.increment();
    LOGGER.error("{} is damaged; deleting it: {}", segments.archive().findPath(path), cause);
    store.changeFiles(() -> segments.archive().deleteFile(path));
  }

  /** Checks the table of {@code segment}, and {@code sequenceFile} of that table if it is given. */
  private void checkIndex(int segment, @Nullable Path sequenceFile) throws IOException {
    requireMountedArchive();
    IndexTable table = findTable(segment);
    try (IndexTable file = new IndexTable(segments.disk(), table.getPath())) {
      if (sequenceFile != null) {
        sequences.verifyFile(file, sequenceFile);
      } else if (sequences.hasAllFiles(file)) {
        file.verifyPages();
      } else {
        throw new NoSuchFileException("a sequence file of " + table.getPath());
      }
    } catch (IndexTable.CorruptTableException
        | Disk.DefectiveFileException
        | NoSuchFileException exception) {
      tree.requestRebuild(table);
      throw exception;
    } catch (ArchiveUnavailableException exception) {
      if (exception.isObjectLost()) {
        requireReadableLog(table);
        tree.requestOptionalRebuild(table);
      }
      throw exception;
    } catch (FileNotFoundException exception) {
      // A merge can have replaced the table since it was found.
      if (tree.listTables().contains(table)) {
        if (Files.notExists(table.getPath())) {
          tree.requestRebuild(table);
        }
        throw exception;
      }
    }
  }

  /**
   * Throws unless the object store supplies segments, or the committed blocks of {@code table} are
   * stored again. With wrong credentials every object appears lost, and a rebuild would index none.
   */
  private void requireReadableLog(IndexTable table) throws IOException {
    try {
      new Archiver(directory, segments, sequences).requireArchivedSegments(_ -> false);
    } catch (IOException exception) {
      IndexTable.SegmentRange range = table.getSegmentRange();
      try (IndexTable file = new IndexTable(segments.disk(), table.getPath())) {
        for (int segment = range.first(); segment <= range.last(); segment++) {
          if (segments.isInObjectStore(segment)
              && hasUnfetchedBlocks(segment, BlockIndex.listBlocks(file, segment))) {
            throw exception;
          }
        }
      }
    }
  }

  /** Returns whether a summary covers {@code segment}, and its committed blocks are readable. */
  boolean isSegmentRepaired(int segment) throws IOException {
    if (!summaries.coversSegment(segment)) {
      return false;
    }
    try (IndexTable table = new IndexTable(segments.disk(), findTable(segment).getPath())) {
      List<BlockId> ids = BlockIndex.listBlocks(table, segment);
      ids.forEach(blocks::evictBlock);
      return !hasUnfetchedBlocks(segment, ids);
    }
  }

  private boolean hasUnfetchedBlocks(int lostSegment, List<BlockId> ids) {
    return streamUnfetchedBlocks(lostSegment, ids).findAny().isPresent();
  }

  /** Reads the blocks of an object lazily. A failed read requests the block's repair. */
  private Stream<BlockId> streamUnfetchedBlocks(int lostSegment, List<BlockId> ids) {
    boolean isObject = segments.isInObjectStore(lostSegment);
    return ids.stream()
        .filter(
            id ->
                blocks.isLocatedIn(id, lostSegment) && id.equals(store.getCommittedId(id.height())))
        .filter(id -> !isObject || store.getBlock(id) == null);
  }

  private void checkSegment(int segment) throws IOException {
    requireMountedArchive();
    long syncedPosition = store.getSyncedPosition();
    boolean isSealed = segment < LogRecord.getSegment(syncedPosition);
    SegmentScanner scanner = scanSegment(segment, isSealed);
    // Every prefix of the open segment is valid, such as an older copy that has replaced its file.
    if (scanner != null
        && !scanner.isAtCorruption()
        && scanner.getSkippedBlockCount() == 0
        && (scanner.isAtEndMarker() || scanner.getEndPosition() >= syncedPosition)) {
      return;
    }
    if (!isSealed) {
      // Its index is only in memory, and a restart would cut the log at the damage.
      store.requestSeal(segment);
    }
    try (IndexTable table = new IndexTable(segments.disk(), findTable(segment).getPath())) {
      if (!summaries.coversSegment(segment)) {
        // A damaged block is counted when it is read.
        store.getMetrics().corruptionCount.add(scanner == null || scanner.isAtCorruption() ? 1 : 0);
        LOGGER.error("{} is damaged; saving a summary of its index", segments.findPath(segment));
        store.changeFiles(() -> summaries.saveSummary(table));
      }
      List<BlockId> ids = BlockIndex.listBlocks(table, segment);
      ids.forEach(blocks::evictBlock);
      if (scanner == null) {
        replaceLostSegment(segment, ids);
      }
    } catch (IndexTable.CorruptTableException exception) {
      if (scanner == null && !summaries.coversSegment(segment)) {
        throw new IOException(
            LogRecovery.describeDoubleLoss(segments, segment, exception), exception);
      }
      throw exception;
    }
  }

  /** Returns null if the file is lost. */
  private @Nullable SegmentScanner scanSegment(int segment, boolean isSealed) throws IOException {
    try {
      return SegmentScanner.scanSegment(segments, segment, isSealed);
    } catch (IOException exception) {
      if (SegmentFiles.isFileLost(exception)) {
        return null;
      }
      throw exception;
    }
  }

  /**
   * A start and the archive need a readable file for each segment, so it becomes an empty one. An
   * object keeps its reference, because its intact chunks still supply their blocks.
   */
  private void replaceLostSegment(int segment, List<BlockId> ids) throws IOException {
    Path path = segments.findPath(segment);
    // Reads every block, so that the budget completes the oldest segment, which moves wait for.
    List<BlockId> unfetchedIds = streamUnfetchedBlocks(segment, ids).toList();
    if (!unfetchedIds.isEmpty()) {
      throw new IOException(path + " is lost, and its blocks are not fetched yet");
    }
    boolean isLocal =
        segment >= segments.listLocalSegments().first()
            || segments.archive().getDirectory() == null;
    Path target = isLocal ? segments.getLocalPath(segment) : path;
    if (segments.isInObjectStore(segment)) {
      return;
    }
    try {
      store.changeFiles(
          () -> {
            if (target.toFile().length() > 0) {
              segments
                  .disk()
                  .renameFile(
                      target,
                      Path.of(target + SegmentFiles.DISCARDED_SUFFIX + System.currentTimeMillis()));
            }

            segments.disk().replaceFile(target, _ -> {});
          });
    } catch (IOException exception) {
      // An unreadable inode cannot be replaced. Reads and backups no longer need it.
      LOGGER.error("cannot replace {}; check its file system: {}", target, exception.toString());
    }
  }

  private IndexTable findTable(int segment) throws IOException {
    return tree.listTables().stream()
        .filter(table -> table.getSegmentRange().containsSegment(segment))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    segments.findPath(segment) + " is damaged, and has no index table yet"));
  }

  private void requireMountedArchive() throws IOException {
    if (segments.isArchiveMissing()) {
      throw new ArchiveUnavailableException(
          "archiveDirectory=" + segments.archive().getDirectory() + " is not mounted");
    }
  }
}
