package org.zinnia.consensus.context;

/**
 * Detects that this replica's machine is too slow to lead. Time counts as slow while the core is
 * paused, or while it checks the batches of most origins later than a quorum does. Slow time fills
 * a level, and other time drains it half as fast.
 */
public final class SlownessMonitor {
  private final ReplicaContext context;
  private long updateMillis;
  private long levelMillis;
  private boolean hasReachedLimit;

  SlownessMonitor(ReplicaContext context) {
    this.context = context;
    updateMillis = context.getTimeMillis();
  }

  /** Call this after every event, and so at least once in each heartbeat interval. */
  public void updateLevel(boolean hasLateChecks) {
    Timeouts timeouts = context.getTimeouts();
    long elapsedMillis = context.getTimeMillis() - updateMillis;
    updateMillis += elapsedMillis;
    boolean isSlowTime = hasLateChecks || elapsedMillis > timeouts.getPauseMillis();
    // The level counts twice the time, and one long pause does not reach the limit.
    long limitMillis = 2 * timeouts.getSlownessLimitMillis();
    long changeMillis = isSlowTime ? Math.min(2 * elapsedMillis, limitMillis / 3) : -elapsedMillis;
    levelMillis = Math.clamp(levelMillis + changeMillis, 0, 2 * limitMillis);
    hasReachedLimit = levelMillis >= limitMillis || (hasReachedLimit && levelMillis > 0);
  }

  /** Returns what the heartbeats report. The threshold is low, so a shared overload shows first. */
  public boolean isSlow() {
    return hasReachedLimit || levelMillis > context.getTimeouts().getSlownessLimitMillis() / 2;
  }

  /** Returns whether this replica has been slow for long, while most seats are not slow at all. */
  public boolean isSlowerThanPeers() {
    return hasReachedLimit
        && 2
                * context
                    .getPeers()
                    .findSeats(peer -> peer.getState() != null && !peer.getState().isSlow())
                    .size()
            > context.getCommittee().getSize();
  }
}
