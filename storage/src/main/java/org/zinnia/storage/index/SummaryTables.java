package org.zinnia.storage.index;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.log.SegmentFiles;

/**
 * Copies of index tables, without their sequence numbers, that are kept with the log. A damaged
 * segment has lost commits and documents that no peer can supply, so a rebuild takes the summary of
 * its table instead of replaying that table's segments.
 */
public record SummaryTables(DataDirectory directory, SegmentFiles segments) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SummaryTables.class);
  private static final int MAXIMUM_BUFFERED_ENTRY_COUNT = 1 << 20;

  /** Returns the paths by first segment, and then by last segment. */
  public List<Path> listSummaries() throws IOException {
    return TableFiles.listTables(directory.getLogDirectory());
  }

  public boolean coversSegment(int segment) throws IOException {
    return listSummaries().stream()
        .anyMatch(path -> IndexTable.SegmentRange.parseName(path).containsSegment(segment));
  }

  public void saveSummary(IndexTable table) throws IOException {
    IndexTable.Cursor cursor = table.new Cursor();
    segments
        .disk()
        .replaceFile(
            directory.getLogDirectory().resolve(table.getSegmentRange().createName()),
            output -> {
              TableWriter writer = new TableWriter(output);
              for (byte[] key = cursor.getKey(); key != null; key = cursor.getKey()) {
                byte[] value = cursor.removeValue();
                if (!IndexKeys.isSequenceKey(key) && !IndexKeys.isPointerKey(key)) {
                  writer.addEntry(key, value);
                }
              }
              writer.finishTable();
            });
  }

  /** Deletes the summaries of segments whose numbers the log is about to use again. */
  public void deleteSummariesFrom(int segment) throws IOException {
    for (Path path : listSummaries()) {
      if (IndexTable.SegmentRange.parseName(path).last() >= segment) {
        Files.delete(path);
        segments.disk().syncPath(directory.getLogDirectory());
      }
    }
  }

  /**
   * Appends to {@code tree} the table of the longest intact summary that starts at {@code
   * firstSegment} and ends before {@code endSegment}. Returns the next segment to index, which is
   * {@code firstSegment} if there is no such summary. The caller deletes the rebuild directory.
   */
  public int restoreTable(MergeTree tree, ChainIndex chain, int firstSegment, int endSegment)
      throws IOException {
    for (Path path : listSummaries().reversed()) {
      IndexTable.SegmentRange range = IndexTable.SegmentRange.parseName(path);
      if (range.first() == firstSegment && range.last() < endSegment && verifySummary(path)) {
        try (IndexTable summary = new IndexTable(segments.disk(), path)) {
          appendTable(tree, summary);
        }
        chain.reloadState();
        return range.last() + 1;
      }
    }
    return firstSegment;
  }

  /** Deletes the summary and returns false if it is corrupt. */
  public boolean verifySummary(Path path) throws IOException {
    try (IndexTable summary = new IndexTable(segments.disk(), path)) {
      summary.verifyPages();
      return true;
    } catch (IndexTable.CorruptTableException exception) {
      segments.disk().getMetrics().corruptionCount.increment();
      LOGGER.error("{}; deleting it", exception.getMessage());
      Files.deleteIfExists(path);
      return false;
    }
  }

  /** Reads the sequence numbers from the blocks. The unreadable ones are listed as unindexed. */
  private void appendTable(MergeTree tree, IndexTable summary) throws IOException {
    segments.disk().createDirectory(directory.getRebuildDirectory());
    TableFiles scratchFiles = new TableFiles(directory.getRebuildDirectory(), segments.disk());
    MergeTree source = tree.createTreeWith(summary, scratchFiles);
    ChainIndex chain = new ChainIndex(source);
    try (source;
        BlockIndex blocks = new BlockIndex(source, chain, segments, _ -> null)) {
      IndexTable.Cursor cursor = summary.new Cursor();
      for (byte[] key = cursor.getKey(); key != null; key = cursor.getKey()) {
        BlockId id = findIndexedBlock(summary, key, cursor.removeValue());
        if (id != null && chain.hasCommit(id)) {
          FullBlock block = blocks.findBlock(id);
          if (block == null && blocks.isAwaitingArchive(id)) {
            throw new ArchiveUnavailableException(
                "the archive does not supply the block at height " + id.height());
          }
          chain.indexCommittedBlock(id, block);
        }
        if (source.getOpenSequences().getEntryCount() >= MAXIMUM_BUFFERED_ENTRY_COUNT
            || cursor.getKey() == null) {
          chain.finishSegment();
          source.saveOldestSegment();
          source.mergeTables();
        }
      }
      tree.appendTable(summary, source);
    }
  }

  /** A table has the entries of its commits, and of the older commits whose block it locates. */
  private static @Nullable BlockId findIndexedBlock(IndexTable summary, byte[] key, byte[] value)
      throws IOException {
    if (IndexKeys.isCommitKey(key)) {
      return new BlockId(IndexKeys.parseCommitKey(key), Digest.fromBytes(value, 0));
    }
    BlockId id = IndexKeys.isBlockKey(key) ? IndexKeys.parseBlockKey(key) : null;
    return id != null && summary.findValue(IndexKeys.createCommitKey(id.height())) == null
        ? id
        : null;
  }
}
