package org.zinnia.consensus.engine;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;

/** The leader's part in one view: when to propose, and on which parent. */
final class Proposer {
  /** The grace period for late NewView messages is this fraction of the view timeout. */
  private static final int GRACE_DIVISOR = 8;

  private final ReplicaContext context;
  private final InstanceChain chain;
  private final Pacemaker pacemaker;
  private final ViewDurationPolicy durationPolicy;

  /** The times of the proposals above the justify block, oldest first. */
  private final ArrayDeque<Long> uncertifiedMillis = new ArrayDeque<>();

  private BankSet newViewSenders = BankSet.EMPTY;
  private long graceEndMillis = Long.MAX_VALUE;
  private @Nullable BlockId tip;
  private @Nullable Certificate justify;
  private long lastProposalMillis;
  private boolean isFinished;

  Proposer(
      ReplicaContext context,
      InstanceChain chain,
      Pacemaker pacemaker,
      ViewDurationPolicy durationPolicy) {
    this.durationPolicy = durationPolicy;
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
   */
  long getDeadlineMillis() {
    long deadlineMillis = lastProposalMillis + context.getConfig().blockIntervalMillis();
    return tip == null || isFinished || deadlineMillis <= context.getTimeMillis()
        ? Long.MAX_VALUE
        : deadlineMillis;
  }

  /** Returns the next block of this view, or null if none is due. */
  @Nullable Block createProposal(InstanceRules rules, @Nullable Certificate highestPrepare) {
    long nowMillis = context.getTimeMillis();
    ReplicaConfig config = context.getConfig();
    BlockId parentId =
        isFinished
            ? null
            : tip == null
                ? chooseFirstParent(rules, highestPrepare)
                : chooseNextParent(tip, highestPrepare);
    if (parentId == null) {
      return null;
    }
    boolean isLast =
        durationPolicy.isLastBlockDue(
            nowMillis - pacemaker.getViewStartMillis(),
            uncertifiedMillis.isEmpty() ? 0 : nowMillis - uncertifiedMillis.getFirst());
    boolean isDue =
        tip == null || isLast || nowMillis - lastProposalMillis >= config.idleBlockIntervalMillis();
    long timestampMillis = context.getEnvironment().getWallClockMillis();
    Block block =
        chain.buildBlock(
            new BlockSlot(
                context.getEpoch(),
                pacemaker.getView(),
                parentId,
                justify,
                isLast,
                timestampMillis),
            isDue);
    if (block != null) {
      tip = block.header().computeId();
      lastProposalMillis = nowMillis;
      uncertifiedMillis.addLast(nowMillis);
      isFinished = isLast;
    }
    return block;
  }

  /** Stops proposing in this view. */
  void finishView() {
    isFinished = true;
  }

  private @Nullable BlockId chooseFirstParent(
      InstanceRules rules, @Nullable Certificate highestPrepare) {
    justify = highestPrepare;
    long view = pacemaker.getView();
    if (highestPrepare == null) {
      return view == 1 || hasEnoughNewViews(rules) ? chain.getStartId() : null;
    }
    // No certificate can be higher than that of the previous view's last block.
    boolean isHighestPossible = highestPrepare.statement().getProvenView() == view;
    boolean canExtend =
        highestPrepare.getRank().view() < view
            && (isHighestPossible || hasEnoughNewViews(rules))
            && chain.holdBlock(highestPrepare);
    return canExtend ? highestPrepare.getBlockId() : null;
  }

  private @Nullable BlockId chooseNextParent(
      BlockId currentTip, @Nullable Certificate highestPrepare) {
    if (context.getTimeMillis() - lastProposalMillis < context.getConfig().blockIntervalMillis()) {
      return null;
    }
    if (highestPrepare != null && chain.isAncestor(highestPrepare.getBlockId(), currentTip)) {
      justify = highestPrepare;
    }
    long justifyHeight = (justify == null ? chain.getStartId() : justify.getBlockId()).height();
    while (uncertifiedMillis.size() > currentTip.height() - justifyHeight) {
      uncertifiedMillis.removeFirst();
    }
    return currentTip.height() - justifyHeight < BlockSlot.PIPELINE_WINDOW ? currentTip : null;
  }

  private boolean hasEnoughNewViews(InstanceRules rules) {
    if (!rules.signerRule().isSufficient(newViewSenders)) {
      return false;
    }
    long nowMillis = context.getTimeMillis();
    graceEndMillis =
        Math.min(graceEndMillis, nowMillis + pacemaker.getTimeoutMillis() / GRACE_DIVISOR);
    return nowMillis >= graceEndMillis
        || rules
            .activeSeats()
            .subtract(newViewSenders)
            .filter(context.getPeers()::isReachable)
            .isEmpty();
  }
}
