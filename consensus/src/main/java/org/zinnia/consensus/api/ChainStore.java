package org.zinnia.consensus.api;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.receipt.PastAccounts;

/**
 * The replica's blocks and small documents. One thread writes; any thread may read, and sees every
 * completed write. A write is durable only after {@link Environment#syncStorage}. After a crash the
 * store holds a prefix of its writes. An I/O failure throws {@link UncheckedIOException}. A block
 * whose read fails is unavailable and is listed as damaged until it is stored again. No block is
 * ever deleted.
 */
public interface ChainStore extends BlockSource {
  /** Like {@link #prefetchBlock}, for a reader that needs no batch's digest. */
  default void prefetchResults(@Nullable BlockId id) {}

  /**
   * Hints that this stored block, which follows that of the last call, will be committed with many
   * others at once. Any thread, which may wait for the disk. It changes no result.
   */
  default void prepareCommit(BlockId id, FullBlock block) {}

  /**
   * Stores a block of any branch. Does nothing if it is already stored and intact, unless a whole
   * block replaces a content-only one.
   */
  void putBlock(BlockId id, FullBlock block);

  /** Like {@link #putBlock}, for a caller that has {@code block} as {@code encoded} too. */
  default void putBlock(BlockId id, FullBlock block, CompactBlock encoded) {
    putBlock(id, block);
  }

  /** Returns whether the disk will take long to write what no sync has begun to write yet. */
  default boolean hasWriteBacklog() {
    return false;
  }

  /**
   * Returns a batch of a block without reading the others, or null if that is not possible. The
   * caller must check its content against a hash.
   */
  default @Nullable Batch findUncheckedBatch(BlockId id, int batchIndex) {
    return null;
  }

  /** Like {@link #hasBlock}, but false for a content-only block. */
  boolean hasWholeBlock(BlockId id);

  /**
   * Returns whether the block is stored and no read has found it damaged. It reads only the index.
   */
  boolean hasBlock(BlockId id);

  /**
   * Returns up to {@code limit} blocks, of any branch, that were stored and must be fetched again.
   */
  List<BlockId> listDamagedBlocks(int limit);

  /** Appends a stored block to the committed chain: at height 0, or one above the tip. */
  void commitBlock(BlockId id, FullBlock block);

  /** Makes {@code height} the committed tip. The blocks above it stay readable by id. */
  void rollBack(long height);

  /**
   * Replaces the committed chain by one stored block. The heights below it are absent until they
   * are backfilled; previously committed blocks stay readable by id or read as absent.
   *
   * @param history the history tree over all lower heights
   */
  void resetToCheckpoint(BlockId id, FullBlock block, MerkleFrontier history);

  /** Adds a stored block to the committed chain, one below {@link #getLowestHeight}. */
  void backfillBlock(BlockId id, FullBlock block);

  /**
   * Backfills in one step all that the chain before the last reset had up to {@code parentId}, the
   * parent of the lowest committed block. Returns false, and does nothing, if that chain did not
   * have this block.
   */
  boolean joinReplacedChain(BlockId parentId);

  /** Returns null if nothing is committed. */
  @Nullable BlockId getCommittedTip();

  @Override
  long getLowestHeight();

  /**
   * Returns the root of the complete history subtree over the committed heights from {@code index
   * << level} to {@code ((index + 1) << level) - 1}, or null if it is not known. Leaves are {@link
   * BlockId#hashHistoryLeaf}. The peaks given to {@link #resetToCheckpoint} are known.
   */
  @Nullable Digest getHistoryNode(int level, long index);

  /** Returns zero for an unknown node, which makes every root computed from it wrong. */
  default Digest getHistoryNodeOrZero(int level, long index) {
    Digest node = getHistoryNode(level, index);
    return node == null ? Digest.ZERO : node;
  }

