package org.zinnia.consensus.context;

import org.zinnia.consensus.api.ReplicaConfig;

/**
 * Every timeout of a replica, as a multiple of one unit. docs/protocol.md derives the longest pause
 * from them, and journal/leader-rules.md has the measurements. No safety property depends on them.
 *
 * @param minimumUnitMillis the floor of the unit, which stops faulty peers from deflating it
 * @param unitMillis the larger of that floor and the round trip to a quorum, times the backoff
 * @param viewMillis when a leader flags its last block; a replica without signer state needs two
 *     further views before it can sign
 */
public record Timeouts(long minimumUnitMillis, long unitMillis, long viewMillis) {
  /** A unit this many times its base value outlasts any delay that is not a fault. */
  public static final int MAXIMUM_BACKOFF = 16;

  /** Far above a message's delay, and small enough that twice this value is below a minute. */
  public static final long CLOCK_TOLERANCE_MILLIS = 20_000;

  public static Timeouts of(ReplicaConfig config, long quorumRoundTripMillis) {
    return new Timeouts(
        config.timeoutUnitMillis(),
        Math.max(config.timeoutUnitMillis(), quorumRoundTripMillis),
        config.viewDurationMillis());
  }

  public Timeouts withBackoff(int backoff) {
    return new Timeouts(minimumUnitMillis, unitMillis * backoff, viewMillis);
  }

  /**
   * The longest wait that a leader may cause. Faulty replicas can force 4.9 units on a correct
   * leader, so a shorter deadline lets them remove it. A slow machine allows three units of network
   * delay and {@code ownMillis}, its own syncs and execution.
   */
  public long getDeadlineMillis(long ownMillis) {
    return Math.max(5 * unitMillis, 3 * unitMillis + ownMillis);
  }

  /** A leader that sends nothing for this long is down. It tolerates a pause of 200 ms. */
  public long getSilenceMillis() {
    return 3 * unitMillis / 2;
  }

  /** Ends a view whose leader flags no last block, with room for two deadlines. */
  public long getViewLimitMillis() {
    return viewMillis + 10 * unitMillis;
  }

  /**
   * How long to await the remaining peers once enough have answered: for a lock that only they
   * hold, or for their reports.
   */
  public long getGraceMillis() {
    return unitMillis;
  }

  /**
   * The same for the answer that may show a started replica that its disk is old. It covers a
   * repeated hello.
   */
  public long getRejoinGraceMillis() {
    return 3 * unitMillis;
  }

  /**
   * A replica declines to lead this far into a sync, before the silence would be noticed. The
   * jitter of a disk that is always slow is no stall.
   */
  public long getStalledSyncMillis(long meanSyncMillis) {
    return unitMillis + Math.min(unitMillis, meanSyncMillis);
  }

  /** The core runs once in each heartbeat interval, so a longer gap is a pause. */
  public long getPauseMillis() {
    return minimumUnitMillis / 5;
  }

  /** A replica that is slow for this long declines to lead. A change of leader takes less. */
  public long getSlownessLimitMillis() {
    return 3 * minimumUnitMillis;
  }

  /** A round trip that is shorter by less than this is not worth a change of leader. */
  public long getDistanceMarginMillis() {
    return minimumUnitMillis / 15;
  }

  /** A wait below this is normal: a prepare round and a commit round. */
  public long getShortWaitMillis() {
    return 2 * unitMillis;
  }

  /** The backoff halves after this long with one leader and only short waits. */
  public long getBackoffDecayMillis() {
    return 10 * unitMillis;
  }

  /** A leader is replaced if the backoff stays raised for this long: five chances to lower it. */
  public long getRaisedTermMillis() {
    return 5 * getBackoffDecayMillis();
  }

  /** The status calls a leader slow after long waits for this time, until none occurs in it. */
  public long getSlowSeriesMillis() {
    return 3 * getSlowWaitMillis();
  }

