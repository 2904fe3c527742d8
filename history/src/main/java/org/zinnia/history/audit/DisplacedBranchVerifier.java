package org.zinnia.history.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.consensus.api.Branch;
import org.zinnia.ledger.Ledger;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Executes and undoes the branches that the epoch records displace. Only their blocks have the
 * signatures of the replayed entries, and only their states have the keys.
 */
final class DisplacedBranchVerifier {
  private record EpochBranch(int epoch, List<BlockId> blockIds) {}

  private final StoredChain chain;
  private final Map<Long, List<EpochBranch>> branchesByForkHeight = new HashMap<>();
  private final Set<BlockId> uncheckedIds = new HashSet<>();
  private long unconnectedBlockCount;

  DisplacedBranchVerifier(StoredChain chain) {
    this.chain = chain;
    for (EpochRecord record : chain.history().getRecords()) {
      for (DisplacedSegment segment : record.decision().displaced()) {
        Branch branch = Branch.find(chain.store(), segment.tip());
        if (branch == null) {
          unconnectedBlockCount += segment.tip().height() - segment.parentHeight();
        } else {
          branchesByForkHeight
              .computeIfAbsent(branch.forkHeight(), _ -> new ArrayList<>())
              .add(new EpochBranch(record.getClosedEpoch(), branch.suffix()));
        }
      }
    }
  }

  /**
   * Verifies the branches that fork at the height of {@code ledger}, and returns to that height.
   */
  void verifyBranches(Ledger ledger) {
    List<EpochBranch> branches = branchesByForkHeight.getOrDefault(ledger.getHeight(), List.of());
    ledger.runWithoutUndoLimit(() -> verifyBranches(ledger, branches));
  }

  private void verifyBranches(Ledger ledger, List<EpochBranch> branches) {
    List<BlockId> executedIds = new ArrayList<>();
    for (EpochBranch branch : branches) {
      undoBlocks(ledger, executedIds, Set.copyOf(branch.blockIds()));
      chain.beginEpochs(ledger, branch.epoch());
      executeBlocks(ledger, executedIds, branch.blockIds());
    }
    undoBlocks(ledger, executedIds, Set.of());
  }

  /** Returns the number of displaced blocks whose entries' signatures could not be checked. */
  long getUncheckedBlockCount() {
    return uncheckedIds.size() + unconnectedBlockCount;
  }

  /** Extends {@code executedIds}, a prefix of {@code ids}, as far as the blocks are stored. */
  private void executeBlocks(Ledger ledger, List<BlockId> executedIds, List<BlockId> ids) {
    for (BlockId id : ids.subList(executedIds.size(), ids.size())) {
      FullBlock block = chain.store().getBlock(id);
      if (block == null) {
        uncheckedIds.addAll(ids.subList(executedIds.size(), ids.size()));
        return;
      }
      try {
        InvalidDataException.require(
            block.getHeader().computeId().equals(id), "it is stored under another hash");
        ChainChecker.verifyBlock(block, chain.history());
        LogVerifier.executeBlock(ledger, block);
      } catch (InvalidDataException exception) {
        throw new InvalidDataException(
            "the displaced block at height " + id.height() + ": " + exception.getMessage());
      }
      executedIds.add(id);
      if (block.isContentOnly()) {
        uncheckedIds.add(id);
      }
    }
  }

  /** Reads each block again, because a branch can exceed the heap. */
  private void undoBlocks(Ledger ledger, List<BlockId> executedIds, Set<BlockId> retainedIds) {
    while (!executedIds.isEmpty() && !retainedIds.contains(executedIds.getLast())) {
      FullBlock block = chain.store().requireBlock(executedIds.removeLast());
      ledger.undo(block.batches(), block.getOutcomes());
    }
  }
}