  /**
   * Returns the height of the committed block that consumed this sequence number, or -1 if the
   * index has none. Only {@link #readEntryHeight} can tell that the number is unused.
   */
  @Override
  long findEntryHeight(int gatewayId, long sequence);

  /**
   * Like {@link #findEntryHeight}, but returns {@link #PENDING_HEIGHT} instead of throwing if the
   * archive is not mounted or has not answered.
   */
  default long findEntryHeightOrPending(int gatewayId, long sequence) {
    try {
      return findEntryHeight(gatewayId, sequence);
    } catch (UncheckedIOException exception) {
      if (readEntryHeight(gatewayId, sequence) instanceof StoreRead.Unavailable<Long> unavailable
          && unavailable.cause() == StoreRead.Cause.ARCHIVE_MISSING) {
        return PENDING_HEIGHT;
      }
      throw exception;
    }
  }

  /** Like {@link #findEntryHeight}, but absent only if the index covers every committed block. */
  default StoreRead<Long> readEntryHeight(int gatewayId, long sequence) {
    return readEntryHeight(gatewayId, sequence, 0);
  }

  /** For a number that is known to be unused below {@code firstHeight}. */
  default StoreRead<Long> readEntryHeight(int gatewayId, long sequence, long firstHeight) {
    return readEntryHeight(firstHeight, () -> findEntryHeight(gatewayId, sequence));
  }

  /** {@code lookup} returns -1 only if the index has no such entry. */
  default StoreRead<Long> readEntryHeight(long firstHeight, LongSupplier lookup) {
    // Read first: the backfill can index the entry and end between the two reads.
    long lowestHeight = getLowestHeight();
    long height = lookup.getAsLong();
    if (height >= 0) {
      return new StoreRead.Present<>(height);
    }
    lowestHeight = Math.max(lowestHeight, getLowestHeight());
    return lowestHeight <= firstHeight
        ? new StoreRead.Absent<>()
        : new StoreRead.Unavailable<>(
            StoreRead.Cause.NOT_BACKFILLED,
            "the blocks below height " + lowestHeight + " are not fetched yet");
  }

  /** Returns the index of the committed chain, which follows every write of this store. */
  PaymentIndex getPaymentIndex();

  /** Returns null if the payment index has no runs to exchange, and is built only from blocks. */
  default @Nullable PaymentRunStore getPaymentRuns() {
    return null;
  }

  /** Replaces the document. There are few names; one is rewritten on every commit. */
  void putDocument(String name, byte[] content);

  byte @Nullable [] getDocument(String name);

  /** Returns null if the document does not exist. */
  default <T> @Nullable T decodeDocument(String name, Function<ByteReader, T> decoder) {
    byte[] bytes = getDocument(name);
    return bytes == null ? null : ByteReader.decode(bytes, decoder);
  }

  /**
   * Offers the state of a certified checkpoint as a starting point for restarts. The store saves it
   * in the background, after every earlier write is durable. To limit its writes it may skip the
   * offer, unless it has no snapshot since its creation or {@link #resetToCheckpoint}.
   */
  void offerSnapshot(Certificate checkpoint, LedgerSnapshot snapshot);

  /**
   * Returns the first {@code pageLimit} pages from {@code startId} to below {@code endId} of the
   * lowest checkpoint from {@code minimumHeight} whose accounts the store has kept. Returns null if
   * there is none, or if they are not readable. Any thread.
   */
  default @Nullable PastAccounts findPastAccounts(
      long minimumHeight, long startId, long endId, int pageLimit) {
    return null;
  }

  /** Returns the newest intact saved snapshot, or null. */
  @Nullable CertifiedSnapshot loadSnapshot();

  /**
   * Like {@link #offerSnapshot}, for a committed state while no checkpoint is certified. It
   * replaces the previous one, and the next saved checkpoint removes it.
   */
  void offerRestartSnapshot(RestartSnapshot state);

  /** Returns null unless one is saved and intact. */
  @Nullable RestartSnapshot loadRestartSnapshot();
}