  /** A wait above this is long. */
  public long getSlowWaitMillis() {
    return 3 * unitMillis;
  }

  /**
   * Finality takes two message delays after a commit. Beyond this, its certificates are gossiped.
   */
  public long getAttestationGossipMillis() {
    return unitMillis;
  }

  /** How long an ATTEST or CONFIRM vote waits for the sync of a PREPARE or COMMIT vote. */
  public long getAttestationDeferralMillis() {
    return minimumUnitMillis / 10;
  }

  /** The status calls finality delayed after this long: gossip has had time to repair it. */
  public long getFinalityDelayMillis() {
    return 4 * unitMillis;
  }

  /** A timeout vote or an own batch that has had no effect for this long is sent again. */
  public long getResendMillis() {
    return 2 * unitMillis;
  }

  /** How long an uncommitted batch is held: it outlasts the failure of ten leaders in a row. */
  public long getBatchRetentionMillis() {
    return 100 * unitMillis;
  }

  /** How long the batches of an origin that made voters fetch must be due before a proposal. */
  public long getPenaltyMillis() {
    return viewMillis;
  }

  /**
   * The wait for a batch that became due only through copies starts this much later. Its origin may
   * have made the voters fetch it, or may be correct and lack a link.
   */
  public long getRelayGraceMillis() {
    return getDeadlineMillis(0);
  }

  /** The longest time between two checks that the rate limit of heavy origins delays. */
  public long getHeavyOriginWaitMillis() {
    return 5 * minimumUnitMillis;
  }

  /** Missing data usually arrives from its sender within this time, so no request is sent yet. */
  public long getFetchDelayMillis() {
    return Math.ceilDiv(unitMillis, 15);
  }

  /** How long an arrived batch may wait, so that one task checks the signatures of several. */
  public long getSignatureDelayMillis() {
    return minimumUnitMillis / 30;
  }

  /**
   * How long a batch may wait in queues before its origin slows down. Faulty seats can withhold
   * their acknowledgements, so it covers the most distant correct seat and its next heartbeat.
   */
  public long getTargetQueueMillis() {
    return unitMillis + 2 * getHeartbeatMillis();
  }

  /** The longest time between the blocks of an overloaded committee. */
  public long getMaximumPacingMillis() {
    return 2 * minimumUnitMillis / 3;
  }

  /** The time after which further holders are asked: the round trip within a region. */
  public long getFetchStepMillis() {
    return 2 * getFetchDelayMillis();
  }

  /** How long a request for headers, blocks or state may go unanswered: 4 MB on a slow link. */
  public long getRequestMillis() {
    return 7 * unitMillis;
  }

  /**
   * Without a commit for this long, the status shows a stall. That is promised in seconds, so it
   * follows neither the round trips nor the backoff.
   */
  public long getStallMillis() {
    return 35 * minimumUnitMillis;
  }

  /** The longest time between heartbeats that carry news. It matches the default batch interval. */
  public long getHeartbeatMillis() {
    return Math.ceilDiv(2 * minimumUnitMillis, 15);
  }

  /** After this long, a heartbeat joins the packets of any other broadcast. */
  public long getEarlyHeartbeatMillis() {
    return getHeartbeatMillis() / 3;
  }

  /** The longest time between the heartbeats of a replica that may lead next. */
  public long getIdleHeartbeatMillis() {
    return 2 * minimumUnitMillis / 3;
  }

  /** Three pings, which a higher unit needs, take about one deadline. */
  public long getPingMillis() {
    return 5 * minimumUnitMillis / 3;
  }

  /**
   * Returns the longest time from the submission of a batch within its origin's share to its
   * commit, if {@code failedLeaderCount} leaders fail in a row and delays are within the unit.
   */
  public long computeCommitBoundMillis(int failedLeaderCount) {
    return (getDeadlineMillis(0) + unitMillis) * (failedLeaderCount + 1) + 2 * unitMillis;
  }
}
