package org.zinnia.ledger.legacy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.replay.DisplacedBlocks;
import org.zinnia.ledger.replay.ReplayBlock;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * The sequence numbers under which a displaced chain and the winner have the same operation and
 * outcome. A chain is a maximal run of segments in replay order of which each extends the previous
 * one, so its replay would produce those results before any other branch executes. No block is read
 * unless a used number would reject a displaced claim.
 */
final class CopiedEntryIndex {
  /** Bounds the memory of {@link #pendingResults}. The index's content does not depend on it. */
  private static final int COMPARISON_BATCH_SIZE = 1 << 17;

  private record EntryId(int gatewayId, long sequence) {}

  private record Scope(int chainIndex, int gatewayId) {}

  private static final Comparator<Scope> SCOPE_ORDER =
      Comparator.comparingInt(Scope::chainIndex).thenComparingInt(Scope::gatewayId);

  private record Result(Scope scope, Operation operation, Outcome outcome) {}

  private final DisplacedBlocks blocks;
  private final LedgerState state;

  /** The lowest {@code firstSequence} of a claim that a used number would reject. */
  private final Map<Scope, Long> firstSequences = new TreeMap<>(SCOPE_ORDER);

  /** The displaced results that have not been compared with the winner's. */
  private final NavigableMap<EntryId, List<Result>> pendingResults =
      new TreeMap<>(
          Comparator.comparingInt(EntryId::gatewayId).thenComparingLong(EntryId::sequence));

  private final Map<Scope, SequenceSet> copiedSequences = new TreeMap<>(SCOPE_ORDER);

  private int scannedBlockCount;
  private long scannedHeight;
  private boolean isComparing;
  private boolean isEntryIndexUsable = true;

  CopiedEntryIndex(DisplacedBlocks blocks, LedgerState state) {
    this.blocks = blocks;
    this.state = state;
    scannedHeight = blocks.getLowestForkHeight();
  }

  /** Call this once, when {@code index} is complete and earlier replays have finished. */
  void applyIndex(LegacyReplayIndex index) {
    Map<Scope, Long> previousSequences = new TreeMap<>(SCOPE_ORDER);
    List<Scope> excludedScopes = new ArrayList<>();
    for (LegacyReplayIndex.DisplacedClaim displaced : index.getClaims()) {
      Scope scope =
          createScope(ReplayBlock.getBlockIndex(displaced.address()), displaced.gatewayId());
      long firstSequence = displaced.claim().firstSequence();
      Long previousSequence = previousSequences.put(scope, firstSequence);
      // This claim can be rejected although the previous one applies, and then fences no branch.
      if (previousSequence != null && firstSequence < previousSequence) {
        excludedScopes.add(scope);
      }
      Gateway gateway = state.findGateway(displaced.gatewayId());
      if (gateway != null
          && !gateway.isUsed(displaced.sequence())
          && gateway.hasUsedSequenceFrom(firstSequence, null)) {
        firstSequences.putIfAbsent(scope, firstSequence);
      }
    }
    excludedScopes.forEach(firstSequences::remove);
  }

  boolean isComplete() {
    return firstSequences.isEmpty()
        || (scannedBlockCount == blocks.getBlockCount() && pendingResults.isEmpty());
  }

  /**
   * Returns the block that it read, or null. If the store's index does not lead to an entry, the
   * winner is scanned instead.
   */
  @Nullable FullBlock indexNextBlock() {
    if (!isComparing) {
      FullBlock block = blocks.scanBlock(scannedBlockCount);
      collectResults(scannedBlockCount++, block);
      isComparing =
          scannedBlockCount == blocks.getBlockCount()
              || pendingResults.size() >= COMPARISON_BATCH_SIZE;
      return block;
    }
    FullBlock block = compareNextBlock();
    if (pendingResults.isEmpty()) {
      isComparing = false;
      scannedHeight = blocks.getLowestForkHeight();
    }
    return block;
  }

  private @Nullable FullBlock compareNextBlock() {
    if (scannedHeight >= blocks.getWinnerHeight()) {
      // An earlier replay in the queue has used the remaining numbers.
      pendingResults.clear();
      return null;
    }
    if (!isEntryIndexUsable) {
      FullBlock block = blocks.scanCommittedBlock(scannedHeight + 1);
      scannedHeight++;
      return compareResults(block);
    }
    EntryId id = pendingResults.firstKey();
    long height = blocks.findEntryHeight(id.gatewayId, id.sequence);
    FullBlock block =
        height <= scannedHeight || height > blocks.getWinnerHeight()
            ? null
            : compareResults(blocks.readCommittedBlock(height));
    isEntryIndexUsable = !pendingResults.containsKey(id);
    return block;
  }

  /** Returns the copied numbers of the chain of {@code address}, or null if it has none. */
  @Nullable SequenceSet findSequences(int gatewayId, long address) {
    return copiedSequences.get(createScope(ReplayBlock.getBlockIndex(address), gatewayId));
  }

  private Scope createScope(int blockIndex, int gatewayId) {
    return new Scope(blocks.getSegment(blockIndex).chainIndex(), gatewayId);
  }

  private void collectResults(int blockIndex, FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          int gatewayId = batch.getGatewayId(index);
          long sequence = batch.getSequence(index);
          Scope scope = createScope(blockIndex, gatewayId);
          if (sequence >= firstSequences.getOrDefault(scope, Long.MAX_VALUE)
              && sequence < Claims.FIRST_SEQUENCE
              && state.isUsed(gatewayId, sequence)) {
            pendingResults
                .computeIfAbsent(new EntryId(gatewayId, sequence), _ -> new ArrayList<>(1))
                .add(new Result(scope, batch.getOperation(index), outcome));
          }
        });
  }

  private FullBlock compareResults(FullBlock block) {
    block.visitResults(
        (batch, index, outcome, _) -> {
          EntryId id = new EntryId(batch.getGatewayId(index), batch.getSequence(index));
          List<Result> results = pendingResults.remove(id);
          for (Result result : results == null ? List.<Result>of() : results) {
            if (result.outcome == outcome && result.operation.equals(batch.getOperation(index))) {
              addCopy(result.scope, id.sequence);
            }
          }
        });
    return block;
  }

  private void addCopy(Scope scope, long sequence) {
    SequenceSet sequences = copiedSequences.computeIfAbsent(scope, _ -> new SequenceSet(List.of()));
    // A faulty quorum can certify one number twice in a chain.
    if (!sequences.contains(sequence)) {
      sequences.add(sequence);
    }
  }
}
