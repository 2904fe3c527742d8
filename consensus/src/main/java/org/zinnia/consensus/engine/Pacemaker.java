package org.zinnia.consensus.engine;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.TimeoutReason;
import org.zinnia.consensus.context.PeerTable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.RoundTripProbe;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;

/**
 * Tracks the view and decides when to time it out. A timeout never unlocks and is never evidence.
 *
 * <p>A leader keeps the lead from view to view, and its <i>term</i> ends only by timeouts. Waits
 * and timeout votes belong to the term, so a leader cannot reset them by ending its view.
 */
final class Pacemaker {
  private final ReplicaContext context;
  private final InstanceChain chain;
  private final Candidacy candidacy;
  private final LocalDelay localDelay;
  private final LeaderSchedule schedule;
  private final Backoff backoff;
  private final QuorumReturn quorumReturn;
  private InstanceRules rules;

  private Timeouts timeouts;
  private int roundTripMillis;

  private long view = 1;
  private long previousView;
  private @Nullable Certificate viewEntry;
  private long viewStartMillis;
  private boolean hasTimedOut;
  private boolean hasTimedOutPreviousView;
  private boolean isDistant;

  /** The view in which this replica signed a block before its restart, or 0. */
  private long interruptedView;

  private long resendMillis = Long.MIN_VALUE;

  private long termFirstView = 1;
  private long termStartMillis;
  private BankSet termTimeoutSenders = BankSet.EMPTY;
  private long lateTimeSinceMillis = Long.MAX_VALUE;
  private long slowUntilMillis = Long.MIN_VALUE;

  /** When the present series of long waits began. */
  private long slowSinceMillis;

  /** Since when this replica has been able to vote. It has no waits before that. */
  private long readyMillis;

  /** Since when this replica has run without a pause. Its own pause is not a peer's silence. */
  private long listeningMillis;

  private long lastCheckMillis;
  private long nextMeasurementMillis = Long.MIN_VALUE;

  Pacemaker(
      ReplicaContext context,
      InstanceChain chain,
      InstanceRules rules,
      Candidacy candidacy,
      LocalDelay localDelay) {
    this.context = context;
    this.chain = chain;
    this.rules = rules;
    this.candidacy = candidacy;
    this.localDelay = localDelay;
    schedule =
        new LeaderSchedule(
            context.getHistory().getChainId(),
            context.getEpoch(),
            context.getCommittee().getBanks());
    long nowMillis = context.getTimeMillis();
    backoff = new Backoff(nowMillis);
    quorumReturn = new QuorumReturn(context, chain);
    timeouts = context.getTimeouts();
    roundTripMillis = context.getRoundTrips().getQuorumMillis();
    viewStartMillis = nowMillis;
    termStartMillis = nowMillis;
    readyMillis = nowMillis;
    listeningMillis = nowMillis;
    lastCheckMillis = nowMillis;
  }

  long getView() {
    return view;
  }

