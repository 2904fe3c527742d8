package org.zinnia.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.index.BlockIndex;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.index.SummaryTables;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;

/**
 * Merges the index tables of an open store, and rebuilds a corrupt one from its segments while
 * reads and writes continue. Until then only the reads of its corrupt pages fail.
 */
final class IndexMaintenance implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexMaintenance.class);
  private static final long REBUILD_RETRY_SECONDS = 3;

  private final DataDirectory directory;
  private final Digest chainId;
  private final SegmentFiles segments;
  private final MergeTree tree;
  private final FailureLatch failures;
  private final Executor delayedExecutor =
      CompletableFuture.delayedExecutor(REBUILD_RETRY_SECONDS, TimeUnit.SECONDS, Runnable::run);
  private final AtomicBoolean isRetryScheduled = new AtomicBoolean();
  private final ExecutorService executor = StoreWriter.createExecutor("storage-merge");
  private volatile boolean isClosing;

  IndexMaintenance(
      DataDirectory directory,
      Digest chainId,
      SegmentFiles segments,
      MergeTree tree,
      FailureLatch failures) {
    this.directory = directory;
    this.chainId = chainId;
    this.segments = segments;
    this.tree = tree;
    this.failures = failures;
  }

  /**
   * Any thread. If a rebuild is impossible, the store fails, and its next start repairs the log.
   */
  void scheduleRun() {
    try {
      executor.execute(() -> failures.runBackgroundTask(this::repairAndMergeTables));
    } catch (RejectedExecutionException _) {
      // The store is closed. Its next start does the work.
    }
  }

  /** Waits for the merges that are due, and abandons a rebuild. */
  @Override
  public void close() {
    isClosing = true;
    executor.close();
  }

  private void repairAndMergeTables() throws IOException {
    for (IndexTable table = tree.findCorruptTable();
        table != null;
        table = tree.findCorruptTable()) {
      try {
        if (!rebuildTable(table)) {
          return;
        }
      } catch (ArchiveUnavailableException exception) {
        LOGGER.warn("postponing the rebuild of {}: {}", table.getPath(), exception.getMessage());
        scheduleRetry();
        return;
      }
    }
    tree.listTables().stream()
        .filter(IndexTable::isOptionalRebuildRequested)
        .forEach(this::runOptionalRebuild);
    try {
      tree.mergeTables();
      tree.splitTables();
    } catch (IndexTable.CorruptTableException exception) {
      if (tree.findCorruptTable() == null) {
        throw exception;
      }
      scheduleRun();
    }
  }

  private void runOptionalRebuild(IndexTable table) {
    try {
      rebuildTable(table);
    } catch (IOException exception) {
      LOGGER.warn(
          "postponing the rebuild of {} until the next scrub: {}",
          table.getPath(),
          exception.getMessage());
    } finally {
      table.setOptionalRebuildRequested(false);
    }
  }

  /** Returns false if the store is closing. */
  private boolean rebuildTable(IndexTable table) throws IOException {
    LOGGER.error("index table {} is corrupt or unreadable; rebuilding it", table.getPath());
    Disk disk = segments.disk();
    disk.createDirectory(directory.getRebuildDirectory());
    try (MergeTree scratchTree =
        tree.createTreeBefore(table, new TableFiles(directory.getRebuildDirectory(), disk))) {
      if (!replaySegments(table.getSegmentRange(), scratchTree)) {
        return false;
      }
      tree.replaceTable(table, scratchTree);
      LOGGER.info("index table {} is rebuilt", table.getPath());
      return true;
    } finally {
      directory.deleteRebuildDirectory();
    }
  }

  /** The next seal would start a run too, but it can be days away. */
  private void scheduleRetry() {
    if (isRetryScheduled.compareAndSet(false, true)) {
      delayedExecutor.execute(
          () -> {
            isRetryScheduled.set(false);
            scheduleRun();
          });
    }
  }

  private boolean replaySegments(IndexTable.SegmentRange range, MergeTree scratchTree)
      throws IOException {
    ChainIndex chain = new ChainIndex(scratchTree);
    Set<BlockId> unindexedBlocks = new HashSet<>(chain.listUnindexedBlocks());
    SummaryTables summaries = new SummaryTables(directory, segments);
    try (BlockIndex blocks = new BlockIndex(scratchTree, chain, segments, _ -> null)) {
      LogRecovery recovery = new LogRecovery(segments, segments.disk(), scratchTree, chain, blocks);
      for (int segment = range.first(); segment <= range.last(); segment++) {
        if (isClosing) {
          return false;
        }
        int nextSegment = summaries.restoreTable(scratchTree, chain, segment, range.last() + 1);
        if (nextSegment > segment) {
          unindexedBlocks.addAll(chain.listUnindexedBlocks());
          segment = nextSegment - 1;
          continue;
        }
        SegmentScanner scanner = recovery.replaySegment(segment, true, chainId);
        List<BlockId> unreadIds =
            chain.listUnindexedBlocks().stream()
                .filter(id -> !unindexedBlocks.contains(id))
                .toList();
        for (BlockId id : unreadIds) {
          if (blocks.isAwaitingArchive(id)) {
            throw new ArchiveUnavailableException(
                "segment " + segment + " commits a block that the archive does not supply");
          }
        }
        // The later tables were written without knowledge of this damage.
        if (!scanner.isAtEndMarker() || !unreadIds.isEmpty()) {
          throw new IOException(
              "cannot rebuild an index table, because "
                  + segments.findPath(segment)
                  + " is damaged too");
        }
        chain.finishSegment();
        scratchTree.saveOldestSegment();
        scratchTree.mergeTables();
      }
      return true;
    }
  }
}
