package org.zinnia.client.grpc;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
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
      return verifyPackedReceipts(block, proof, isAwaited);
    }
    List<Receipt> receipts = WireCodec.decodeResults(block, proof);
    receipts.removeIf(receipt -> !isAwaited.test(receipt.content()));
    PathCache paths = receipts.size() > 1 ? new PathCache() : null;
    receipts.forEach(receipt -> receipt.verifyInclusion(paths));
    return receipts;
  }

  private static List<Receipt> verifyPackedReceipts(
      Wire.BlockReceipts block, BlockProof proof, Predicate<EntryContent> isAwaited) {
    BlockHeader header = proof.header();
    byte[] bytes = block.getPackedResults().toByteArray();
    int capacity = Math.min(bytes.length / MINIMUM_RESULT_LENGTH, header.resultCount());
    int[] leafIndexes = new int[capacity];
    byte[] leafHashes = new byte[capacity * Digest.LENGTH];
    EntryContent[] contents = new EntryContent[capacity];
    Outcome[] outcomes = new Outcome[capacity];
    ByteBuffer input = ByteBuffer.wrap(bytes);
    ByteReader reader = new ByteReader(input);
    int count = 0;
    for (; reader.hasRemaining(); count++) {
      InvalidDataException.require(count < capacity, "packed_results is truncated or too long");
      leafIndexes[count] = reader.readInt();
      int start = input.position();
      contents[count] = EntryContent.read(reader);
      outcomes[count] = Outcome.read(reader);
      MerkleMultiproof.hashLeaf(bytes, start, input.position(), leafHashes, count);
    }
    MerkleMultiproof tree =
        new MerkleMultiproof(
            header.resultCount(),
            Arrays.copyOf(leafIndexes, count),
            leafHashes,
            block.getMultiproof().toByteArray());
    InvalidDataException.require(
        tree.getRoot().equals(header.resultsRoot()),
        "packed_results are not in the block at height %d",
        header.height());
    List<Receipt> receipts = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      if (isAwaited.test(contents[index])) {
        receipts.add(
            new Receipt(
                contents[index], outcomes[index], leafIndexes[index], tree.getPath(index), proof));
      }
    }
    // Receipts wait for finality, so few of them must not retain a tree that exceeds their paths.
    int nodeCount = 2 * (count + block.getMultiproof().size() / Digest.LENGTH);
    if (receipts.size() * tree.getPath(0).size() < nodeCount) {
      receipts.replaceAll(PackedResults::copyPath);
    }
    return receipts;
  }

  private static Receipt copyPath(Receipt receipt) {
    return new Receipt(
        receipt.content(),
        receipt.outcome(),
        receipt.leafIndex(),
        PackedPath.copyOf(receipt.resultsPath()),
        receipt.blockProof());
  }
}
