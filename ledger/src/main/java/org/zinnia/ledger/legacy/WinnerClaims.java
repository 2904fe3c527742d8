package org.zinnia.ledger.legacy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.replay.DisplacedBlocks;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * Reads the winner's applied claims above the lowest fork, for the gateways that have a displaced
 * entry with a number that may be unused. Usually no block is needed.
 */
final class WinnerClaims {
  record AppliedClaim(int gatewayId, long height, Operation.Claim claim) {}

  private final DisplacedBlocks blocks;
  private final Map<Integer, Long> firstUnusedSequences = new TreeMap<>();

  /** By gateway, the highest claim number that has not been read. */
  private final NavigableMap<Integer, Long> unreadSequences = new TreeMap<>();

  /** By height, in the order of execution. */
  private final NavigableMap<Long, List<AppliedClaim>> claims = new TreeMap<>();

  private boolean isEntryIndexUsable = true;
  private long scannedHeight;

  /** {@code state} must be that of the winner. */
  WinnerClaims(DisplacedBlocks blocks, LedgerState state) {
    this.blocks = blocks;
    scannedHeight = blocks.getLowestForkHeight();
    state.getBanks().stream()
        .flatMap(bank -> bank.listGateways().stream())
        .filter(gateway -> gateway.getClaims().appliedHeight() > scannedHeight)
        .forEach(this::addGateway);
  }

  /** Call this once, when {@code index} has all displaced blocks. */
  void applyIndex(LegacyReplayIndex index) {
    firstUnusedSequences
        .entrySet()
        .removeIf(entry -> index.findHighestSequence(entry.getKey()) < entry.getValue());
    unreadSequences.keySet().retainAll(firstUnusedSequences.keySet());
  }

  boolean isComplete() {
    return isEntryIndexUsable
        ? unreadSequences.isEmpty()
        : scannedHeight == blocks.getWinnerHeight();
  }

  /** Returns the claims in the order of execution. */
  List<AppliedClaim> listClaims() {
    return claims.values().stream().flatMap(Collection::stream).toList();
  }

  /**
   * Returns the block that it read, or null. If the store's index does not lead to a claim, the
   * winner is scanned instead.
   */
  @Nullable FullBlock indexNextBlock() {
    if (!isEntryIndexUsable) {
      FullBlock block = blocks.scanCommittedBlock(scannedHeight + 1);
      indexClaims(++scannedHeight, block);
      return block;
    }
    int gatewayId = unreadSequences.firstKey();
    long sequence = unreadSequences.firstEntry().getValue();
    long height =
        sequence < Claims.FIRST_SEQUENCE ? 0 : blocks.findEntryHeight(gatewayId, sequence);
    if (height < 0 || height > blocks.getWinnerHeight()) {
      isEntryIndexUsable = false;
      return null;
    }
    if (height <= scannedHeight) {
      unreadSequences.remove(gatewayId);
      return null;
    }
    FullBlock block = blocks.readCommittedBlock(height);
    indexClaims(height, block);
    List<Long> sequences = new ArrayList<>();
    block.visitResults(
        (batch, index, _, _) -> {
          if (batch.getGatewayId(index) == gatewayId
              && batch.getSequence(index) >= Claims.FIRST_SEQUENCE) {
            sequences.add(batch.getSequence(index));
          }
        });
    isEntryIndexUsable = sequences.contains(sequence);
    if (isEntryIndexUsable) {
      unreadSequences.put(gatewayId, sequences.getFirst() - 1);
    }
    return block;
  }

  private void addGateway(Gateway gateway) {
    firstUnusedSequences.put(gateway.getId(), gateway.getFirstUnusedSequence());
    unreadSequences.put(gateway.getId(), gateway.getClaims().appliedSequence());
  }

  private void indexClaims(long height, FullBlock block) {
    List<AppliedClaim> applied = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, _) -> {
          if (outcome == Outcome.APPLIED
              && batch.getOperationKind(index) == Operation.CLAIM
              && firstUnusedSequences.containsKey(batch.getGatewayId(index))
              && batch.getOperation(index) instanceof Operation.Claim claim) {
            applied.add(new AppliedClaim(batch.getGatewayId(index), height, claim));
          }
        });
    if (!applied.isEmpty()) {
      claims.put(height, applied);
    }
  }
}
