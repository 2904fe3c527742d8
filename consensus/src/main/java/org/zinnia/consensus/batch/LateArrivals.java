package org.zinnia.consensus.batch;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** By how much each origin's batches have recently arrived after this replica had heard of them. */
final class LateArrivals {
  private record Arrival(long timeMillis, long delayMillis) {}

  private final Map<Integer, Arrival> arrivalsByOrigin = new HashMap<>();

  void recordArrival(int origin, long nowMillis, long delayMillis) {
    arrivalsByOrigin.put(origin, new Arrival(nowMillis, delayMillis));
  }

  /**
   * Returns the delay that most of {@code seatCount} origins have reached after {@code
   * sinceMillis}, or 0. Faulty origins alone are too few to raise it.
   */
  long computeDelayMillis(long sinceMillis, int seatCount) {
    return arrivalsByOrigin.values().stream()
        .filter(arrival -> arrival.timeMillis > sinceMillis)
        .map(Arrival::delayMillis)
        .sorted(Comparator.reverseOrder())
        .skip(seatCount / 2)
        .findFirst()
        .orElse(0L);
  }
}
