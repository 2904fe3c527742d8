package org.zinnia.history.receipt;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.EntryKey;

/**
 * An index by key of blocks that the store's indexes do not cover. The first lookup reads all the
 * blocks, and keeps 8 bytes for each entry. Thread-safe.
 */
public final class BlockKeyIndex {
  private static final int BLOCK_INDEX_BITS = 24;
  private static final long BLOCK_INDEX_MASK = (1L << BLOCK_INDEX_BITS) - 1;

  private final List<BlockId> blockIds;
  private final long seed;

  /** For each entry, the high bits of its key's hash and the index of its block; sorted. */
  private long @Nullable [] elements;

  /** {@code blockIds} are in ascending order. */
  public BlockKeyIndex(List<BlockId> blockIds) {
    this.blockIds = blockIds;
    seed = blockIds.isEmpty() ? 0 : blockIds.getLast().hash().word0();
  }

  /**
   * Returns an index of the committed blocks above {@code forkHeight} and up to {@code endHeight}.
   * Throws {@link DataUnavailableException}.
   */
  public static BlockKeyIndex ofCommittedBlocks(
      BlockSource blocks, long forkHeight, long endHeight) {
    return new BlockKeyIndex(
        LongStream.rangeClosed(forkHeight + 1, endHeight)
            .mapToObj(height -> requireCommittedId(blocks, height))
            .toList());
  }

  /** The same up to the first block after the replay of the change that closed {@code epoch}. */
  static BlockKeyIndex ofReplay(BlockSource blocks, int epoch, long forkHeight) {
    long height = forkHeight;
    BlockHeader header;
    do {
      header = blocks.requireHeader(requireCommittedId(blocks, ++height));
    } while (header.epoch() <= epoch || header.hasFlag(BlockHeader.REPLAY));
    return ofCommittedBlocks(blocks, forkHeight, height);
  }

  /** Returns false once a recovery has displaced the last block. */
  boolean isCommitted(BlockSource blocks) {
    return Branch.isCommitted(blocks, blockIds.getLast());
  }

  /** Returns the first result under {@code key}. Throws {@link DataUnavailableException}. */
  public ResultReader.@Nullable Result findResult(EntryKey key, ResultReader reader) {
    long[] sorted = getElements(reader.getBlocks());
    long prefix = computePrefix(key.owner(), key.id().high(), key.id().low());
    // No element equals the prefix, because block indexes are stored plus one.
    for (int position = -Arrays.binarySearch(sorted, prefix) - 1;
        position < sorted.length && (sorted[position] & ~BLOCK_INDEX_MASK) == prefix;
        position++) {
      BlockId id = blockIds.get((int) (sorted[position] & BLOCK_INDEX_MASK) - 1);
      BlockResults block = reader.readBlock(id);
      if (block == null) {
        throw new DataUnavailableException("the block at height " + id.height() + " is not stored");
      }
      ResultReader.Result result = block.findResult(key);
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  private static BlockId requireCommittedId(BlockSource blocks, long height) {
    BlockId id = blocks.getCommittedId(height);
    if (id == null) {
      throw new DataUnavailableException(
          "the replica does not hold the surviving block at height " + height + " yet");
    }
    return id;
  }

  private long computePrefix(int owner, long idHigh, long idLow) {
    return BlockResults.hashKey(seed, owner, idHigh, idLow) & ~BLOCK_INDEX_MASK;
  }

  private synchronized long[] getElements(BlockSource blocks) {
    if (elements == null) {
      LongArrayList list = new LongArrayList();
      for (int blockIndex = 0; blockIndex < blockIds.size(); blockIndex++) {
        long suffix = blockIndex + 1L;
        blocks
            .requireBlock(blockIds.get(blockIndex))
            .visitResults(
                (batch, index, _, _) ->
                    list.add(
                        computePrefix(
                                BlockResults.getOwner(batch, index),
                                batch.getIdHigh(index),
                                batch.getIdLow(index))
                            | suffix));
      }
      elements = list.toLongArray();
      Arrays.sort(elements);
    }
    return elements;
  }
}
