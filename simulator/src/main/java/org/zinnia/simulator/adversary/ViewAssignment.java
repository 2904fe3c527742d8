package org.zinnia.simulator.adversary;

import org.zinnia.protocol.committee.BankSet;

/**
 * Says on which side the malicious replicas vote in each view of a fork. They send timeouts on the
 * other. Every malicious replica derives the same assignment from the {@link ForkAgreement}.
 */
final class ViewAssignment {
  private final AdversaryCommand.Fork plan;
  private final AttackContext context;
  private final long startView;

  /**
   * {@code lastVotedView} is the highest view that malicious votes have started. They can have
   * timed it out too, so the next may have begun before the fork. Both sides reach the start view
   * by timeouts.
   */
  ViewAssignment(AdversaryCommand.Fork plan, AttackContext context, long lastVotedView) {
    this.plan = plan;
    this.context = context;
    BankSet startLeaders =
        switch (plan.mode()) {
          case SAME_VIEW -> plan.getDoubleSigners();
          case CROSS_VIEW -> context.getCommittee().getBanks();
          case HIDDEN_CERTIFICATE -> plan.secondSide();
        };
    long view = context.getSuccessorView(context.getSuccessorView(lastVotedView));
    for (int count = 1;
        count < context.getCommittee().getSize() && !startLeaders.contains(context.getLeader(view));
        count++) {
      view = context.getSuccessorView(view);
    }
    startView = view;
  }

  /** Returns the first view that gets malicious votes. */
  long getStartView() {
    return startView;
  }

  /**
   * Returns whether both sides get votes in {@code view}. On a slow machine honest replicas time
   * out of it early, so the malicious ones add no timeout until enough are locked on its block.
   */
  boolean isSharedView(long view) {
    return plan.mode() == ForkMode.SAME_VIEW && view == startView;
  }

  /** Returns whether a timeout certificate of {@code view} starts the shared view. */
  boolean precedesSharedView(long view) {
    return isSharedView(context.getSuccessorView(view));
  }

  boolean isVotingOnFirstSide(long view) {
    return view >= startView && !plan.secondSide().contains(context.getLeader(view));
  }

  boolean isVotingOnSecondSide(long view) {
    boolean isLedBySide = view >= startView && plan.secondSide().contains(context.getLeader(view));
    return switch (plan.mode()) {
      case SAME_VIEW -> view == startView || isLedBySide;
      case CROSS_VIEW -> isLedBySide;
      case HIDDEN_CERTIFICATE -> view == startView;
    };
  }
}
