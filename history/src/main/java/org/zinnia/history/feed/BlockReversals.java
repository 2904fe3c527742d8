package org.zinnia.history.feed;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultLeaf;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * A feed's reversals in one displaced block.
 *
 * @param entries not empty, ascending, and without the current results that the bank may not see
 * @param currentProofs by height, those of the blocks that have the current results
 */
public record BlockReversals(
    PassedBlock block,
    List<Proof> causes,
    List<DisplacedEntry> entries,
    Map<Long, BlockProof> currentProofs) {

  public BlockEvents getDisplacedResults() {
    BlockResults results = entries.getFirst().previous().block();
    return new BlockEvents(
        block.proof(),
        results.getTree(),
        Lists.transform(entries, entry -> results.getLeaf(entry.previous().leafIndex())));
  }

  /**
   * Returns one element for each surviving block, in ascending order. With {@code
   * separatesUnchanged}, the results that equal the displaced ones have an element of their own.
   */
  public List<CurrentResults> listCurrentResults(boolean separatesUnchanged) {
    // A key is twice the height, plus one if unchanged. A value has a leaf's and an entry's index.
    Long2ObjectSortedMap<LongList> groups = new Long2ObjectRBTreeMap<>();
    for (int index = 0; index < entries.size(); index++) {
      ResultReader.Result current = entries.get(index).current();
      if (current != null) {
        boolean isUnchanged =
            separatesUnchanged && current.hasSameLeaf(entries.get(index).previous());
        groups
            .computeIfAbsent(
                2 * current.getHeader().height() + (isUnchanged ? 1 : 0), _ -> new LongArrayList())
            .add((long) current.leafIndex() << Integer.SIZE | index);
      }
    }
    return groups.long2ObjectEntrySet().stream()
        .map(group -> collectResults(group.getValue().toLongArray(), group.getLongKey() % 2 == 1))
        .toList();
  }

  public List<ReversalProof> createProofs() {
    List<ReversalProof> proofs = new ArrayList<>();
    for (DisplacedEntry entry : entries) {
      ResultReader.Result current = entry.current();
      proofs.add(
          new ReversalProof(
              entry.previous().createReceipt(block.proof()),
              block.displacement(),
              causes,
              current == null ? null : current.createReceipt(getCurrentProof(current))));
    }
    return proofs;
  }

  private BlockProof getCurrentProof(ResultReader.Result current) {
    return Objects.requireNonNull(currentProofs.get(current.getHeader().height()));
  }

  private CurrentResults collectResults(long[] indexPairs, boolean isUnchanged) {
    Arrays.sort(indexPairs);
    int[] entryIndexes = new int[indexPairs.length];
    ResultReader.Result first = Objects.requireNonNull(entries.get((int) indexPairs[0]).current());
    List<ResultLeaf> leaves = new ArrayList<>(indexPairs.length);
    for (long pair : indexPairs) {
      entryIndexes[leaves.size()] = (int) pair;
      leaves.add(first.block().getLeaf((int) (pair >>> Integer.SIZE)));
    }
    return new CurrentResults(
        new BlockEvents(getCurrentProof(first), first.block().getTree(), leaves),
        isUnchanged ? entryIndexes : null);
  }
}
