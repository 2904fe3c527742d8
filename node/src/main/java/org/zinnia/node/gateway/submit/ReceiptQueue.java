package org.zinnia.node.gateway.submit;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;

/** The receipts that wait for a stream's next response, grouped by block. Intake thread only. */
final class ReceiptQueue {
  private final Queue<Wire.BlockReceipts> blocks = new ArrayDeque<>(1);
  private Wire.BlockReceipts.@Nullable Builder openBlock;
  private @Nullable EncodedProof openBlockProof;
  private long byteCount;

  /** Consecutive results with the same {@code blockProof} object share it in the response. */
  void addResult(EncodedProof blockProof, Wire.EntryResult.Builder result) {
    Wire.BlockReceipts.Builder block = openBlock;
    if (block == null || openBlockProof != blockProof) {
      finishBlock();
      block = blockProof.encoded().toBuilder();
      openBlock = block;
      openBlockProof = blockProof;
    }
    block.addResults(result);
  }

  /** Returns the size of the blocks that the last {@link #moveBlocks} has left. */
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

  private void finishBlock() {
    if (openBlock != null) {
      Wire.BlockReceipts block = openBlock.build();
      blocks.add(block);
      byteCount += block.getSerializedSize();
      openBlock = null;
      openBlockProof = null;
    }
  }
}