  /** Returns the view whose last blocks can be ancestors of this view's first, or 0. */
  long getPreviousView() {
    return previousView;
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

  int getSeatCount() {
    return schedule.getSeatCount();
  }

  long getProvenView(Statement statement) {
    return statement.getProvenView(schedule.getSeatCount());
  }

  Timeouts getTimeouts() {
    return timeouts;
  }

  InstanceRules getRules() {
    return rules;
  }

  void setRules(InstanceRules newRules) {
    rules = newRules;
  }

  /** {@code timeoutSenders} are the seats whose timeouts of the new view have already arrived. */
  void enterView(Certificate entry, BankSet timeoutSenders) {
    long nowMillis = context.getTimeMillis();
    Statement statement = entry.statement();
    long nextView = getProvenView(statement);
    int oldLeader = getLeader(view);
    boolean isSameTerm =
        statement.kind() != StatementKind.TIMEOUT && getLeader(nextView) == oldLeader;
    if (!isSameTerm) {
      backoff.recordLeaderChange(
          !rules.activeSeats().contains(oldLeader) || hasLeaderDeclined(),
          schedule.getSeatCount(),
          nowMillis);
      chain.beginTerm();
      quorumReturn.beginTerm();
      termFirstView = nextView;
      termStartMillis = nowMillis;
      termTimeoutSenders = timeoutSenders;
      lateTimeSinceMillis = Long.MAX_VALUE;
      slowUntilMillis = Long.MIN_VALUE;
    }
    isDistant = isSameTerm && oldLeader == context.getPeers().getOwnBank() && candidacy.isDistant();
    previousView = statement.getView() < nextView ? statement.getView() : view;
    view = nextView;
    viewEntry = entry;
    viewStartMillis = nowMillis;
    hasTimedOutPreviousView = isSameTerm && hasTimedOut;
    hasTimedOut = false;
    resendMillis = Long.MIN_VALUE;
  }

  /** {@code vote} is an unverified TIMEOUT vote from its signer's link. */
  void recordTimeout(Vote vote) {
    long timedOutView = vote.statement().getView();
    if (timedOutView >= termFirstView && getLeader(timedOutView) == getLeader(view)) {
      termTimeoutSenders = termTimeoutSenders.add(vote.bank());
    }
  }

  /**
   * Notes whether a block's time lags the committee's. A correct leader can choose such a time if a
   * correct clock is wrong or has just been set, so the lag may last for one view's time.
   */
  void recordBlockTime(boolean isLate) {
    lateTimeSinceMillis =
        isLate ? Math.min(lateTimeSinceMillis, context.getTimeMillis()) : Long.MAX_VALUE;
  }

  void abandonView(TimeoutReason reason) {
    if (!hasTimedOut) {
      hasTimedOut = true;
      context.getListener().onViewTimedOut(view, getLeader(view), reason);
    }
  }

  /**
   * The certificate of a last block gives the leader another view, and outranks the view that a
   * timeout certificate of its previous view starts. No correct seat signs both, so at most one of
   * the two exists, and a leader that was timed out cannot take the lead back.
   */
  boolean permitsLastBlock() {
    return !hasTimedOutPreviousView && !isTermRejected();
  }

  /** Returns whether a correct seat has timed out in this term, so that all follow it. */
  private boolean isTermRejected() {
    return rules.joinsTimeouts()
        && termTimeoutSenders.intersect(rules.activeSeats()).size()
            > Thresholds.getFaultBound(schedule.getSeatCount());
  }

  /** A leader cannot continue its chain of this view after a restart, so it declines the view. */
  void markViewInterrupted() {
    interruptedView = view;
  }

  /** The only seat would pass the lead to itself, so it declines only an interrupted view. */
  boolean isDeclining() {
    return isDistant
        || (view == interruptedView && getLeader(view) == context.getPeers().getOwnBank())
        || (schedule.getSeatCount() > 1 && candidacy.isDeclining(timeouts));
  }

  /**
   * Returns whether the leader has caused a series of long waits, and still does. A start or a
   * recovery causes a few on a healthy cluster.
   */
  boolean isLeaderSlow() {
    Timeouts base = context.getTimeouts();
    return context.getTimeMillis() < slowUntilMillis
        && slowUntilMillis - slowSinceMillis >= 2 * base.getSlowSeriesMillis();
  }

  boolean isSilent(int bank) {
    PeerTable peers = context.getPeers();
    long sinceMillis = context.getTimeMillis() - timeouts.getSilenceMillis();
    return bank != peers.getOwnBank()
        && peers.getConnectedPeers(bank).stream()
            .noneMatch(
                peer ->
                    !peers.isIgnored(peer)
                        && Math.max(peer.getLastMessageMillis(), listeningMillis) >= sinceMillis);
  }

  /** Updates the unit and the timers. Call this after every event. */
  void measureTime() {
    long nowMillis = context.getTimeMillis();
    if (nowMillis >= nextMeasurementMillis) {
      nextMeasurementMillis = nowMillis + timeouts.getHeartbeatMillis();
      int measuredMillis = context.getRoundTrips().computeRoundTripMillis(rules.signerRule());
      roundTripMillis = measuredMillis == RoundTripProbe.UNKNOWN ? roundTripMillis : measuredMillis;
      quorumReturn.updateState(rules);
    }
    timeouts = Timeouts.of(context.getConfig(), roundTripMillis).withBackoff(backoff.getFactor());
    if (nowMillis - lastCheckMillis > timeouts.getIdleHeartbeatMillis()) {
      listeningMillis = nowMillis;
    }
    lastCheckMillis = nowMillis;
    if (!candidacy.isReady()) {
      readyMillis = nowMillis;
    }
  }

  /** Returns whether to send this view's timeout now, for the first time or again. */
  boolean isTimeoutDue() {
    long nowMillis = context.getTimeMillis();
    TimeoutReason reason = findTimeoutReason(nowMillis);
    if (reason != null) {
      abandonView(reason);
    }
    if (!hasTimedOut || nowMillis < resendMillis) {
      return false;
    }
    resendMillis = nowMillis + context.getTimeouts().getResendMillis();
    return true;
  }

  private @Nullable TimeoutReason findTimeoutReason(long nowMillis) {
    int leader = getLeader(view);
    if (checkWait()) {
      return TimeoutReason.DEADLINE;
    }
    if (!rules.activeSeats().contains(leader)) {
      return TimeoutReason.PROVEN_FAULTY;
    }
    if (isSilent(leader)) {
      return TimeoutReason.SILENT;
    }
    // Replicas that start together become ready one after another.
    if (nowMillis - readyMillis > timeouts.getGraceMillis() && hasLeaderDeclined()) {
      return TimeoutReason.DECLINED;
    }
    if (nowMillis - Math.max(viewStartMillis, readyMillis) > timeouts.getViewLimitMillis()) {
      return TimeoutReason.VIEW_LIMIT;
    }
    if (nowMillis - timeouts.viewMillis() > lateTimeSinceMillis) {
      return TimeoutReason.LATE_BLOCK_TIME;
    }
    if (chain.isCheckpointOverdue()) {
      return TimeoutReason.OVERDUE_CHECKPOINT;
    }
    if (backoff.isDecayOverdue(timeouts, nowMillis)) {
      return TimeoutReason.RAISED_BACKOFF;
    }
    return isTermRejected() ? TimeoutReason.OTHER_SEATS : null;
  }

  /** Records the longest wait, and returns whether it has passed the deadline. */
  private boolean checkWait() {
    long nowMillis = context.getTimeMillis();
    long owedMillis = Math.min(chain.pollWaitStartMillis(), quorumReturn.getWaitStartMillis());
    long startMillis = Math.max(owedMillis, Math.max(termStartMillis, readyMillis));
    long waitMillis = nowMillis - Math.min(nowMillis, startMillis);
    backoff.recordWait(waitMillis, timeouts, nowMillis);
    // Without the backoff, which a slow leader keeps raised.
    if (waitMillis > context.getTimeouts().getSlowWaitMillis()) {
      slowSinceMillis = nowMillis < slowUntilMillis ? slowSinceMillis : nowMillis;
      slowUntilMillis = nowMillis + context.getTimeouts().getSlowSeriesMillis();
    }
    // Those blocks may end the wait. More than f correct replicas hold them, and are not behind.
    return !chain.isBehindCommit()
        && waitMillis > timeouts.getDeadlineMillis(0)
        && waitMillis > timeouts.getDeadlineMillis(localDelay.computeMillis(startMillis));
  }

  private boolean hasLeaderDeclined() {
    int leader = getLeader(view);
    return leader == context.getPeers().getOwnBank()
        ? isDeclining()
        : candidacy.hasDeclined(leader);
  }
}
