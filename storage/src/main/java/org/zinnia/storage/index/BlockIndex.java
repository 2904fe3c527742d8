package org.zinnia.storage.index;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.storage.archive.ArchiveUnavailableException;
import org.zinnia.storage.disk.StorageMetrics;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;

/** Finds the blocks of all branches by id, and caches recent ones. */
public final class BlockIndex implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockIndex.class);

  /** An estimate of the heap for a block's header and certificate. */
  private static final int BLOCK_OVERHEAD_BYTES = 4096;

  /** What a read does with a block that is in an unavailable archive, and may be intact there. */
  private enum OutagePolicy {
    FETCH_AGAIN,
    IGNORE
  }

  /** Only the location of a content-only block has a byte after the header. */
  private record Location(long position, int length, BlockHeader header, boolean isContentOnly)
      implements Encodable {
    static Location decode(byte[] value) {
      ByteBuffer buffer = ByteBuffer.wrap(value);
      ByteReader reader = new ByteReader(buffer);
      return new Location(
          reader.readLong(), reader.readInt(), BlockHeader.read(reader), buffer.hasRemaining());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(position).writeInt(length).write(header);
      if (isContentOnly) {
        writer.writeBoolean(true);
      }
    }
  }

  private final BlockPrefetcher prefetcher = new BlockPrefetcher();
  private final MergeTree tree;
  private final ChainIndex chain;
  private final SegmentFiles files;
  private final StorageMetrics metrics;
  private final LongFunction<@Nullable LogRecord> queuedRecords;
  private final DamagedBlocks damagedBlocks = new DamagedBlocks();
  private final BatchLocations batchLocations;

  private final UncommittedBlocks uncommittedBlocks =
      new UncommittedBlocks(BlockIndex::estimateHeapBytes);

  // Two caches, so that a peer that fetches old blocks does not evict the newest ones.
  private final BoundedCache<BlockId, FullBlock> writtenBlocks =
      new BoundedCache<>(HeapShare.WRITTEN_BLOCKS::getBytes, BlockIndex::estimateHeapBytes);
  private final BoundedCache<BlockId, FullBlock> readBlocks =
      new BoundedCache<>(HeapShare.READ_BLOCKS::getBytes, BlockIndex::estimateHeapBytes);
  private final BoundedCache<BlockId, FullBlock> contentBlocks =
      new BoundedCache<>(HeapShare.CONTENT_BLOCKS::getBytes, BlockIndex::estimateHeapBytes);

  public BlockIndex(
      MergeTree tree,
      ChainIndex chain,
      SegmentFiles files,
      LongFunction<@Nullable LogRecord> queuedRecords) {
    this.tree = tree;
    this.files = files;
    this.chain = chain;
    this.metrics = files.disk().getMetrics();
    this.queuedRecords = queuedRecords;
    batchLocations = new BatchLocations(files);
  }

  public void addBlock(BlockId id, FullBlock block, long position, int length) {
    tree.putValue(
        IndexKeys.createBlockKey(id),
        new Location(position, length, block.getHeader(), block.isContentOnly()).encode());
    evictBlock(id);
    (block.isContentOnly() ? contentBlocks : writtenBlocks).putValue(id, block);
    if (!block.isContentOnly()) {
      uncommittedBlocks.offerBlock(id, block, chain.getState().getTipHeight());
    }
    damagedBlocks.removeBlock(id);
  }

  /** For a record that ends with the block's batches, at the log position {@code end}. */
  public void addBatchLocations(BlockId id, FullBlock block, long end) {
    batchLocations.addBlock(id, block, end);
  }

  /** Returns null unless the block is recent. No checksum covers the result. */
  public @Nullable Batch findUncheckedBatch(BlockId id, int batchIndex) {
    FullBlock block = findWrittenBlock(id);
    if (block == null) {
      return batchLocations.readBatch(id, batchIndex);
    }
    return batchIndex < block.batches().size() ? block.batches().get(batchIndex) : null;
  }

  public @Nullable BlockHeader findHeader(BlockId id) {
    FullBlock block = findWrittenBlock(id);
    if (block != null) {
      return block.getHeader();
    }
    Location location = findLocation(id);
    return location == null ? null : location.header();
  }

  public boolean hasBlock(BlockId id) {
    return findHeader(id) != null && damagedBlocks.findDamage(id) == null;
  }

  public boolean hasWholeBlock(BlockId id) {
    Location location = findLocation(id);
    return location != null && !location.isContentOnly() && damagedBlocks.findDamage(id) == null;
  }

  /**
   * Indexes the entries that a rebuild had to skip, or lists their blocks as damaged. Call this at
   * the start.
   */
  public void checkUnindexedBlocks() {
    for (BlockId id : chain.listUnindexedBlocks()) {
      FullBlock block = findBlock(id);
      if (block != null) {
        chain.restoreEntries(id, block);
      }
    }
  }

  /** Returns the blocks whose records {@code table} locates in {@code segment}. */
  public static List<BlockId> listBlocks(IndexTable table, int segment) throws IOException {
    List<BlockId> ids = new ArrayList<>();
    IndexTable.Cursor cursor = table.new Cursor();
    for (byte[] key = cursor.getKey(); key != null; key = cursor.getKey()) {
      byte[] value = cursor.removeValue();
      if (IndexKeys.isBlockKey(key)
          && LogRecord.getSegment(ByteBuffer.wrap(value).getLong()) == segment) {
        ids.add(IndexKeys.parseBlockKey(key));
      }
    }
    return ids;
  }

  public List<BlockId> listDamagedBlocks(int limit) {

    return damagedBlocks.listBlocks(limit);
  }

  /** Returns the segment in which a read found the block damaged, or -1. */
  public int findDamagedSegment(BlockId id) {
    DamagedBlocks.Damage damage = damagedBlocks.findDamage(id);
    return damage == null
            || damage.cause() != StoreRead.Cause.DAMAGED
            || damage.position() == DamagedBlocks.NO_POSITION
        ? -1
        : LogRecord.getSegment(damage.position());
  }

  public boolean isInMissingArchive(BlockId id) {
    Location location = findLocation(id);
    try {
      return location != null
          && (files.isInObjectStore(LogRecord.getSegment(location.position()))
              ? findDamagedSegment(id) < 0
              : findCause(location) == StoreRead.Cause.ARCHIVE_MISSING);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list the segments", exception);
    }
  }

  /** Like {@link #isInMissingArchive}, but false if the object store has lost the record. */
  public boolean isAwaitingArchive(BlockId id) throws IOException {
    Location location = findLocation(id);
    return location != null
        && isInMissingArchive(id)
        && !files
            .archive()
            .isRangeLost(
                files.getLocalPath(LogRecord.getSegment(location.position())),
                LogRecord.getOffset(location.position()),
                location.length());
  }

  /** Makes the next read of the block use the disk. */
  public void evictBlock(BlockId id) {
    uncommittedBlocks.removeBlock(id);
    writtenBlocks.removeValue(id);
    readBlocks.removeValue(id);
    contentBlocks.removeValue(id);
    prefetcher.discardRead(id);
  }

  /** Returns whether the newest record of the block is in {@code segment}. */
  public boolean isLocatedIn(BlockId id, int segment) {
    Location location = findLocation(id);
    return location != null && LogRecord.getSegment(location.position()) == segment;
  }

  /** Returns null if the block is not stored or is unreadable. */
  public @Nullable FullBlock findBlock(BlockId id) {
    return findBlock(id, OutagePolicy.FETCH_AGAIN);
  }

  /** Like {@link #findBlock(BlockId)}, but an outage of the archive lists no block as damaged. */
  public boolean checkBlock(BlockId id) {
    return findBlock(id, OutagePolicy.IGNORE) != null;
  }

  private @Nullable FullBlock findBlock(BlockId id, OutagePolicy policy) {
    FullBlock block = findWrittenBlock(id);
    if (block == null) {
      block = readBlocks.getValue(id);
    }
    if (block == null) {
      block = prefetcher.takeBlock(id);
    }
    // A concurrent read can have cached a content-only block after its replacement.
    if (block != null && !(block.isContentOnly() && hasWholeBlock(id))) {
      return block;
    }
    Location location = findLocation(id);
    if (location == null) {
      if (id.equals(chain.findCommittedId(id.height()))) {
        recordUnindexedBlock(id);
      }
      return null;
    }
    DamagedBlocks.Damage damage = damagedBlocks.findDamage(id);
    // A defective sector can take seconds to fail again, but an archive can come back.
    return damage != null && damage.cause() == StoreRead.Cause.DAMAGED
        ? null
        : readAndCacheBlock(id, location, policy);
  }

  public boolean isArchiveRepairBudgetExhausted() {
    return damagedBlocks.isArchiveRepairBudgetExhausted();
  }

  /** Lets more archived blocks be fetched again. Call it only if the archive accepts files. */
  public void renewArchiveRepairBudget() {
    damagedBlocks.renewArchiveRepairBudget();
  }

  public void prefetchBlock(BlockId id, boolean needsDigests) {
    Location location =
        findWrittenBlock(id) == null && readBlocks.getValue(id) == null ? findLocation(id) : null;
    if (location != null) {
      prefetcher.startRead(
          id,
          Math.max(location.length(), location.header().resultCount() * Entry.LENGTH),
          () -> {
            FullBlock block = readBlock(id, location, OutagePolicy.FETCH_AGAIN);
            return needsDigests ? hashBatches(block) : block;
          });
    }
  }

  /** Caches in the background the archived index pages that the search for an entry needs. */
  public void prefetchEntryHeight(int gatewayId, long sequence) {
    prefetcher.startArchiveRead(
        Map.entry(gatewayId, sequence), () -> chain.findEntryHeight(gatewayId, sequence));
  }

  @Override
  public void close() {
    prefetcher.close();
  }

  private @Nullable FullBlock findWrittenBlock(BlockId id) {
    FullBlock block = writtenBlocks.getValue(id);
    block = block != null ? block : uncommittedBlocks.findBlock(id);
    return block != null ? block : contentBlocks.getValue(id);
  }

  private @Nullable Location findLocation(BlockId id) {
    byte[] value = tree.findValue(IndexKeys.createBlockKey(id));
    return value == null ? null : Location.decode(value);
  }

  private @Nullable FullBlock readAndCacheBlock(
      BlockId id, Location location, OutagePolicy policy) {
    FullBlock block = readBlock(id, location, policy);
    if (block != null) {
      readBlocks.putValue(id, block);
    }
    return block;
  }

  private @Nullable FullBlock readBlock(BlockId id, Location location, OutagePolicy policy) {
    try {
      LogRecord queued = queuedRecords.apply(location.position());
      LogRecord record =
          queued != null ? queued : files.readRecord(location.position(), location.length());
      if (record != null && record.getType().isBlock()) {
        ByteReader reader = record.createPayloadReader();
        if (BlockId.read(reader).equals(id)) {
          damagedBlocks.removeBlock(id);
          return record.readBlock(reader);
        }
      }
      StoreRead.Cause cause = findCause(location);
      if (cause == StoreRead.Cause.DAMAGED || policy == OutagePolicy.FETCH_AGAIN) {
        recordDamage(id, location, cause);
      }
      return null;
    } catch (ArchiveUnavailableException.WaitForbiddenException _) {
      prefetcher.startArchiveRead(id, () -> readAndCacheBlock(id, location, policy));
      return null;
    } catch (ArchiveUnavailableException exception) {
      if (exception.isObjectLost() || policy == OutagePolicy.FETCH_AGAIN) {
        recordDamage(id, location, StoreRead.Cause.ARCHIVE_MISSING);
      }
      return null;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the block at height " + id.height(), exception);
    }
  }

  private StoreRead.Cause findCause(Location location) throws IOException {
    return files.isInMissingArchive(LogRecord.getSegment(location.position()))
        ? StoreRead.Cause.ARCHIVE_MISSING
        : StoreRead.Cause.DAMAGED;
  }

  private void recordDamage(BlockId id, Location location, StoreRead.Cause cause) {
    if (!damagedBlocks.addBlock(id, location.position(), location.length(), cause)) {
      return;
    }
    // The writer can have stored the block again during the read.
    if (!location.equals(findLocation(id))) {
      damagedBlocks.removeBlock(id);
    } else if (cause == StoreRead.Cause.DAMAGED) {
      metrics.corruptionCount.increment();
      LOGGER.error(
          "block at height {} is corrupt, unreadable or missing in {} at offset {}",
          id.height(),
          files.findPath(LogRecord.getSegment(location.position())),
          LogRecord.getOffset(location.position()));
      // Damage is seldom confined to one record. Each damaged neighbor continues the search.
      prefetcher.runTask(
          () -> {
            checkCommittedBlock(id.height() - 1);
            checkCommittedBlock(id.height() + 1);
          });
    }
  }

  private void checkCommittedBlock(long height) {
    BlockId id = chain.findCommittedId(height);
    Location location = id == null ? null : findLocation(id);
    if (id != null && location != null && damagedBlocks.findDamage(id) == null) {
      readBlock(id, location, OutagePolicy.FETCH_AGAIN);
    }
  }

  private void recordUnindexedBlock(BlockId id) {
    if (damagedBlocks.addBlock(id, DamagedBlocks.NO_POSITION, 0, StoreRead.Cause.DAMAGED)
        && findLocation(id) != null) {
      damagedBlocks.removeBlock(id);
    }
  }

  /** The core needs the digests of the batches that it executes. */
  private static @Nullable FullBlock hashBatches(@Nullable FullBlock block) {
    if (block != null && !block.isContentOnly() && !block.getHeader().hasFlag(BlockHeader.REPLAY)) {
      block.batches().forEach(Batch::getDigest);
    }
    return block;
  }

  private static int estimateHeapBytes(FullBlock block) {
    int entryLength = block.isContentOnly() ? Entry.UNSIGNED_LENGTH : Entry.LENGTH;
    return BLOCK_OVERHEAD_BYTES + block.getOutcomes().length * entryLength;
  }
}
