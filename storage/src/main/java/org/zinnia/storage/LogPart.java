package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.IndexTable;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.index.TableFiles;
import org.zinnia.storage.log.SegmentFiles;

/** Lets several machines write consecutive parts of one generated log at the same time. */
public final class LogPart {
  /** A part of this many segments has one table, whose sequence buckets are in their own files. */
  public static final int SEGMENT_COUNT = MergeTree.SPLIT_SEGMENT_COUNT;

  private LogPart() {}

  /**
   * Opens a store in the empty {@code root} that continues a chain at {@code firstSegment}, a
   * positive multiple of {@link #SEGMENT_COUNT}. Once it is closed, all its files except the table
   * from segment 0 are those of a store that had written the earlier segments too.
   *
   * @param history the history tree up to and including {@code tip}
   */
  public static FileChainStore open(
      Path root,
      Digest chainId,
      StoreOptions options,
      int firstSegment,
      BlockId tip,
      MerkleFrontier history)
      throws IOException {
    DataDirectory directory = new DataDirectory(root);
    Disk disk = new Disk(FaultInjector.NONE);
    disk.createDirectory(root);
    directory.prepareLayout(disk, chainId);
    new TableFiles(directory.getIndexDirectory(), disk)
        .writeTable(
            new IndexTable.SegmentRange(0, firstSegment - 1),
            ChainIndex.createTipValues(tip, history))
        .close();
    Files.createFile(directory.getLogDirectory().resolve(SegmentFiles.createName(firstSegment)));
    // A store refuses a log without its oldest segment.
    Path placeholder = directory.getLogDirectory().resolve(SegmentFiles.createName(0));
    Files.createFile(placeholder);
    FileChainStore store = FileChainStore.open(root, chainId, options);
    Files.delete(placeholder);
    return store;
  }
}
