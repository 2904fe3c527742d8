package org.zinnia.consensus.batch;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.protocol.committee.Thresholds;

/**
 * By how much each origin's batches have recently arrived after this replica had heard of them. A
 * missing batch that is no later than those is probably on its way, and a copy would only add to
 * the backlog. Faulty origins alone are too few to raise any result.
 */
final class LateArrivals {
  private record Arrival(long timeMillis, long delayMillis) {}

  private final ReplicaContext context;
  private final Map<Integer, Arrival> arrivalsByOrigin = new HashMap<>();
  private long nextUpdateMillis = Long.MIN_VALUE;
  private long minorityDelayMillis;
  private long majorityDelayMillis;

  LateArrivals(ReplicaContext context) {
    this.context = context;
  }

  /** A shorter delay replaces a longer one only after a unit. */
  void recordArrival(int origin, long delayMillis) {
    long nowMillis = context.getTimeMillis();
    Arrival previous = arrivalsByOrigin.get(origin);
    if (previous == null
        || delayMillis >= previous.delayMillis
        || nowMillis - previous.timeMillis > context.getTimeouts().unitMillis()) {
      arrivalsByOrigin.put(origin, new Arrival(nowMillis, delayMillis));
      nextUpdateMillis = Long.MIN_VALUE;
    }
  }

  /**
   * Returns how long a missing batch may be on its way. One correct origin with a slow link and the
   * faulty ones can raise this by only a third of a unit.
   */
  long getWaitMillis() {
    updateDelays();
    return Math.max(
        Math.min(2 * minorityDelayMillis, context.getTimeouts().unitMillis() / 3),
        2 * majorityDelayMillis);
  }

  /** Returns whether the batches of most origins are later than a copy from a neighbor. */
  boolean hasBacklog() {
    updateDelays();
    return majorityDelayMillis > context.getTimeouts().getFetchStepMillis();
  }

  private void updateDelays() {
    long nowMillis = context.getTimeMillis();
    if (nowMillis >= nextUpdateMillis) {
      Timeouts timeouts = context.getTimeouts();
      nextUpdateMillis = nowMillis + timeouts.getFetchStepMillis();
      long sinceMillis = nowMillis - timeouts.getDeadlineMillis(0);
      arrivalsByOrigin.values().removeIf(arrival -> arrival.timeMillis <= sinceMillis);
      long[] delaysMillis =
          arrivalsByOrigin.values().stream().mapToLong(Arrival::delayMillis).toArray();
      Arrays.sort(delaysMillis);
      int seatCount = context.getCommittee().getSize();
      minorityDelayMillis = getLongestDelay(delaysMillis, Thresholds.getFaultBound(seatCount) + 1);
      majorityDelayMillis = getLongestDelay(delaysMillis, seatCount / 2 + 1);
    }
  }

  /** Returns the longest delay that {@code originCount} origins have reached, or 0. */
  private static long getLongestDelay(long[] sortedDelaysMillis, int originCount) {
    int index = sortedDelaysMillis.length - originCount;
    return index < 0 ? 0 : sortedDelaysMillis[index];
  }
}
