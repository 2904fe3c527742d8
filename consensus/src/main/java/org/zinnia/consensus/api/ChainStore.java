package org.zinnia.consensus.api;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * The replica's blocks and small documents. One thread writes; any thread may read, and sees every
 * completed write. A write is durable only after {@link Environment#syncStorage}. After a crash the
 * store holds a prefix of its writes. An I/O failure throws {@link java.io.UncheckedIOException}. A
 * block whose checksum fails reads as absent, and can be stored again. No block is ever deleted.
 */
public interface ChainStore extends BlockSource {
  /** Stores a block of any branch. Does nothing if it is already stored and intact. */
  void putBlock(BlockId id, FullBlock block);

  boolean hasBlock(BlockId id);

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

  /** Returns null if nothing is committed. */
  @Nullable BlockId getCommittedTip();

  /** Returns the lowest committed height; 0 unless a backfill is outstanding. */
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

  /** Returns the height of the committed block that consumed this sequence number, or -1. */
  long findEntryHeight(int gatewayId, long sequence);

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

  /** Returns the newest intact saved snapshot, or null. */
  @Nullable CertifiedSnapshot loadSnapshot();
}
