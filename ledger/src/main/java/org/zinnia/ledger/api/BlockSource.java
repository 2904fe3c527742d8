package org.zinnia.ledger.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/**
 * Read access to stored main-chain blocks. The {@code get} methods return null for whatever they
 * cannot supply, so no answer may take their null for absence: use a {@code read} or {@code
 * require} method.
 */
public interface BlockSource {
  /** How many blocks ahead of its position a sequential reader calls {@link #prefetchBlock}. */
  int PREFETCH_DISTANCE = 8;

  /** That part of the entry index is being fetched from an archive, so a later call may know. */
  long PENDING_HEIGHT = -2;

  /** Returns a block of any branch. */
  @Nullable FullBlock getBlock(BlockId id);

  @Nullable BlockHeader getHeader(BlockId id);

  /** Returns the id of the committed block at {@code height}. */
  @Nullable BlockId getCommittedId(long height);

  /** Returns the lowest committed height; 0 unless a backfill is outstanding. */
  default long getLowestHeight() {
    return 0;
  }

  /**
   * Returns the height of the committed block that consumed this sequence number, or -1 if there is
   * none or it is not indexed, or {@link #PENDING_HEIGHT}.
   */
  default long findEntryHeight(int gatewayId, long sequence) {
    return -1;
  }

  /** Hints that {@link #getBlock} follows soon for {@code id}. It changes no result. */
  default void prefetchBlock(@Nullable BlockId id) {}

  default @Nullable FullBlock getCommittedBlock(long height) {
    BlockId id = getCommittedId(height);
    return id == null ? null : getBlock(id);
  }

  /** Reads a block of any branch. */
  default StoreRead<FullBlock> readBlock(BlockId id) {
    FullBlock block = getBlock(id);
    if (block != null) {
      return new StoreRead.Present<>(block);
    }
    return getHeader(id) != null || id.equals(getCommittedId(id.height()))
        ? new StoreRead.Unavailable<>(
            StoreRead.Cause.DAMAGED, "the block at height " + id.height() + " is damaged")
        : readUnknownBlock(id.height());
  }

  /** The result is absent only above the committed tip. */
  default StoreRead<FullBlock> readCommittedBlock(long height) {
    BlockId id = getCommittedId(height);
    return id == null ? readUnknownBlock(height) : readBlock(id);
  }

  /** Returns a block that is known to exist, or throws {@link DataUnavailableException}. */
  default FullBlock requireBlock(BlockId id) {
    FullBlock block = readBlock(id).getIfPresent();
    if (block == null) {
      throw new DataUnavailableException(describeUnfetchedBlock(id.height()));
    }
    return block;
  }

  /**
   * Returns the header of a block that is known to exist, or throws {@link
   * DataUnavailableException}.
   */
  default BlockHeader requireHeader(BlockId id) {
    BlockHeader header = getHeader(id);
    return header != null ? header : requireBlock(id).getHeader();
  }

  private StoreRead<FullBlock> readUnknownBlock(long height) {
    return height >= 0 && height < getLowestHeight()
        ? new StoreRead.Unavailable<>(
            StoreRead.Cause.NOT_BACKFILLED, describeUnfetchedBlock(height))
        : new StoreRead.Absent<>();
  }

  private static String describeUnfetchedBlock(long height) {
    return "the block at height " + height + " is not fetched yet";
  }
}
