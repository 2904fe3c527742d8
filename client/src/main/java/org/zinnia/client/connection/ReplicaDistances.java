package org.zinnia.client.connection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.LinkShaper;
import org.zinnia.protocol.committee.ReplicaIdentity;

/**
 * The round trips from a runtime's gateways to the replicas. A far link loses more packets and TCP
 * then carries little, so a client needs them before its replica fails. Thread-safe.
 */
public final class ReplicaDistances {
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final long FIRST_SURVEY_INTERVAL_MILLIS = 2_000;
  private static final long MAXIMUM_SURVEY_INTERVAL_MILLIS = 3_600_000;
  private static final int SURVEY_INTERVAL_FACTOR = 4;

  /** A group also spans a quarter of its shortest round trip. */
  private static final long MINIMUM_GROUP_SPAN_MILLIS = 25;

  /** A {@link LinkShaper} can place the gateways of one runtime in the regions of their banks. */
  private record Link(int gatewayBank, @Nullable ReplicaIdentity replica) {}

  private record Schedule(int epoch, long nextMillis, long intervalMillis) {}

  private final Map<Link, Long> roundTripMillis = new ConcurrentHashMap<>();
  private final Map<Integer, Schedule> schedulesByBank = new ConcurrentHashMap<>();

  /** Returns the shortest time in which {@code bank} has answered, or {@link #UNKNOWN}. */
  long getRoundTripMillis(Caller caller, int bank) {
    return roundTripMillis.getOrDefault(createLink(caller, bank), UNKNOWN);
  }

  void recordRoundTrip(Caller caller, int bank, long sampleMillis) {
    roundTripMillis.merge(createLink(caller, bank), sampleMillis, Math::min);
  }

  /**
   * Groups {@code banks} by similar round trips, nearest first and unmeasured last. Each group
   * keeps the order of {@code banks}, so clients with shuffled orders spread evenly over it.
   */
  List<List<Integer>> groupByDistance(Caller caller, List<Integer> banks) {
    List<Map.Entry<Integer, Long>> remaining = new ArrayList<>();
    banks.forEach(bank -> remaining.add(Map.entry(bank, getRoundTripMillis(caller, bank))));
    List<List<Integer>> groups = new ArrayList<>();
    while (!remaining.isEmpty()) {
      long nearestMillis = remaining.stream().mapToLong(Map.Entry::getValue).min().orElseThrow();
      long spanMillis = Math.max(MINIMUM_GROUP_SPAN_MILLIS, nearestMillis / 4);
      List<Map.Entry<Integer, Long>> group =
          remaining.stream().filter(bank -> bank.getValue() - nearestMillis <= spanMillis).toList();
      remaining.removeAll(group);
      groups.add(group.stream().map(Map.Entry::getKey).toList());
    }
    return groups;
  }

  /** Returns {@code banks} in the order of {@link #groupByDistance}. */
  public List<Integer> sortByDistance(Caller caller, List<Integer> banks) {
    return groupByDistance(caller, banks).stream().flatMap(List::stream).toList();
  }

  /**
   * Measures the round trip to every seat if that is due: at growing intervals, and soon after a
   * new epoch with an unmeasured seat. Runs on the caller's loop.
   */
  public void surveyReplicas(Caller caller, long nowMillis) {
    int epoch = caller.getRuntime().getHistory().getEpoch();
    AtomicBoolean isDue = new AtomicBoolean();
    schedulesByBank.compute(
        caller.getBank(),
        (unused, last) -> {
          if (last != null && last.epoch < epoch && hasUnmeasuredSeat(caller)) {
            return new Schedule(
                epoch, nowMillis + FIRST_SURVEY_INTERVAL_MILLIS, FIRST_SURVEY_INTERVAL_MILLIS);
          }
          if (last != null && nowMillis < last.nextMillis) {
            return new Schedule(epoch, last.nextMillis, last.intervalMillis);
          }
          isDue.set(true);
          long intervalMillis =
              last == null
                  ? FIRST_SURVEY_INTERVAL_MILLIS
                  : Math.min(
                      SURVEY_INTERVAL_FACTOR * last.intervalMillis, MAXIMUM_SURVEY_INTERVAL_MILLIS);
          return new Schedule(epoch, nowMillis + intervalMillis, intervalMillis);
        });
    if (isDue.get()) {
      for (int bank : caller.getRuntime().getHistory().getCommittee().getBanks().toArray()) {
        // The first call may include a handshake.
        StatusProbes.requestStatus(caller, bank)
            .thenRunAsync(() -> StatusProbes.requestStatus(caller, bank), caller.getLoop());
      }
    }
  }

  private boolean hasUnmeasuredSeat(Caller caller) {
    return Arrays.stream(caller.getRuntime().getHistory().getCommittee().getBanks().toArray())
        .anyMatch(bank -> getRoundTripMillis(caller, bank) == UNKNOWN);
  }

  private static Link createLink(Caller caller, int bank) {
    return new Link(caller.getBank(), caller.getRuntime().findReplica(bank));
  }
}
