package org.zinnia.history.receipt;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** Finds results in stored blocks, through a cache of the blocks that it read last. Thread-safe. */
public final class ResultReader {
  /** About 55 MB with the results trees. */
  private static final int MAXIMUM_CACHE_WEIGHT = 1 << 18;

  /** The header, certificate and tables of a block weigh about as much as this many entries. */
  private static final int BLOCK_WEIGHT = 32;

  private static final int MAXIMUM_REFERENCE_COUNT = 16_384;

  /** The index of the committed chain by identity. */
  @FunctionalInterface
  public interface EntryLocator {
    /** Returns the height of the committed block that consumed the sequence number, or -1. */
    long findEntryHeight(int gatewayId, long sequence);
  }

  /** One leaf of a block's results tree. */
  public record Result(BlockResults block, int leafIndex) {
    public BlockHeader getHeader() {
      return block.getBlock().getHeader();
    }

    public EntryContent getContent() {
      return block.getContent(leafIndex);
    }

    public boolean hasSameContent(Result other) {
      return Arrays.equals(block.copyContent(leafIndex), other.block.copyContent(other.leafIndex));
    }

    public Outcome getOutcome() {
      return block.getOutcome(leafIndex);
    }

    public Receipt createReceipt(BlockProof proof) {
      return new Receipt(getContent(), getOutcome(), leafIndex, block.getPath(leafIndex), proof);
    }
  }

  private final BlockSource blocks;
  private final EntryLocator locator;
  private final BoundedCache<BlockId, BlockResults> cache =
      new BoundedCache<>(MAXIMUM_CACHE_WEIGHT, ResultReader::computeWeight);

  /**
   * Every block that was read, until the collector frees it. The feeds and lookups after a recovery
   * scan the same blocks at about the same time, and so share their results trees.
   */
  private final BoundedCache<BlockId, WeakReference<BlockResults>> references =
      new BoundedCache<>(MAXIMUM_REFERENCE_COUNT, _ -> 1);

  public ResultReader(BlockSource blocks, EntryLocator locator) {
    this.blocks = blocks;
    this.locator = locator;
  }

  /** Returns null if the block is not stored. */
  public @Nullable BlockResults readBlock(BlockId id) {
    BlockResults results = readWithoutCaching(id);
    if (results != null) {
      cache.putValue(id, results);
    }
    return results;
  }

  /**
   * Like {@link #readCommittedBlock}, for a long scan. Its blocks would evict the others, and stay
   * in the cache just long enough to reach the collector's old generation.
   */
  public @Nullable BlockResults scanCommittedBlock(long height) {
    BlockId id = blocks.getCommittedId(height);
    return id == null ? null : readWithoutCaching(id);
  }

  public @Nullable BlockResults readCommittedBlock(long height) {
    BlockId id = height < 0 ? null : blocks.getCommittedId(height);
    return id == null ? null : readBlock(id);
  }

  /** Returns the result that consumed the sequence number on the committed chain, or null. */
  public @Nullable Result findCommittedResult(int gatewayId, long sequence) {
    BlockResults block = readCommittedBlock(locator.findEntryHeight(gatewayId, sequence));
    int leafIndex = block == null ? -1 : block.findLeafIndex(gatewayId, sequence);
    return block == null || leafIndex < 0 ? null : new Result(block, leafIndex);
  }

  /**
   * Like {@link #findCommittedResult}, but throws {@link DataUnavailableException} where a missing
   * block would otherwise look like an unused sequence number.
   */
  public @Nullable Result requireCommittedResult(int gatewayId, long sequence) {
    Result result = findCommittedResult(gatewayId, sequence);
    long height = result == null ? locator.findEntryHeight(gatewayId, sequence) : -1;
    if (height >= 0) {
      throw new DataUnavailableException(
          "the committed block at height " + height + " is not readable");
    }
    return result;
  }

  private @Nullable BlockResults readWithoutCaching(BlockId id) {
    BlockResults cached = cache.getValue(id);
    WeakReference<BlockResults> reference = cached == null ? references.getValue(id) : null;
    cached = reference == null ? cached : reference.get();
    FullBlock block = cached == null ? blocks.getBlock(id) : null;
    if (block == null) {
      return cached;
    }
    BlockResults results = new BlockResults(block);
    references.removeValue(id);
    references.putValue(id, new WeakReference<>(results));
    return results;
  }

  private static int computeWeight(BlockResults block) {
    return BLOCK_WEIGHT + block.getBlock().getOutcomes().length;
  }
}
