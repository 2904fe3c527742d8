package org.zinnia.client.grpc;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.MerkleMultiproof;
import org.zinnia.protocol.hash.MerkleNodes;
import org.zinnia.protocol.hash.PathCache;
import org.zinnia.protocol.receipt.Receipt;

/** Collects results of one block for {@code packed_results}, which share one multiproof. */
public final class PackedResults {
  private static final int MINIMUM_RESULT_LENGTH = Integer.BYTES + EntryContent.LENGTH + 1;

  private final ByteWriter results = new ByteWriter(512);
  private int[] leafIndexes = new int[8];
  private int resultCount;

  /** Returns false, and adds nothing, if {@code leafIndex} is below that of the last result. */
  public boolean addResult(int leafIndex, byte[] content, Outcome outcome) {
    if (resultCount > 0 && leafIndex <= leafIndexes[resultCount - 1]) {
      return leafIndex == leafIndexes[resultCount - 1];
    }
    if (resultCount == leafIndexes.length) {
      leafIndexes = Arrays.copyOf(leafIndexes, 4 * resultCount);
    }
    leafIndexes[resultCount++] = leafIndex;
    results.writeInt(leafIndex).writeBytes(content).write(outcome);
    return true;
  }

  /** Sets the results and their multiproof. No result may be added afterwards. */
  public Wire.BlockReceipts.Builder writeResults(
      MerkleNodes tree, Wire.BlockReceipts.Builder block) {
    byte[] proof = MerkleMultiproof.encodeProof(tree, Arrays.copyOf(leafIndexes, resultCount));
    return block
        .setPackedResults(UnsafeByteOperations.unsafeWrap(results.toBuffer()))
        .setMultiproof(UnsafeByteOperations.unsafeWrap(proof));
  }

  /**
   * Returns the receipts of {@code block}, packed or not, whose contents pass {@code isAwaited}.
   * Throws {@link InvalidDataException} unless they are in the block of {@code proof}.
   */
  public static List<Receipt> verifyReceipts(
      Wire.BlockReceipts block, BlockProof proof, Predicate<EntryContent> isAwaited) {
    if (!block.getPackedResults().isEmpty()) {
      return readLeaves(block).verifyReceipts(block, proof, isAwaited);
    }
    List<Receipt> receipts = WireCodec.decodeResults(block, proof);
    receipts.removeIf(receipt -> !isAwaited.test(receipt.content()));
    PathCache paths = receipts.size() > 1 ? new PathCache() : null;
    receipts.forEach(receipt -> receipt.verifyInclusion(paths));
    return receipts;
  }

  /** Throws {@link InvalidDataException} if the {@code packed_results} are malformed. */
  public static BlockLeaves readLeaves(Wire.BlockReceipts block) {
    ByteBuffer input = ByteBuffer.wrap(block.getPackedResults().toByteArray());
    ByteReader reader = new ByteReader(input);
    BlockLeaves leaves =
        new BlockLeaves(
            Math.min(input.remaining() / MINIMUM_RESULT_LENGTH, EntryPayload.MAXIMUM_ENTRY_COUNT));
    while (reader.hasRemaining()) {
      leaves.readLeaf(reader.readInt(), input);
    }
    return leaves;
  }
}
