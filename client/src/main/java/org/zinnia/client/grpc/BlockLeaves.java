package org.zinnia.client.grpc;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleMultiproof;
import org.zinnia.protocol.receipt.Receipt;

/** The decoded and hashed results that one multiproof must prove. Not thread-safe. */
public final class BlockLeaves {
  private final int[] leafIndexes;
  private final byte[] leafHashes;
  private final EntryContent[] contents;
  private final Outcome[] outcomes;
  private int leafCount;

  BlockLeaves(int capacity) {
    leafIndexes = new int[capacity];
    leafHashes = new byte[capacity * Digest.LENGTH];
    contents = new EntryContent[capacity];
    outcomes = new Outcome[capacity];
  }

  int getLeafCount() {
    return leafCount;
  }

  /** Adds the content and outcome at the position of {@code input}, which wraps a whole array. */
  void readLeaf(int leafIndex, ByteBuffer input) {
    InvalidDataException.require(
        leafCount < leafIndexes.length, "the results are truncated, or too many for their block");
    ByteReader reader = new ByteReader(input);
    int start = input.position();
    leafIndexes[leafCount] = leafIndex;
    contents[leafCount] = EntryContent.read(reader);
    outcomes[leafCount] = Outcome.read(reader);
    MerkleMultiproof.hashLeaf(input.array(), start, input.position(), leafHashes, leafCount++);
  }

  /** Adds a leaf that equals the one at {@code sourceIndex} of {@code source}. */
  void copyLeaf(int leafIndex, BlockLeaves source, int sourceIndex) {
    leafIndexes[leafCount] = leafIndex;
    contents[leafCount] = source.contents[sourceIndex];
    outcomes[leafCount] = source.outcomes[sourceIndex];
    System.arraycopy(
        source.leafHashes,
        sourceIndex * Digest.LENGTH,
        leafHashes,
        leafCount++ * Digest.LENGTH,
        Digest.LENGTH);
  }

  /**
   * Returns the receipts whose contents pass {@code isAwaited}, in the order of the leaves. Throws
   * {@link InvalidDataException} unless all leaves are in the block of {@code proof}.
   */
  public List<Receipt> verifyReceipts(
      Wire.BlockReceipts block, BlockProof proof, Predicate<EntryContent> isAwaited) {
    BlockHeader header = proof.header();
    MerkleMultiproof tree =
        new MerkleMultiproof(
            header.resultCount(),
            Arrays.copyOf(leafIndexes, leafCount),
            leafHashes,
            block.getMultiproof().toByteArray());
    InvalidDataException.require(
        tree.getRoot().equals(header.resultsRoot()),
        "packed_results are not in the block at height %d",
        header.height());
    List<Receipt> receipts = new ArrayList<>(leafCount);
    for (int index = 0; index < leafCount; index++) {
      if (isAwaited.test(contents[index])) {
        receipts.add(
            new Receipt(
                contents[index], outcomes[index], leafIndexes[index], tree.getPath(index), proof));
      }
    }
    // Receipts wait for finality, so few of them must not retain a tree that exceeds their paths.
    int nodeCount = 2 * (leafCount + block.getMultiproof().size() / Digest.LENGTH);
    if (receipts.size() * tree.getPath(0).size() < nodeCount) {
      receipts.replaceAll(BlockLeaves::copyPath);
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
