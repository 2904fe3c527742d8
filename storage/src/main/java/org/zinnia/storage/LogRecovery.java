package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.index.BlockIndex;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.IndexKeys;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.index.SummaryTables;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;

/**
 * Applies the segments that no table covers to the indexes, and cuts the log to its valid prefix.
 */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  /** A read-only store cannot save tables, so it holds their content in the heap. */
  private static final int MAXIMUM_READ_ONLY_SEGMENT_COUNT = 32;

  private final SegmentFiles files;
  private final Disk disk;
  private final MergeTree tree;
  private final ChainIndex chain;
  private final BlockIndex blocks;
  private final int lastSegment;

  LogRecovery(SegmentFiles files, Disk disk, MergeTree tree, ChainIndex chain, BlockIndex blocks)
      throws IOException {
    this.files = files;
    this.disk = disk;
    this.tree = tree;
    this.chain = chain;
    this.blocks = blocks;
    NavigableSet<Integer> segments = files.listSegments();
    lastSegment = segments.isEmpty() ? 0 : segments.last();
  }

  /** Returns the scanner that stopped at the end of the valid prefix. */
  SegmentScanner replayLog(
      int firstSegment, Digest chainId, boolean isWritable, SummaryTables summaries)
      throws IOException {

    if (!isWritable && lastSegment - firstSegment >= MAXIMUM_READ_ONLY_SEGMENT_COUNT) {
      throw new IOException(
          "segments "
              + firstSegment
              + ".."
              + lastSegment
              + " of "
              + files.logDirectory()
              + " have no index; start the replica once to rebuild it");
    }
    for (int segment = firstSegment; ; segment++) {
      int nextSegment =
          isWritable ? summaries.restoreTable(tree, chain, segment, lastSegment) : segment;
      if (nextSegment > segment) {
        tree.mergeTables();
        segment = nextSegment - 1;
        continue;
      }
      SegmentScanner scanner = replaySegment(segment, segment < lastSegment, chainId);
      if (segment == lastSegment || !scanner.isAtEndMarker()) {
        return scanner;
      }
      chain.finishSegment();
      if (isWritable) {
        tree.saveOldestSegment();
        tree.mergeTables();
      }
    }
  }

  /** Applies the valid prefix of one segment, and returns the scanner that stopped after it. */
  SegmentScanner replaySegment(int segment, boolean isSealed, Digest chainId) throws IOException {
    SegmentScanner scanner;
    try {
      scanner =
          SegmentScanner.scanSegment(
              files, segment, isSealed, record -> applyRecord(record, chainId));
    } catch (ArchiveUnavailableException exception) {
      // The log is not cut here: with a wrong archive_url, every object appears lost.
      throw exception.isObjectLost()
          ? new ArchiveUnavailableException(
              describeDoubleLoss(files, segment, exception), exception)
          : exception;
    }
    if (scanner.getSkippedBlockCount() > 0) {
      disk.getMetrics().corruptionCount.add(scanner.getSkippedBlockCount());
      LOGGER.error(
          "{} has {} corrupt blocks; they are fetched again",
          files.findPath(segment),
          scanner.getSkippedBlockCount());
    }
    return scanner;
  }

  /** Only a segment and its index have its commits and documents, which no peer can supply. */
  static String describeDoubleLoss(SegmentFiles files, int segment, IOException cause) {
    return "both %s and its index table are lost (%s); check archive_url and put the segment back, or else replace the data directory with 'zinnia backup restore' or 'zinnia node rejoin', as the runbook describes for a corrupt or lost disk"
        .formatted(files.findPath(segment), cause.getMessage());
  }

  RecoveryReport createReport(SegmentScanner scanner) throws IOException {
    long discardedBytes = scanner.countUnreadBytes();
    for (int segment : listLaterSegments(scanner)) {
      discardedBytes += Files.size(files.findPath(segment));
    }
    if (!scanner.isAtCorruption()) {
      return new RecoveryReport(discardedBytes, null);
    }
    disk.getMetrics().corruptionCount.increment();
    LOGGER.error(
        "log in {} is corrupt in {}; the {} bytes from there are not used",
        files.logDirectory(),
        scanner.describePosition(),
        discardedBytes);
    return new RecoveryReport(discardedBytes, scanner.describePosition());
  }

  /**
   * Replaces the scanner's segment by a copy of its valid prefix. The copy is needed even without
   * damage: the file may be hard-linked, and after a failed fsync the page cache may hold bytes
   * that never reach the disk. After corruption the previous files are kept under other names.
   */
  void repairLog(SegmentScanner scanner, RecoveryReport report) throws IOException {
    int segment = LogRecord.getSegment(scanner.getEndPosition());
    Path previousPath = files.findPath(segment);
    if (report.corruption() != null) {
      String suffix = SegmentFiles.DISCARDED_SUFFIX + System.currentTimeMillis();
      disk.copyFile(previousPath, Path.of(previousPath + suffix));
      // Before its successors are renamed, so that the segment is still scanned as sealed.
      disk.replaceFile(files.getLocalPath(segment), scanner::writeValidPrefix);
      for (int laterSegment : listLaterSegments(scanner).reversed()) {
        Path path = files.findPath(laterSegment);
        disk.renameFile(path, Path.of(path + suffix));
      }

    } else {
      disk.replaceFile(files.getLocalPath(segment), scanner::writeValidPrefix);
    }
    // Also without corruption, because an earlier repair may have been interrupted before this
    // step.
    files.deleteDiscardedCopy(segment);
  }

  private List<Integer> listLaterSegments(SegmentScanner scanner) {
    return IntStream.rangeClosed(LogRecord.getSegment(scanner.getEndPosition()) + 1, lastSegment)
        .filter(segment -> Files.exists(files.findPath(segment)))
        .boxed()
        .toList();
  }

  private void applyRecord(LogRecord record, Digest chainId) throws IOException {
    ByteReader reader = record.createPayloadReader();
    switch (record.getType()) {
      case SEGMENT_START -> {
        if (reader.readByte() != DataDirectory.FORMAT_VERSION
            || !Digest.read(reader).equals(chainId)) {
          throw new IOException(
              files.findPath(LogRecord.getSegment(record.position()))
                  + " has another chain id or format version");
        }
      }
      case BLOCK, COMPACT_BLOCK -> {
        BlockId id = BlockId.read(reader);
        FullBlock block = record.readBlock(reader);
        blocks.addBlock(id, block, record.position(), record.getLength());
        chain.restoreEntries(id, block);
      }
      case COMMIT -> {
        BlockId id = BlockId.read(reader);
        chain.commitBlock(id, blocks.findBlock(id));
      }
      case RESET -> {
        BlockId id = BlockId.read(reader);
        chain.resetChain(id, blocks.findBlock(id), MerkleFrontier.read(reader), record.position());
      }
      case BACKFILL -> {
        BlockId id = BlockId.read(reader);
        chain.backfillBlock(id, blocks.findBlock(id));
      }
      case JOIN -> chain.joinReplacedChain();
      case ROLLBACK -> chain.rollBack(reader.readLong());
      case DOCUMENT ->
          tree.putValue(
              IndexKeys.createDocumentKey(reader.readString("name", IndexKeys.MAXIMUM_LENGTH)),
              reader.readSizedBytes("content", LogRecord.MAXIMUM_PAYLOAD_BYTES));
      case SEGMENT_END -> throw new IllegalStateException("a scanner stops before the end marker");
    }
  }
}
