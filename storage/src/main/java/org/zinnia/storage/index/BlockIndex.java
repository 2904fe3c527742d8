package org.zinnia.storage.index;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.storage.disk.StorageMetrics;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.SegmentFiles;

/** Finds the blocks of all branches by id, and caches recent ones. */
public final class BlockIndex implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockIndex.class);
  private static final int WRITTEN_CACHE_BYTES = 8 << 20;
  private static final int READ_CACHE_BYTES = 8 << 20;

  /** An estimate of the heap for a block's header and certificate. */
  private static final int BLOCK_OVERHEAD_BYTES = 4096;

  private record Location(long position, int length, BlockHeader header) implements Encodable {
    static Location read(ByteReader reader) {
      return new Location(reader.readLong(), reader.readInt(), BlockHeader.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(position).writeInt(length).write(header);
    }
  }

  private final BlockPrefetcher prefetcher = new BlockPrefetcher();
  private final MergeTree tree;
  private final SegmentFiles files;
  private final StorageMetrics metrics;
  private final LongFunction<@Nullable LogRecord> queuedRecords;
  private final Set<Long> corruptPositions = ConcurrentHashMap.newKeySet();

  // Two caches, so that a peer that fetches old blocks does not evict the newest ones.
  private final BoundedCache<BlockId, FullBlock> writtenBlocks =
      new BoundedCache<>(WRITTEN_CACHE_BYTES, BlockIndex::estimateHeapBytes);
  private final BoundedCache<BlockId, FullBlock> readBlocks =
      new BoundedCache<>(READ_CACHE_BYTES, BlockIndex::estimateHeapBytes);

  public BlockIndex(
      MergeTree tree,
      SegmentFiles files,
      StorageMetrics metrics,
      LongFunction<@Nullable LogRecord> queuedRecords) {
    this.tree = tree;
    this.files = files;
    this.metrics = metrics;
    this.queuedRecords = queuedRecords;
  }

  public void addBlock(BlockId id, FullBlock block, LogRecord record) {
    tree.putValue(
        IndexKeys.createBlockKey(id),
        new Location(record.position(), record.getLength(), block.getHeader()).encode());
    writtenBlocks.putValue(id, block);
  }

  public @Nullable BlockHeader findHeader(BlockId id) {
    FullBlock block = writtenBlocks.getValue(id);
    if (block != null) {
      return block.getHeader();
    }
    Location location = findLocation(id);
    return location == null ? null : location.header();
  }

  public @Nullable FullBlock findBlock(BlockId id) {
    FullBlock block = writtenBlocks.getValue(id);
    if (block == null) {
      block = readBlocks.getValue(id);
    }
    if (block == null) {
      block = prefetcher.takeBlock(id);
    }
    if (block != null) {
      return block;
    }
    Location location = findLocation(id);
    block = location == null ? null : readBlock(id, location);
    if (block != null) {
      readBlocks.putValue(id, block);
    }
    return block;
  }

  public void prefetchBlock(BlockId id) {
    Location location =
        writtenBlocks.getValue(id) == null && readBlocks.getValue(id) == null
            ? findLocation(id)
            : null;
    if (location != null) {
      prefetcher.startRead(id, location.length(), () -> readBlock(id, location));
    }
  }

  @Override
  public void close() {
    prefetcher.close();
  }

  private @Nullable Location findLocation(BlockId id) {
    byte[] value = tree.findValue(IndexKeys.createBlockKey(id));
    Location location = value == null ? null : ByteReader.decode(value, Location::read);
    return location == null || corruptPositions.contains(location.position()) ? null : location;
  }

  private @Nullable FullBlock readBlock(BlockId id, Location location) {
    LogRecord record = readRecord(location);
    if (record != null && record.getType() == LogRecord.Type.BLOCK) {
      ByteReader reader = record.createPayloadReader();
      if (BlockId.read(reader).equals(id)) {
        return FullBlock.read(reader);
      }
    }
    if (corruptPositions.add(location.position())) {
      metrics.corruptionCount.increment();
      LOGGER.error(
          "block at height {} is corrupt or missing in {} at offset {}; it reads as absent",
          id.height(),
          files.findPath(LogRecord.getSegment(location.position())),
          LogRecord.getOffset(location.position()));
    }
    return null;
  }

  private @Nullable LogRecord readRecord(Location location) {
    LogRecord record = queuedRecords.apply(location.position());
    try {
      return record != null ? record : files.readRecord(location.position(), location.length());
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read the block at height " + location.header().height(), exception);
    }
  }

  private static int estimateHeapBytes(FullBlock block) {
    return BLOCK_OVERHEAD_BYTES + block.getOutcomes().length * Entry.LENGTH;
  }
}
