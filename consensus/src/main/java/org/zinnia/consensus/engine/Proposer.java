package org.zinnia.consensus.engine;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;

/** The leader's part in one view: when to propose, and on which parent. */
final class Proposer {
  private final ReplicaContext context;
  private final InstanceChain chain;
  private final Pacemaker pacemaker;
  private BankSet newViewSenders = BankSet.EMPTY;
  private @Nullable BlockId tip;
  private @Nullable Certificate justify;
  private long lastProposalMillis;
  private long nextProposalMillis;
  private boolean isFinished;

  Proposer(ReplicaContext context, InstanceChain chain, Pacemaker pacemaker) {
    this.context = context;
    this.chain = chain;
    this.pacemaker = pacemaker;
  }

  void addNewView(int bank) {
    newViewSenders = newViewSenders.add(bank);
  }

  /**
   * Returns when the next block may follow, or {@code Long.MAX_VALUE} if that does not depend on a
   * timer.
   *
   * @param hasProposed whether the last call of {@link #createProposal} returned a block
   */
  long getDeadlineMillis(boolean hasProposed) {
    boolean isTimed = hasProposed || nextProposalMillis > context.getTimeMillis();
    return tip != null && !isFinished && isTimed ? nextProposalMillis : Long.MAX_VALUE;
  }

  /** Returns the next block of this view, or null if none is due. */
  @Nullable Block createProposal(@Nullable Certificate highestPrepare) {
    if (isFinished) {
      return null;
    }
    BlockId parentId =
        tip == null ? chooseFirstParent(highestPrepare) : chooseNextParent(tip, highestPrepare);
    if (parentId == null) {
      return null;
    }
    long nowMillis = context.getTimeMillis();
    ReplicaConfig config = context.getConfig();
    boolean isLast =
        nowMillis - pacemaker.getViewStartMillis() >= pacemaker.getTimeouts().viewMillis()
            && !isQuorumLockNeeded(parentId);
    boolean isDue =
        tip == null || isLast || nowMillis - lastProposalMillis >= config.idleBlockIntervalMillis();
    BlockSlot slot =
        new BlockSlot(
            context.getEpoch(),
            pacemaker.getView(),
            parentId,
            justify,
            isLast,
            context.getClock().getTimeMillis());
    Block block = chain.buildBlock(slot, isDue);
    if (block != null) {
      tip = block.header().computeId();
      lastProposalMillis = nowMillis;
      nextProposalMillis =
          nowMillis
              + chain.computeBlockIntervalMillis(
                  Math.max(config.blockIntervalMillis(), context.getPacingMillis()));
      isFinished = isLast;
    }
    return block;
  }

  /** Stops proposing in this view. */
  void finishView() {
    isFinished = true;
  }

  /**
   * A seat with a full list of abandoned blocks commit-votes only after a block that is justified
   * within its view. So a view does not end without one while commits lag.
   */
  private boolean isQuorumLockNeeded(BlockId parentId) {
    return parentId.height() - chain.getCommittedHeight() >= BlockSlot.PIPELINE_WINDOW
        && justify != null
        && justify.statement().instance() == Instance.MAIN
        && justify.getRank().view() < pacemaker.getView();
  }

  private @Nullable BlockId chooseFirstParent(@Nullable Certificate highestPrepare) {
    justify = highestPrepare;
    long view = pacemaker.getView();
    if (highestPrepare == null) {
      return view == 1 || hasEnoughNewViews() ? chain.getStartId() : null;
    }
    boolean continuesOwnView = pacemaker.getProvenView(highestPrepare.statement()) == view;
    boolean canExtend =
        highestPrepare.getRank().view() < view
            && (continuesOwnView || hasEnoughNewViews())
            && chain.holdBlock(highestPrepare);
    return canExtend ? highestPrepare.getBlockId() : null;
  }

  private @Nullable BlockId chooseNextParent(
      BlockId currentTip, @Nullable Certificate highestPrepare) {
    if (context.getTimeMillis() < nextProposalMillis) {
      return null;
    }
    if (highestPrepare != null && chain.isAncestor(highestPrepare.getBlockId(), currentTip)) {
      justify = highestPrepare;
    }
    long justifyHeight = (justify == null ? chain.getStartId() : justify.getBlockId()).height();
    return currentTip.height() - justifyHeight < BlockSlot.PIPELINE_WINDOW ? currentTip : null;
  }

  /** Faulty seats can hide a lock from any quorum, so the other seats get a grace period. */
  private boolean hasEnoughNewViews() {
    InstanceRules rules = pacemaker.getRules();
    long viewAgeMillis = context.getTimeMillis() - pacemaker.getViewStartMillis();
    BankSet awaited = rules.activeSeats().subtract(newViewSenders);
    return rules.signerRule().isSufficient(newViewSenders)
        && (viewAgeMillis >= pacemaker.getTimeouts().getGraceMillis()
            || awaited.filter(bank -> !pacemaker.isSilent(bank)).isEmpty());
  }
}
