package org.zinnia.storage;

import java.io.UncheckedIOException;
import java.util.Objects;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.index.BlockIndex;
import org.zinnia.storage.index.ChainIndex;
import org.zinnia.storage.index.IndexKeys;
import org.zinnia.storage.index.MergeTree;
import org.zinnia.storage.log.LogRecord;
import org.zinnia.storage.log.QueuedRecord;

/** Appends each change of a store to its log, and then applies it to the indexes. */
record ChainAppender(
    FileChainStore store,
    MergeTree tree,
    ChainIndex chain,
    BlockIndex blocks,
    FailureLatch failures) {
  void putBlock(BlockId id, FullBlock block) {
    if (block.isContentOnly() || block.getHeader().hasFlag(BlockHeader.REPLAY)) {
      appendBlock(
          id,
          block,
          LogRecord.Type.COMPACT_BLOCK,
          payload -> payload.write(CompactBlock.encodeLossless(block)));
    } else {
      appendBlock(id, block, LogRecord.Type.BLOCK, block);
    }
  }

  void putBlock(BlockId id, FullBlock block, CompactBlock encoded) {
    appendBlock(id, block, LogRecord.Type.COMPACT_BLOCK, encoded);
  }

  void commitBlock(BlockId id, FullBlock block) {
    requireHeight("commitBlock", id.height(), chain.getState().getTipHeight() + 1);
    appendBlockMarker(LogRecord.Type.COMMIT, id, block, id);
    updateIndex(() -> chain.commitBlock(id, block));
    store.getPayments().commitBlock(id, block);
  }

  void rollBack(long height) {
    ChainIndex.ChainState state = chain.getState();
    if (!state.containsHeight(height)) {
      throw new IllegalArgumentException(
          "rollBack height="
              + height
              + " is outside "
              + state.lowestHeight()
              + ".."
              + state.getTipHeight());
    }
    store.getWriter().appendRecord(LogRecord.Type.ROLLBACK, payload -> payload.writeLong(height));
    updateIndex(
        () ->
            store
                .getPayments()
                .rollBack(
                    Objects.requireNonNull(store.getCommittedId(height)),
                    () -> chain.rollBack(height)));
  }

  void resetToCheckpoint(BlockId id, FullBlock block, MerkleFrontier history) {
    requireHeight("resetToCheckpoint", id.height(), history.size());
    QueuedRecord record =
        appendBlockMarker(
            LogRecord.Type.RESET, id, block, payload -> payload.write(id).write(history));
    updateIndex(
        () ->
            store
                .getPayments()
                .resetChain(
                    id, block, () -> chain.resetChain(id, block, history, record.position())));
  }

  void backfillBlock(BlockId id, FullBlock block) {
    requireHeight("backfillBlock", id.height(), store.getLowestHeight() - 1);
    appendBlockMarker(LogRecord.Type.BACKFILL, id, block, id);
    updateIndex(() -> chain.backfillBlock(id, block));
  }

  boolean joinReplacedChain(BlockId parentId) {
    boolean canJoin = chain.canJoinReplacedChain(parentId);
    if (canJoin) {
      store.getWriter().appendRecord(LogRecord.Type.JOIN, _ -> {});
      updateIndex(chain::joinReplacedChain);
    }
    return canJoin;
  }

  void putDocument(String name, byte[] content) {
    byte[] key = IndexKeys.createDocumentKey(name);
    QueuedRecord record =
        store
            .getWriter()
            .appendRecord(
                LogRecord.Type.DOCUMENT,
                payload -> payload.writeString(name).writeSizedBytes(content));
    tree.putValue(key, content.clone());
    store.getMetrics().evidenceBytes.add(record.getLength());
  }

  private void appendBlock(BlockId id, FullBlock block, LogRecord.Type type, Encodable encoded) {
    StoreWriter output = store.getWriter();
    if (!(block.isContentOnly() || blocks.hasWholeBlock(id)) || blocks.findBlock(id) == null) {
      int damagedSegment = blocks.findDamagedSegment(id);
      Encodable payload = writer -> writer.write(id).write(encoded);
      QueuedRecord record =
          type == LogRecord.Type.BLOCK
              ? output.appendRecord(type, id.encode().length + block.getEncodedLength(), payload)
              : output.appendRecord(type, payload);
      blocks.addBlock(id, block, record.position(), record.getLength());
      if (type == LogRecord.Type.BLOCK) {
        blocks.addBatchLocations(id, block, record.position() + record.getLength());
      }
      updateIndex(() -> chain.restoreEntries(id, block));
      if (damagedSegment >= 0) {
        RepairedSegments.addSegment(store, damagedSegment);
      }
      store
          .getMetrics()
          .evidenceBytes
          .add(
              new ByteWriter()
                  .write(block.getHeader())
                  .writeOptional(block.block().justify())
                  .getLength());
    }
  }

  /** Stores the block again first if its record was found to be corrupt. */
  private QueuedRecord appendBlockMarker(
      LogRecord.Type type, BlockId id, FullBlock block, Encodable payload) {
    if (!store.hasBlock(id)) {
      putBlock(id, block);
    }
    return store.getWriter().appendRecord(type, payload);
  }

  /**
   * The record is already in the log, so after a failed read the index no longer matches the log.
   */
  private void updateIndex(Runnable update) {
    try {
      update.run();
    } catch (UncheckedIOException exception) {
      throw failures.recordFailure(Objects.requireNonNull(exception.getCause()));
    }
  }

  private static void requireHeight(String operation, long height, long expectedHeight) {
    if (height != expectedHeight || height < 0) {
      throw new IllegalArgumentException(
          operation + " has height=" + height + ", expected " + expectedHeight);
    }
  }
}
