package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/**
 * The recent proposals of this epoch. A late replica still receives proposals and batches, so it
 * can assemble those blocks. Fetching them would double its traffic just when it is behind.
 */
final class HeldProposals {
  /** About as long as batches are held. */
  private static final int MAXIMUM_COUNT = 512;

  private record Proposal(
      Block block, Function<Digest, @Nullable Batch> batches, long arrivalMillis) {}

  private final Map<BlockId, Proposal> proposals = new BoundedMap<>(MAXIMUM_COUNT);

  /** The held proposals that a commit certificate covers. */
  private final Set<BlockId> committedIds = new LinkedHashSet<>();

  void addProposal(
      BlockId id, Block block, Function<Digest, @Nullable Batch> batches, long nowMillis) {
    proposals.putIfAbsent(id, new Proposal(block, batches, nowMillis));
  }

  void clearProposals() {
    proposals.clear();
    committedIds.clear();
  }

  @Nullable BlockHeader findHeader(BlockId id) {
    Proposal proposal = proposals.get(id);
    return proposal == null ? null : proposal.block.header();
  }

  /** Returns the held entries of a proposal that arrived after {@code sinceMillis}, or 0. */
  int countHeldEntries(BlockId id, long sinceMillis) {
    Proposal proposal = proposals.get(id);
    return proposal == null || proposal.arrivalMillis <= sinceMillis
        ? 0
        : proposal.block.getEntryPayload().batchDigests().stream()
            .map(proposal.batches)
            .filter(Objects::nonNull)
            .mapToInt(Batch::getEntryCount)
            .sum();
  }

  /** Returns the indexes of the batches that a held proposal lacks. */
  BitSet findMissingBatches(BlockId id) {
    Proposal proposal = Objects.requireNonNull(proposals.get(id));
    List<Digest> digests = proposal.block.getEntryPayload().batchDigests();
    BitSet indexes = new BitSet();
    for (int index = 0; index < digests.size(); index++) {
      indexes.set(index, proposal.batches.apply(digests.get(index)) == null);
    }
    return indexes;
  }

  /** Returns the entries of a held proposal, or 0. */
  int countEntries(BlockId id) {
    Proposal proposal = proposals.get(id);
    return proposal == null ? 0 : proposal.block.getEntryPayload().outcomes().length;
  }

  /**
   * Removes and returns the blocks that can be assembled among the ancestors of {@code
   * committedId}, which has a commit certificate. One that lacks a batch is left for a later call.
   */
  List<FullBlock> takeCommittedBlocks(BlockId committedId) {
    BlockId id = committedId;
    BlockHeader header;
    while ((header = findHeader(id)) != null && committedIds.add(id)) {
      id = header.getParentId();
    }
    List<FullBlock> blocks = new ArrayList<>();
    for (BlockId heldId : committedIds) {
      FullBlock block = assembleBlock(heldId);
      if (block != null) {
        blocks.add(block);
        proposals.remove(heldId);
      }
    }
    committedIds.retainAll(proposals.keySet());
    return blocks;
  }

  /** Returns null unless the proposal and all its batches are held, and they fit together. */
  @Nullable FullBlock assembleBlock(BlockId id) {
    return assembleBlock(id, Map.of());
  }

  /** The same with further batches, by their digests. */
  @Nullable FullBlock assembleBlock(BlockId id, Map<Digest, Batch> fetchedBatches) {
    Proposal proposal = proposals.get(id);
    if (proposal == null) {
      return null;
    }
    List<Batch> batches = new ArrayList<>();
    int entryCount = 0;
    for (Digest digest : proposal.block.getEntryPayload().batchDigests()) {
      Batch batch = proposal.batches.apply(digest);
      batch = batch == null ? fetchedBatches.get(digest) : batch;
      if (batch == null) {
        return null;
      }
      batches.add(batch);
      entryCount += batch.getEntryCount();
    }
    boolean isConsistent = entryCount == proposal.block.getEntryPayload().outcomes().length;
    return isConsistent ? new FullBlock(proposal.block, batches) : null;
  }
}
