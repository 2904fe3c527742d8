package org.zinnia.history.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.zinnia.history.branch.DisplacedEntry;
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
    return collectResults(block.proof(), entries.stream().map(DisplacedEntry::previous).toList());
  }

  /** Returns one element for each surviving block, in ascending order. */
  public List<BlockEvents> listCurrentResults() {
    Map<Long, List<ResultReader.Result>> resultsByHeight =
        entries.stream()
            .map(DisplacedEntry::current)
            .filter(Objects::nonNull)
            .collect(
                Collectors.groupingBy(
                    result -> result.getHeader().height(), TreeMap::new, Collectors.toList()));
    return resultsByHeight.values().stream()
        .map(results -> collectResults(getCurrentProof(results.getFirst()), results))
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

  private static BlockEvents collectResults(BlockProof proof, List<ResultReader.Result> results) {
    return new BlockEvents(
        proof,
        results.getFirst().block().getTree(),
        results.stream()
            .map(result -> result.block().getLeaf(result.leafIndex()))
            .sorted(Comparator.comparingInt(ResultLeaf::leafIndex))
            .toList());
  }
}
