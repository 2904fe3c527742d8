package org.zinnia.storage.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.storage.log.SegmentFiles;

/** Where the batches of the recently written blocks are in the log. Thread-safe. */
final class BatchLocations {
  private static final int OVERHEAD_BYTES = 160;

  /** The log position of each batch, and then that of the last one's end. */
  private final BoundedCache<BlockId, long[]> positions =
      new BoundedCache<>(
          HeapShare.BATCH_LOCATIONS::getBytes, block -> OVERHEAD_BYTES + Long.BYTES * block.length);

  private final SegmentFiles files;

  BatchLocations(SegmentFiles files) {
    this.files = files;
  }

  /** The encoding of {@code block} ends with its batches, at the log position {@code end}. */
  void addBlock(BlockId id, FullBlock block, long end) {
    List<Batch> batches = block.batches();
    long[] starts = new long[batches.size() + 1];
    starts[batches.size()] = end;
    for (int index = batches.size() - 1; index >= 0; index--) {
      starts[index] = starts[index + 1] - batches.get(index).getEncodedLength();
    }
    positions.removeValue(id);
    positions.putValue(id, starts);
  }

  /** Returns null if its location is unknown or unreadable. No checksum covers the result. */
  @Nullable Batch readBatch(BlockId id, int batchIndex) {
    long[] starts = positions.getValue(id);
    if (starts == null || batchIndex + 1 >= starts.length) {
      return null;
    }
    byte[] bytes = new byte[(int) (starts[batchIndex + 1] - starts[batchIndex])];
    try {
      return files.tryReadBytes(starts[batchIndex], bytes)
          ? ByteReader.decode(bytes, Batch::read)
          : null;
    } catch (IOException | InvalidDataException _) {
      // The caller then reads the whole block, which reports the cause.
      return null;
    }
  }
}
