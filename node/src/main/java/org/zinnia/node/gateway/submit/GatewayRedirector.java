package org.zinnia.node.gateway.submit;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.transport.api.LinkLoad;

/**
 * Sends a share of the gateways to other replicas while this replica's links cannot carry its
 * batches: its uplink is too small for a large bank, or its UDP is blocked. Every entry is sent to
 * all peers, so a near replica with spare capacity serves those gateways better. The share rises
 * quickly under overload. It falls slowly while redirected gateways ask again, and quickly once the
 * load has fallen. Intake thread only.
 */
final class GatewayRedirector {
  static final long UPDATE_INTERVAL_MILLIS = 250;

  /** A gateway that stays this long although it is redirected has no other replica. */
  static final long MAXIMUM_REDIRECT_MILLIS = 10_000;

  /** An overload must last this many updates, which is also the time for a change to show. */
  private static final int OVERLOAD_UPDATE_COUNT = 3;

  private static final double QUEUED_FACTOR = 0.8;
  private static final double BACKLOGGED_FACTOR = 0.6;
  private static final double MINIMUM_GROWTH = 0.02;

  /** The growth while the replica takes at most half of the rate that overloaded it last. */
  private static final double LOW_LOAD_GROWTH = 0.1;

  private static final int MINIMUM_ABSENCE_MILLIS = 30_000;
  private static final int MAXIMUM_ABSENCE_MILLIS = 60_000;
  private static final double MINIMUM_ADMITTED_SHARE = 0.02;

  /** Below this rate, or near the average replica's, own batches are not the cause of a queue. */
  private static final double MINIMUM_QUEUED_ENTRIES_PER_SECOND = 2_500;

  private static final double MINIMUM_QUEUED_LOAD_RATIO = 1.5;
  private static final int MAXIMUM_GATEWAY_COUNT = 65_536;

  private static final ThrottledLog LOG = new ThrottledLog(GatewayRedirector.class);

  private static final class Redirect {
    long firstMillis;
    long lastMillis;
  }

  private final long seed;
  private final Map<Integer, Redirect> redirects = new BoundedMap<>(MAXIMUM_GATEWAY_COUNT);
  private double admittedShare = 1;
  private int overloadedUpdateCount;
  private int admittedEntryCount;
  private boolean hasRedirected;

  /** The time since a gateway was last redirected or the share was lowered. */
  private long quietMillis;

  private double overloadEntriesPerSecond;
  private boolean isFallbackSlow;
  private long lastTotalEntryCount = -1;
  private double ownEntriesPerSecond;
  private double totalEntriesPerSecond;

  /** Replicas need different seeds, so that they do not all redirect the same gateways. */
  GatewayRedirector(long seed) {
    this.seed = seed;
  }

  /** Returns 30 to 60 s, so that the gateways of one redirection do not all return at once. */
  static int computeAbsenceMillis(int gatewayId) {
    return new SplittableRandom(gatewayId).nextInt(MINIMUM_ABSENCE_MILLIS, MAXIMUM_ABSENCE_MILLIS);
  }

  /** Returns whether to take new entries of {@code gatewayId} instead of redirecting it. */
  boolean admitEntries(int gatewayId, int entryCount, long nowMillis) {
    double share = isFallbackSlow ? 0 : admittedShare;
    if (share < 1
        && new SplittableRandom(seed ^ gatewayId).nextDouble() >= share
        && recordRedirect(gatewayId, nowMillis) < MAXIMUM_REDIRECT_MILLIS) {
      hasRedirected = true;
      return false;
    }
    admittedEntryCount += entryCount;
    return true;
  }

