package org.zinnia.node.gateway.submit;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.history.receipt.ResultLeaf;

/** The receipts that wait for a stream's next response, grouped by block. Intake thread only. */
final class ReceiptQueue {
  private final Queue<Wire.BlockReceipts> blocks = new ArrayDeque<>(1);
  private Wire.BlockReceipts.@Nullable Builder openReceipts;
  private @Nullable PackedResults openResults;
  private @Nullable ProvenBlock openBlock;
  private long byteCount;

  /**
   * Returns whether the last result has the same {@code block} object. The next one then shares its
   * proof.
   */
  boolean hasOpenBlock(ProvenBlock block) {
    return openBlock == block;
  }

  void addResult(ProvenBlock block, Wire.EntryResult.Builder result) {
    if (!hasOpenBlock(block)) {
      startBlock(block);
    }
    Objects.requireNonNull(openReceipts).addResults(result);
  }

  /** Results in the order of their leaves share a multiproof. */
  void addPackedResult(ProvenBlock block, ResultLeaf leaf, byte[] content) {
    if (!hasOpenBlock(block)
        || openResults == null
        || !openResults.addResult(leaf.leafIndex(), content, leaf.outcome())) {
      startBlock(block);
      openResults = new PackedResults();
      openResults.addResult(leaf.leafIndex(), content, leaf.outcome());
    }
  }

  void addBlock(Wire.BlockReceipts block) {
    blocks.add(block);
    byteCount += block.getSerializedSize();
  }

  /** Returns the size of the waiting blocks, without the one that can still get results. */
  long getByteCount() {
    return byteCount;
  }

  /** Moves the oldest blocks to {@code response}, until they have {@code targetBytes}. */
  void moveBlocks(Wire.SubmitResponse.Builder response, long targetBytes) {
    finishBlock();
    long startByteCount = byteCount;
    while (!blocks.isEmpty() && startByteCount - byteCount < targetBytes) {
      Wire.BlockReceipts block = blocks.remove();
      byteCount -= block.getSerializedSize();
      response.addBlocks(block);
    }
  }

  void clear() {
    finishBlock();
    blocks.clear();
    byteCount = 0;
  }

  private void startBlock(ProvenBlock block) {
    finishBlock();
    openBlock = block;
    openReceipts = block.encoded().toBuilder();
  }

  private void finishBlock() {
    if (openBlock != null && openReceipts != null) {
      if (openResults != null) {
        openResults.writeResults(openBlock.results(), openReceipts);
      }
      addBlock(openReceipts.build());
      openBlock = null;
      openReceipts = null;
      openResults = null;
    }
  }
}
