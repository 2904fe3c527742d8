package org.zinnia.consensus.chain;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.BlockSlot;
import org.zinnia.consensus.engine.InstanceChain;
import org.zinnia.consensus.engine.ReplayWait;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;

/**
 * The replay blocks at the start of one epoch's main chain. Only their headers are proposed, and
 * each replica derives their entries, also one that is too late to vote.
 */
final class ReplayChain {
  /** The replay of a fork of ten minutes has about 570 blocks. */
  private static final int MAXIMUM_PROPOSAL_COUNT = 2_048;

  private final ReplicaContext context;
  private final Executor executor;
  private final Committer committer;
  private final ReplayWait wait;
  private final Map<BlockId, Block> proposals = new BoundedMap<>(MAXIMUM_PROPOSAL_COUNT);
  private long endMillis = Long.MIN_VALUE;

  ReplayChain(ReplicaContext context, Executor executor, Committer committer) {
    this.context = context;
    this.executor = executor;
    this.committer = committer;
    wait = new ReplayWait(context);
  }

  /** Returns the last time at which the replay was running. No batch's wait starts before it. */
  long getEndMillis() {
    return endMillis;
  }

  /** Call this while the replay runs. */
  long pollWaitStartMillis(long derivedHeight) {
    endMillis = context.getTimeMillis();
    return wait.pollWaitStartMillis(executor.getCommittedId().height(), derivedHeight);
  }

  /** Keeps a proposal whose justify certificate is verified, for {@link #deriveCertifiedBlock}. */
  void addProposal(Block block) {
    if (!committer.isReconciled() || executor.isReplayingAtHead()) {
      proposals.put(block.header().computeId(), block.omitPayload());
    }
  }

  /** Returns the replay block that follows the head, or null while it is being hashed. */
  @Nullable BuiltBlock buildBlock(BlockSlot slot, InstanceChain chain) {
    DerivedBlock derived = executor.pollNextReplayBlock();
    if (derived == null) {
      return null;
    }
    DerivedBlock.Summary summary = derived.getSummary();
    int flags =
        BlockHeader.REPLAY
            | BuiltBlock.computeFlags(derived.getBatches(), summary.payload().outcomes());
    BlockSlot.Content content =
        new BlockSlot.Content(
            summary.payload(),
            summary.resultsRoot(),
            summary.resultCount(),
            false,
            flags,
            derived.getHeaderRules(),
            derived.getHorizon());
    Block block =
        slot.createBlock(executor.getHeadHeader(), executor.getHeadHistory(), chain, content);
    return new BuiltBlock(
        new FullBlock(block, derived.getBatches()), null, summary.encoder().apply(block));
  }

  /**
   * Stores a certified block from its proposal and the derived entries. Returns false if the block
   * must be fetched instead, and true also if a later call will store it.
   */
  boolean deriveCertifiedBlock(BlockId id) {
    Block proposal = proposals.get(id);
    if (proposal == null
        || !committer.isReconciled()
        || executor.getDivergence() != null
        || id.height() <= executor.getHeadId().height()) {
      return false;
    }
    DerivedBlock derived = executor.findDerivedBlock(id.height());
    if (derived == null) {
      // The derivation stays within a window above the committed tip.
      long targetHeight = executor.getCommittedId().height() + committer.getRemainingCount();
      return executor.isDerivingReplay()
          && executor.hasCompleteIndex()
          && !executor.isReplayReadingIndex()
          && id.height() <= targetHeight + ReplayWait.WINDOW_BLOCK_COUNT;
    }
    return !derived.isHashed() || tryStoreBlock(id, proposal, derived);
  }

  private boolean tryStoreBlock(BlockId id, Block proposal, DerivedBlock derived) {
    proposals.remove(id);
    DerivedBlock.Summary summary = derived.getSummary();
    if (!summary.payload().computeDigest().equals(proposal.header().payloadDigest())) {
      return false;
    }
    Block block = new Block(proposal.header(), summary.payload(), proposal.justify());
    context
        .getStore()
        .putBlock(id, new FullBlock(block, derived.getBatches()), summary.encoder().apply(block));
    return true;
  }
}