  /**
   * Call this every {@link #UPDATE_INTERVAL_MILLIS}. Faulty peers can slow only their own links, so
   * an overload needs more links than the fault bound.
   *
   * @param loads those of the links to the seats
   * @param totalEntryCount the length of the log
   * @param isAloneOnFallback whether other replicas have the UDP paths that this one lacks. If TCP
   *     then falls behind at all, it also delays what this replica receives, so all gateways leave.
   */
  void updateShare(
      List<LinkLoad> loads, int seatCount, long totalEntryCount, boolean isAloneOnFallback) {
    updateRates(totalEntryCount);
    int faultBound = Thresholds.getFaultBound(seatCount);
    boolean isBacklogged = loads.stream().filter(LinkLoad.BACKLOGGED::equals).count() > faultBound;
    boolean isQueued =
        loads.stream().filter(load -> load != LinkLoad.NORMAL).count() > faultBound
            && ownEntriesPerSecond > MINIMUM_QUEUED_ENTRIES_PER_SECOND
            && ownEntriesPerSecond > MINIMUM_QUEUED_LOAD_RATIO * totalEntriesPerSecond / seatCount;
    isFallbackSlow = isAloneOnFallback && (isFallbackSlow || loads.contains(LinkLoad.BACKLOGGED));
    if (isFallbackSlow) {
      LOG.atWarn().log("the links are on TCP and too slow; redirecting gateways to other replicas");
    } else if (!isBacklogged && !isQueued) {
      overloadedUpdateCount = 0;
      raiseShare();
    } else if (++overloadedUpdateCount == OVERLOAD_UPDATE_COUNT) {
      overloadedUpdateCount = 0;
      quietMillis = 0;
      overloadEntriesPerSecond = ownEntriesPerSecond;
      double factor = isBacklogged ? BACKLOGGED_FACTOR : QUEUED_FACTOR;
      admittedShare = Math.max(MINIMUM_ADMITTED_SHARE, admittedShare * factor);
      LOG.atWarn()
          .addKeyValue("admitted_share", admittedShare)
          .log("the links to the peers are full; redirecting gateways to other replicas");
    }
    hasRedirected = false;
    if (admittedShare == 1 && !isFallbackSlow) {
      redirects.clear();
    }
  }

  private void raiseShare() {
    quietMillis = hasRedirected ? 0 : quietMillis + UPDATE_INTERVAL_MILLIS;
    // Few gateways ask rarely, so each of them counts for more.
    double growth = hasRedirected ? Math.max(MINIMUM_GROWTH, 1.0 / redirects.size()) : 0;
    if (ownEntriesPerSecond <= overloadEntriesPerSecond / 2) {
      growth = Math.max(growth, LOW_LOAD_GROWTH);
    }
    // After the longest absence, no redirected gateway is left to return.
    admittedShare =
        quietMillis >= MAXIMUM_ABSENCE_MILLIS ? 1 : Math.min(1, admittedShare * (1 + growth));
  }

  private void updateRates(long totalEntryCount) {
    double updatesPerSecond = 1000.0 / UPDATE_INTERVAL_MILLIS;
    long addedCount =
        lastTotalEntryCount < 0 ? 0 : Math.max(0, totalEntryCount - lastTotalEntryCount);
    lastTotalEntryCount = totalEntryCount;
    totalEntriesPerSecond += (addedCount * updatesPerSecond - totalEntriesPerSecond) / 4;
    ownEntriesPerSecond += (admittedEntryCount * updatesPerSecond - ownEntriesPerSecond) / 4;
    admittedEntryCount = 0;
  }

  /** Returns for how long the gateway has kept asking. One that left returns after a longer gap. */
  private long recordRedirect(int gatewayId, long nowMillis) {
    Redirect redirect = redirects.get(gatewayId);
    if (redirect == null || nowMillis - redirect.lastMillis > 2 * MAXIMUM_REDIRECT_MILLIS) {
      redirect = new Redirect();
      redirect.firstMillis = nowMillis;
      redirects.put(gatewayId, redirect);
    }
    redirect.lastMillis = nowMillis;
    return nowMillis - redirect.firstMillis;
  }
}
