package org.zinnia.history.receipt;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/** The entries of a block that were not skipped, by leaf index and by key. Thread-safe. */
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
          int owner = getOwner(batch, index);
          slots[findSlot(owner, batch.getIdHigh(index), batch.getIdLow(index))] = leafIndex + 1;
        });
  }

  /** Senders choose their ids, so {@code seed} must be a value that they cannot predict. */
  static long hashKey(long seed, int owner, long idHigh, long idLow) {
    long hash = HashCommon.murmurHash3(idHigh + seed);
    return HashCommon.murmurHash3(HashCommon.murmurHash3(hash + idLow) + owner);
  }

  /** Returns {@link EntryKey#owner} without an allocation. */
  static int getOwner(Batch batch, int index) {
    int gatewayId = batch.getGatewayId(index);
    return batch.hasSequence(index) ? gatewayId : Ids.getGatewayBank(gatewayId);
  }

  public FullBlock getBlock() {
    return block;
  }

  /** Returns -1 if this block did not consume {@code key}. */
  public int findLeafIndex(EntryKey key) {
    return slots[findSlot(key.owner(), key.id().high(), key.id().low())] - 1;
  }

  public ResultReader.@Nullable Result findResult(EntryKey key) {
    int leafIndex = findLeafIndex(key);
    return leafIndex < 0 ? null : new ResultReader.Result(this, leafIndex);
  }

  public Batch getBatch(int leafIndex) {
    return batches[leafIndex];
  }

  /** Returns the index of the leaf's entry in {@link #getBatch}. */
  public int getBatchIndex(int leafIndex) {
    return indexes[leafIndex];
  }

  public EntryContent getContent(int leafIndex) {
    return batches[leafIndex].getContent(indexes[leafIndex]);
  }

  /** Returns the encoding of {@link #getContent}. */
  public byte[] copyContent(int leafIndex) {
    return getLeaf(leafIndex).copyContent();
  }

  public ResultLeaf getLeaf(int leafIndex) {
    return new ResultLeaf(batches[leafIndex], indexes[leafIndex], outcomes[leafIndex], leafIndex);
  }

  public Outcome getOutcome(int leafIndex) {
    return outcomes[leafIndex];
  }

  public List<Digest> getPath(int leafIndex) {
    return getTree().getPath(leafIndex);
  }

  /** Builds the results tree on first use. */
  public MerkleTree getTree() {
    MerkleTree results = tree;
    return results == null ? buildTree() : results;
  }

  private synchronized MerkleTree buildTree() {
    MerkleTree results = tree;
    if (results == null) {
      results = ResultsTree.build(block.batches(), block.getOutcomes());
      tree = results;
    }
    return results;
  }

  private int findSlot(int owner, long idHigh, long idLow) {
    int mask = slots.length - 1;
    int slot = (int) hashKey(block.getHeader().resultsRoot().word0(), owner, idHigh, idLow) & mask;
    for (int leaf = slots[slot] - 1; leaf >= 0; leaf = slots[slot] - 1) {
      if (batches[leaf].getIdLow(indexes[leaf]) == idLow
          && batches[leaf].getIdHigh(indexes[leaf]) == idHigh
          && getOwner(batches[leaf], indexes[leaf]) == owner) {
        break;
      }
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
