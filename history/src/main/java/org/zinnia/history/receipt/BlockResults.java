package org.zinnia.history.receipt;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/** The entries of a block that were not skipped, by leaf index and by identity. Thread-safe. */
public final class BlockResults {
  private final FullBlock block;
  private final Batch[] batches;
  private final int[] indexes;
  private final Outcome[] outcomes;

  /**
   * Open addressing with linear probing. A slot holds a leaf index plus one, or 0 if it is empty.
   */
  private final int[] slots;

  private volatile @Nullable MerkleTree tree;

  public BlockResults(FullBlock block) {
    this.block = block;
    int count = block.getHeader().resultCount();
    batches = new Batch[count];
    indexes = new int[count];
    outcomes = new Outcome[count];
    slots = new int[Integer.highestOneBit(count + 1) * 4];
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          batches[leafIndex] = batch;
          indexes[leafIndex] = index;
          outcomes[leafIndex] = outcome;
          slots[findSlot(batch.getGatewayId(index), batch.getSequence(index))] = leafIndex + 1;
        });
  }

  /** Returns a well-mixed hash of an entry's identity. */
  public static long hashIdentity(int gatewayId, long sequence) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(sequence) + gatewayId);
  }

  public FullBlock getBlock() {
    return block;
  }

  /** Returns -1 if this block did not consume the sequence number. */
  public int findLeafIndex(int gatewayId, long sequence) {
    return slots[findSlot(gatewayId, sequence)] - 1;
  }

  public Batch getBatch(int leafIndex) {
    return batches[leafIndex];
  }

  /** Returns the index of the leaf's entry in {@link #getBatch}. */
  public int getBatchIndex(int leafIndex) {
    return indexes[leafIndex];
  }

  public EntryContent getContent(int leafIndex) {
    return ByteReader.decode(copyContent(leafIndex), EntryContent::read);
  }

  /** Returns the encoding of {@link #getContent}. */
  public byte[] copyContent(int leafIndex) {
    byte[] content = new byte[EntryContent.LENGTH];
    batches[leafIndex].copyContent(indexes[leafIndex], content, 0);
    return content;
  }

  public Outcome getOutcome(int leafIndex) {
    return outcomes[leafIndex];
  }

  /** Builds the results tree on first use. */
  public List<Digest> getPath(int leafIndex) {
    MerkleTree results = tree;
    return (results == null ? buildTree() : results).getPath(leafIndex);
  }

  private synchronized MerkleTree buildTree() {
    MerkleTree results = tree;
    if (results == null) {
      results = ResultsTree.build(block.batches(), block.getOutcomes());
      tree = results;
    }
    return results;
  }

  private int findSlot(int gatewayId, long sequence) {
    int mask = slots.length - 1;
    // Senders choose their identities, but cannot predict the root, so they cannot force
    // collisions.
    long seed = block.getHeader().resultsRoot().word0();
    int slot = (int) hashIdentity(gatewayId, sequence + seed) & mask;
    for (int leaf = slots[slot] - 1; leaf >= 0; leaf = slots[slot] - 1) {
      if (batches[leaf].getGatewayId(indexes[leaf]) == gatewayId
          && batches[leaf].getSequence(indexes[leaf]) == sequence) {
        break;
      }
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
