package org.zinnia.consensus.batch;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.protocol.committee.Thresholds;

/** By how much each origin's batches have recently arrived after this replica had heard of them. */
final class LateArrivals {
  private record Arrival(long timeMillis, long delayMillis) {}

  private final Map<Integer, Arrival> arrivalsByOrigin = new HashMap<>();

  void recordArrival(int origin, long nowMillis, long delayMillis) {
    arrivalsByOrigin.put(origin, new Arrival(nowMillis, delayMillis));
  }

  /**
   * Returns the longest delay that more origins than the fault bound have reached after {@code
   * sinceMillis}, or 0 unless most of {@code seatCount} origins were late. Faulty origins alone are
   * too few to raise it.
   */
  long computeDelayMillis(long sinceMillis, int seatCount) {
    List<Long> delaysMillis =
        arrivalsByOrigin.values().stream()
            .filter(arrival -> arrival.timeMillis > sinceMillis)
            .map(Arrival::delayMillis)
            .sorted(Comparator.reverseOrder())
            .toList();
    return delaysMillis.size() > seatCount / 2
        ? delaysMillis.get(Thresholds.getFaultBound(seatCount))
        : 0;
  }
}
