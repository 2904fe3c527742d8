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
  private volatile @Nullable Index index;
  private volatile @Nullable MerkleTree tree;

  /** Where each leaf's entry is, and which leaf has a key. */
  private final class Index {
    private final int leafCount = block.getHeader().resultCount();
    final Batch[] batches = new Batch[leafCount];
    final int[] indexes = new int[leafCount];
    final Outcome[] outcomes = new Outcome[leafCount];

    /** Open addressing with linear probing. A slot holds a leaf index plus one, or 0 if empty. */
    final int[] slots = new int[Integer.highestOneBit(leafCount + 1) * 4];

    Index() {
      block.visitResults(
          (batch, entry, outcome, leafIndex) -> {
            batches[leafIndex] = batch;
            indexes[leafIndex] = entry;
            outcomes[leafIndex] = outcome;
            int owner = getOwner(batch, entry);
            slots[findSlot(owner, batch.getIdHigh(entry), batch.getIdLow(entry))] = leafIndex + 1;
          });
    }

    int findSlot(int owner, long idHigh, long idLow) {
      int mask = slots.length - 1;
      int slot =
          (int) hashKey(block.getHeader().resultsRoot().word0(), owner, idHigh, idLow) & mask;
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

  public BlockResults(FullBlock block) {
    this(block, null);
  }

  /** {@code tree} is the block's results tree, if the caller has it. */
  BlockResults(FullBlock block, @Nullable MerkleTree tree) {
    this.block = block;
    this.tree = tree;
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
    Index leaves = getIndex();
    return leaves.slots[leaves.findSlot(key.owner(), key.id().high(), key.id().low())] - 1;
  }

  public ResultReader.@Nullable Result findResult(EntryKey key) {
    int leafIndex = findLeafIndex(key);
    return leafIndex < 0 ? null : new ResultReader.Result(this, leafIndex);
  }

  public Batch getBatch(int leafIndex) {
    return getIndex().batches[leafIndex];
  }

  /** Returns the index of the leaf's entry in {@link #getBatch}. */
  public int getBatchIndex(int leafIndex) {
    return getIndex().indexes[leafIndex];
  }

  public EntryContent getContent(int leafIndex) {
    return getBatch(leafIndex).getContent(getBatchIndex(leafIndex));
  }

  /** Returns the encoding of {@link #getContent}. */
  public byte[] copyContent(int leafIndex) {
    return getLeaf(leafIndex).copyContent();
  }

  public ResultLeaf getLeaf(int leafIndex) {
    return new ResultLeaf(
        getBatch(leafIndex), getBatchIndex(leafIndex), getOutcome(leafIndex), leafIndex);
  }

  public Outcome getOutcome(int leafIndex) {
    return getIndex().outcomes[leafIndex];
  }

  public List<Digest> getPath(int leafIndex) {
    return getTree().getPath(leafIndex);
  }

  /** Builds the results tree on first use. */
  public MerkleTree getTree() {
    MerkleTree results = tree;
    return results == null ? buildTree() : results;
  }

  /** Does the work of the first {@link #getTree}, and optionally of the first search. */
  void prepareReads(boolean needsIndex) {
    if (needsIndex) {
      var _ = getIndex();
    }
    var _ = getTree();
  }

  private synchronized MerkleTree buildTree() {
    MerkleTree results = tree;
    if (results == null) {
      results = ResultsTree.build(block.batches(), block.getOutcomes());
      tree = results;
    }
    return results;
  }

  /** A feed scans the block, and needs no index. */
  private Index getIndex() {
    Index leaves = index;
    return leaves == null ? buildIndex() : leaves;
  }

  private synchronized Index buildIndex() {
    Index leaves = index;
    if (leaves == null) {
      leaves = new Index();
      index = leaves;
    }
    return leaves;
  }
}
