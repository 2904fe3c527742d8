package org.zinnia.ledger.legacy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.replay.DisplacedBlocks;
import org.zinnia.ledger.replay.ReplayBlock;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.SequenceSet;
import org.zinnia.ledger.state.UndoLog;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Operation;

/**
 * Stops a displaced entry whose sequence number has different owners on its branch and in the
 * surviving history. The other claim's journal did not know the entry, and may have paid its order
 * under another number. Claims below the lowest fork are common to all branches, and are left out.
 */
final class ReplayFence {
  private record Scope(int segmentIndex, int gatewayId) {}

  private record ReplayedClaim(int gatewayId, Operation.Claim claim) {}

  private final DisplacedBlocks blocks;
  private final LegacyReplayIndex index;
  private final UndoLog undoLog;
  private final WinnerClaims winnerClaims;
  private final CopiedEntryIndex copiedEntries;

  /** By gateway and height. */
  private final Map<Integer, NavigableMap<Long, ClaimStack>> winnerStacks = new TreeMap<>();

  /** By {@link ReplayBlock} address. */
  private final Map<Scope, NavigableMap<Long, ClaimStack>> branchStacks =
      new TreeMap<>(
          Comparator.comparingInt(Scope::segmentIndex).thenComparingInt(Scope::gatewayId));

  /** It has every gateway with a claim on any branch. */
  private final Map<Integer, ClaimStack> survivingStacks = new TreeMap<>();

  /** What earlier replays in the queue have applied after this one's winner. */
  private final List<ReplayedClaim> earlierClaims = new ArrayList<>();

  private boolean isIndexApplied;
  private boolean isComplete;

  /** {@code state} must be that of the winner. */
  ReplayFence(LegacyReplayIndex index, LedgerState state) {
    this.index = index;
    blocks = index.getBlocks();
    undoLog = state.getUndoLog();
    winnerClaims = new WinnerClaims(blocks, state);
    copiedEntries = new CopiedEntryIndex(blocks, state);
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Returns the block that it read, or null. The index must be complete, and earlier replays
   * finished.
   */
  @Nullable FullBlock indexNextBlock() {
    if (!isIndexApplied) {
      winnerClaims.applyIndex(index);
      copiedEntries.applyIndex(index);
      isIndexApplied = true;
    }
    if (!winnerClaims.isComplete()) {
      return winnerClaims.indexNextBlock();
    }
    if (!copiedEntries.isComplete()) {
      return copiedEntries.indexNextBlock();
    }
    buildStacks();
    isComplete = true;
    return null;
  }

  /**
   * Takes a claim that an earlier replay has applied. Once {@link #isComplete}, this changes no
   * stack: that replay has been undone, and applies the same claims again.
   */
  void addEarlierClaim(int gatewayId, Operation.Claim claim) {
    earlierClaims.add(new ReplayedClaim(gatewayId, claim));
    undoLog.addAction(earlierClaims::removeLast);
  }

  /** Takes a claim that this replay has applied. */
  void addClaim(int gatewayId, Operation.Claim claim) {
    ClaimStack previous = survivingStacks.getOrDefault(gatewayId, ClaimStack.EMPTY);
    undoLog.addAction(() -> survivingStacks.put(gatewayId, previous));
    pushSurvivingClaim(gatewayId, claim);
  }

  /** See {@link CopiedEntryIndex#findSequences}. */
  @Nullable SequenceSet findCopiedSequences(int gatewayId, long address) {
    return copiedEntries.findSequences(gatewayId, address);
  }

  boolean isFenced(int gatewayId, long sequence, long address) {
    ClaimStack surviving = survivingStacks.isEmpty() ? null : survivingStacks.get(gatewayId);
    return surviving != null
        && !Objects.equals(
            surviving.findOwner(sequence), findBranchStack(gatewayId, address).findOwner(sequence));
  }

  private void buildStacks() {
    for (WinnerClaims.AppliedClaim applied : winnerClaims.listClaims()) {
      winnerStacks
          .computeIfAbsent(applied.gatewayId(), _ -> new TreeMap<>())
          .put(applied.height(), pushSurvivingClaim(applied.gatewayId(), applied.claim()));
    }
    earlierClaims.forEach(earlier -> pushSurvivingClaim(earlier.gatewayId, earlier.claim));
    for (LegacyReplayIndex.DisplacedClaim displaced : index.getClaims()) {
      int gatewayId = displaced.gatewayId();
      long address = displaced.address();
      ClaimStack stack = findBranchStack(gatewayId, address).pushClaim(displaced.claim());
      int segmentIndex = blocks.getSegment(ReplayBlock.getBlockIndex(address)).index();
      branchStacks
          .computeIfAbsent(new Scope(segmentIndex, gatewayId), _ -> new TreeMap<>())
          .put(address, stack);
      survivingStacks.putIfAbsent(gatewayId, ClaimStack.EMPTY);
    }
  }

  private ClaimStack pushSurvivingClaim(int gatewayId, Operation.Claim claim) {
    ClaimStack stack = survivingStacks.getOrDefault(gatewayId, ClaimStack.EMPTY).pushClaim(claim);
    survivingStacks.put(gatewayId, stack);
    return stack;
  }

  /** Returns the claims that precede {@code address} on its branch. */
  private ClaimStack findBranchStack(int gatewayId, long address) {
    ClaimStack displaced =
        blocks.findPrecedingValue(
            address, segmentIndex -> branchStacks.get(new Scope(segmentIndex, gatewayId)));
    if (displaced != null) {
      return displaced;
    }
    NavigableMap<Long, ClaimStack> stacks = winnerStacks.get(gatewayId);
    long forkHeight = blocks.getSegment(ReplayBlock.getBlockIndex(address)).forkHeight();
    Map.Entry<Long, ClaimStack> common = stacks == null ? null : stacks.floorEntry(forkHeight);
    return common == null ? ClaimStack.EMPTY : common.getValue();
  }
}
