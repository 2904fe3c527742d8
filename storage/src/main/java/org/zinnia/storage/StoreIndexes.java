package org.zinnia.storage;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.index.BlockIndex;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.index.SummaryTables;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;

/**
 * The indexes of a store, as its saved tables and the rest of its log give them at the start.
 *
 * @param recoveredPosition the end of the log
 * @param hasSkippedBlock whether the recovery has passed over a corrupt block
 */
record StoreIndexes(
    MergeTree tree,
    ChainIndex chain,
    BlockIndex blocks,
    RecoveryReport report,
    long recoveredPosition,
    boolean hasSkippedBlock) {
  /** If {@code isWritable}, it also repairs the log and deletes the files that do not match it. */
  static StoreIndexes recoverIndexes(
      StoreFiles files,
      boolean isWritable,
      Closer resources,
      Runnable onCorruptTable,
      LongFunction<@Nullable LogRecord> queuedRecords)
      throws IOException {
    DataDirectory directory = files.directory();
    SegmentFiles segments = files.segments();
    TableFiles tableFiles = new TableFiles(directory.getIndexDirectory(), files.disk());
    List<IndexTable> tables = tableFiles.openTables(segments);
    if (isWritable) {
      tables = files.sequences().retainCompleteTables(tables);
    }
    int indexedSegmentCount = TableFiles.countIndexedSegments(tables);
    MergeTree tree =
        resources.register(new MergeTree(tableFiles, files.sequences(), tables, onCorruptTable));
    if (isWritable) {
      resources.<Closeable>register(tree::deleteCorruptTables);
      tableFiles.deleteOtherTables(tables);
      files.sequences().deleteFiles(indexedSegmentCount, Integer.MAX_VALUE);
    }
    ChainIndex chain = new ChainIndex(tree);
    BlockIndex blocks = resources.register(new BlockIndex(tree, chain, segments, queuedRecords));
    LogRecovery recovery = new LogRecovery(segments, files.disk(), tree, chain, blocks);
    SummaryTables summaries = new SummaryTables(directory, segments);
    SegmentScanner scanner =
        recovery.replayLog(indexedSegmentCount, files.chainId(), isWritable, summaries);
    blocks.checkUnindexedBlocks();
    RecoveryReport report = recovery.createReport(scanner);
    long endPosition = scanner.getEndPosition();
    if (isWritable) {
      directory.deleteRebuildDirectory();
      files.snapshots().deleteSnapshotsAfter(endPosition);
      summaries.deleteSummariesFrom(LogRecord.getSegment(endPosition));
      recovery.repairLog(scanner, report);
    }
    return new StoreIndexes(
        tree, chain, blocks, report, endPosition, scanner.getSkippedBlockCount() > 0);
  }
}
