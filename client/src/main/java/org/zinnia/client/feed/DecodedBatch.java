package org.zinnia.client.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.BlockLeaves;
import org.zinnia.client.grpc.CompactResults;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The receipts of a batch, each proven to be in the header of its block proof. No block proof is
 * verified yet. This step needs no state, so any thread can take it.
 *
 * @param currentReceipts for each receipt of {@code displaced}, the one under the same key
 */
record DecodedBatch(
    List<Block> blocks, @Nullable Block displaced, List<@Nullable Receipt> currentReceipts) {

  record Block(BlockProof proof, List<Receipt> receipts) {}

  /** Throws {@link InvalidDataException} if a result is malformed, or not in its block. */
  static DecodedBatch decodeBatch(Wire.EventBatch batch) {
    List<Block> blocks = new ArrayList<>();
    for (Wire.BlockReceipts block : batch.getBlocksList()) {
      blocks.add(decodeBlock(block, readLeaves(block)));
    }
    if (!batch.hasDisplaced()) {
      return new DecodedBatch(blocks, null, List.of());
    }
    Wire.BlockReceipts block = batch.getDisplaced().getReceipts();
    BlockLeaves leaves = readLeaves(block);
    Block displaced = decodeBlock(block, leaves);
    return new DecodedBatch(
        blocks, displaced, decodeCurrentReceipts(batch.getDisplaced(), leaves, displaced.receipts));
  }

  private static List<@Nullable Receipt> decodeCurrentReceipts(
      Wire.DisplacedBlock message, @Nullable BlockLeaves leaves, List<Receipt> displaced) {
    @Nullable Receipt[] current = new Receipt[displaced.size()];
    Map<EntryKey, Receipt> receiptsByKey = new HashMap<>();
    int referenceCount = 0;
    for (Wire.BlockReceipts block : message.getCurrentList()) {
      Wire.CompactResults results = block.getCompactResults();
      if (leaves == null || results.getDisplacedIndexDeltasCount() == 0) {
        decodeBlock(block, readLeaves(block))
            .receipts
            .forEach(receipt -> receiptsByKey.put(receipt.content().getKey(), receipt));
        continue;
      }
      referenceCount += results.getDisplacedIndexDeltasCount();
      InvalidDataException.require(
          referenceCount <= current.length, "the references outnumber the displaced results");
      int[] indexes = CompactResults.readDisplacedIndexes(results, leaves);
      List<Receipt> receipts =
          decodeBlock(block, CompactResults.readReferences(results, leaves, indexes)).receipts;
      for (int position = 0; position < indexes.length; position++) {
        current[indexes[position]] = receipts.get(position);
      }
    }
    for (int index = 0; !receiptsByKey.isEmpty() && index < current.length; index++) {
      if (current[index] == null) {
        current[index] = receiptsByKey.get(displaced.get(index).content().getKey());
      }
    }
    return Arrays.asList(current);
  }

  /** Returns null if each result has its own path. */
  private static @Nullable BlockLeaves readLeaves(Wire.BlockReceipts block) {
    if (block.hasCompactResults()) {
      return CompactResults.readRecords(block.getCompactResults());
    }
    return block.getPackedResults().isEmpty() ? null : PackedResults.readLeaves(block);
  }

  private static Block decodeBlock(Wire.BlockReceipts block, @Nullable BlockLeaves leaves) {
    BlockProof proof = WireCodec.decodeValue(block.getBlockProof(), BlockProof::read);
    return new Block(
        proof,
        leaves == null
            ? PackedResults.verifyReceipts(block, proof, unused -> true)
            : leaves.verifyReceipts(block, proof, unused -> true));
  }
}
