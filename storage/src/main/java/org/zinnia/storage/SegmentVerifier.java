package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.index.BlockIndex;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.SummaryTables;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;
import org.zinnia.storage.log.SegmentScanner;

/** Reads every record of a backup's log. It accepts damage only where the store has repaired it. */
final class SegmentVerifier {
  private SegmentVerifier() {}

  /** Returns a description unless valid records fill the whole newest segment. */
  static @Nullable String findTailDamage(DataDirectory backup, SegmentFiles files)
      throws IOException {
    int segment = files.listSegments().last();
    SegmentScanner scanner = SegmentScanner.scanSegment(files, segment, false);
    return LogRecord.getOffset(scanner.getEndPosition()) == Files.size(files.getLocalPath(segment))
        ? null
        : "backup " + backup.root() + " is corrupt in " + scanner.describePosition();
  }

  static void verifySegments(DataDirectory backup, Disk disk, Consumer<Progress> progress)
      throws IOException {
    SegmentFiles files = new SegmentFiles(new Archive(disk, null), backup.getLogDirectory());
    NavigableSet<Integer> segments = files.listSegments();
    Map<Integer, Boolean> hasOnlyDamagedBlocks = new TreeMap<>();
    for (int segment : segments.headSet(segments.last())) {
      progress.accept(new Progress("Checking segments", segment, segments.last()));
      SegmentScanner scanner = SegmentScanner.scanSegment(files, segment, true);
      if (!scanner.isAtEndMarker() || scanner.getSkippedBlockCount() > 0) {
        hasOnlyDamagedBlocks.put(segment, scanner.isAtEndMarker());
      }
    }
    Integer segment =
        hasOnlyDamagedBlocks.isEmpty()
            ? null
            : findUnrepairedSegment(backup, files, hasOnlyDamagedBlocks);
    if (segment != null) {
      throw new IOException(
          "backup " + backup.root() + " is corrupt in segment " + SegmentFiles.createName(segment));
    }
  }

  /** {@code hasOnlyDamagedBlocks} has an entry for each damaged segment. */
  static @Nullable Integer findUnrepairedSegment(
      DataDirectory directory, SegmentFiles files, Map<Integer, Boolean> hasOnlyDamagedBlocks)
      throws IOException {
    SummaryTables summaries = new SummaryTables(directory, files);
    List<IndexTable> tables =
        new TableFiles(directory.getIndexDirectory(), files.disk()).openTables(files);
    try (FileChainStore store =
        FileChainStore.openReadOnly(directory.root(), files.archive().getLocation())) {
      for (Map.Entry<Integer, Boolean> damage : hasOnlyDamagedBlocks.entrySet()) {
        if (!isRepaired(store, tables, summaries, damage.getKey(), damage.getValue())) {
          return damage.getKey();
        }
      }
      return null;
    } finally {
      TableFiles.closeTables(tables);
    }
  }

  /**
   * A store never scans a segment that has a table, and reads only the blocks that the index
   * locates there.
   */
  private static boolean isRepaired(
      FileChainStore store,
      List<IndexTable> tables,
      SummaryTables summaries,
      int segment,
      boolean hasOnlyDamagedBlocks)
      throws IOException {
    boolean wasRepaired =
        RepairedSegments.loadSegments(store).get(segment) || summaries.coversSegment(segment);
    IndexTable table =
        tables.stream()
            .filter(candidate -> candidate.getSegmentRange().last() >= segment)
            .findFirst()
            .orElse(null);
    if (table == null || !(wasRepaired || hasOnlyDamagedBlocks)) {
      return false;
    }
    for (BlockId id : BlockIndex.listBlocks(table, segment)) {
      // No peer may hold a block that was never certified.
      boolean isRequired = !wasRepaired || id.equals(store.getCommittedId(id.height()));
      if (isRequired && store.getBlock(id) == null) {
        return false;
      }
    }
    return store.hasIndexedEveryBlock();
  }
}
