package org.zinnia.consensus.engine;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

/**
 * Tracks the view and decides when to time it out. A timeout never unlocks and is never evidence.
 */
final class Pacemaker {
  private static final int MAXIMUM_BACKOFF_FACTOR = 8;

  /**
   * The views after a commit that get the base timeout, at most {@code f + 1}. Faulty leaders in a
   * row are a likelier cause of so few failures than a slow network; see journal/ten-liars.md.
   */
  private static final int BASE_TIMEOUT_VIEW_COUNT = 4;

  private final ReplicaContext context;
  private final LeaderSchedule schedule;
  private final IntervalTimer resendTimer;
  private long view = 1;
  private @Nullable Certificate viewEntry;
  private long viewStartMillis;
  private long lastProgressMillis;
  private int failedViewCount;
  private boolean hasTimedOut;

  Pacemaker(ReplicaContext context) {
    this.context = context;
    schedule =
        new LeaderSchedule(
            context.getHistory().getChainId(),
            context.getEpoch(),
            context.getCommittee().getBanks());
    resendTimer = new IntervalTimer(context.getConfig().progressTimeoutMillis() / 2);
    restartTimers();
  }

  long getView() {
    return view;
  }

  @Nullable Certificate getViewEntry() {
    return viewEntry;
  }

  long getViewStartMillis() {
    return viewStartMillis;
  }

  int getLeader(long leaderView) {
    return schedule.getLeader(leaderView);
  }

  long getTimeoutMillis() {
    int baseViewCount =
        Math.min(
            BASE_TIMEOUT_VIEW_COUNT,
            Thresholds.getFaultBound(context.getCommittee().getSize()) + 1);
    return context.getConfig().progressTimeoutMillis()
        * Math.clamp(failedViewCount + 2 - baseViewCount, 1, MAXIMUM_BACKOFF_FACTOR);
  }

  void enterView(Certificate entry, InstanceRules rules) {
    // Skipping an absent leader says nothing about the network's delay.
    if (entry.statement().kind() == StatementKind.TIMEOUT && isLeaderAvailable(rules)) {
      failedViewCount =
          Math.min(failedViewCount + 1, BASE_TIMEOUT_VIEW_COUNT + MAXIMUM_BACKOFF_FACTOR);
    }
    view = entry.statement().getProvenView();
    viewEntry = entry;
    hasTimedOut = false;
    resendTimer.expire();
    restartTimers();
  }

  void restartTimers() {
    viewStartMillis = context.getTimeMillis();
    lastProgressMillis = viewStartMillis;
  }

  void recordProgress() {
    lastProgressMillis = context.getTimeMillis();
  }

  void resetBackoff() {
    failedViewCount = 0;
  }

  void abandonView() {
    hasTimedOut = true;
  }

  /** Returns whether to send this view's timeout now, for the first time or again. */
  boolean isTimeoutDue(InstanceRules rules, BankSet timeoutSenders, InstanceChain chain) {
    long nowMillis = context.getTimeMillis();
    hasTimedOut =
        hasTimedOut
            || nowMillis - lastProgressMillis > getTimeoutMillis()
            || hasOutlivedBound(nowMillis, chain)
            || !isLeaderAvailable(rules)
            || timeoutSenders.intersect(rules.activeSeats()).size() >= rules.joinCount()
            || chain.isLeaderCensoring(viewStartMillis);
    return hasTimedOut && resendTimer.tryRestart(nowMillis);
  }

  /**
   * A view may last beyond the normal duration only while its leader orders this replica's batches
   * promptly. Other origins' batches do not count, because an origin can withhold them.
   */
  private boolean hasOutlivedBound(long nowMillis, InstanceChain chain) {
    ReplicaConfig config = context.getConfig();
    long excessMillis = nowMillis - viewStartMillis - 2 * getTimeoutMillis();
    return excessMillis > config.viewDurationMillis()
        && (excessMillis > config.getExtendedViewMillis()
            || chain.getOwnBatchWaitMillis() > config.progressTimeoutMillis() / 2);
  }

  private boolean isLeaderAvailable(InstanceRules rules) {
    int leader = getLeader(view);
    return rules.activeSeats().contains(leader) && context.getPeers().isReachable(leader);
  }
}
