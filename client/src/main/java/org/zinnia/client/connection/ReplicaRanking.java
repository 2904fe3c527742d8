package org.zinnia.client.connection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;

/** A client's order of the replicas: by preference and distance, without the suspended ones. */
public final class ReplicaRanking {

  /** Outlasts a shared probe answer from before the connection failed. */
  private static final long DISCONNECT_SUSPENSION_MILLIS = 1_000;

  private static final long FAULT_SUSPENSION_MILLIS = 10_000;
  private static final int MAXIMUM_SUSPENSION_DOUBLINGS = 5;

  /** All the replicas of one site may be faulty, so a comparison samples two distance groups. */
  private static final int COMPARISON_PROBES_PER_GROUP = 3;

  private final Caller caller;
  private final List<Integer> order;
  private final int preferredCount;
  private final long[] suspendedUntilMillis;
  private final byte[] faultCounts;

  /** How many replicas the client has left for a fault since its oldest entry advanced. */
  private int consecutiveFaultCount;

  /** The banks of those faults, each once, with the latest fault last. */
  private final List<Integer> faultyBanks = new ArrayList<>();

  /**
   * {@code order} has each bank once; the first is the home. The first {@code preferredCount} keep
   * their order, and the others are ranked by distance.
   */
  public ReplicaRanking(Caller caller, List<Integer> order, int preferredCount) {
    this.caller = caller;
    this.order = order;
    this.preferredCount = preferredCount;
    suspendedUntilMillis = new long[order.size()];
    faultCounts = new byte[order.size()];
  }

  /**
   * Returns the banks with a seat that are not suspended, or all with a seat if all are suspended,
   * best first.
   */
  public List<Integer> listCandidates(long nowMillis) {
    return groupCandidates(-1, nowMillis).stream().flatMap(List::stream).toList();
  }

  /** Like {@link #listCandidates}, without suspended replicas and those that never answered. */
  public List<Integer> listMeasuredCandidates(long nowMillis) {
    ReplicaDistances distances = caller.getRuntime().getDistances();
    return listCandidates(nowMillis).stream()
        .filter(bank -> !isSuspended(bank, nowMillis))
        .filter(
            bank ->
                isPreferred(bank)
                    || distances.getRoundTripMillis(caller, bank) != ReplicaDistances.UNKNOWN)
        .toList();
  }

  /** Returns the size of the nearest distance group. */
  public int countNearestReplicas() {
    return caller.getRuntime().getDistances().groupByDistance(caller, order).getFirst().size();
  }

  public boolean isSuspended(int bank, long nowMillis) {
    return nowMillis < suspendedUntilMillis[bank];
  }

  public void recordDisconnect(int bank, long nowMillis) {
    suspendedUntilMillis[bank] =
        Math.max(suspendedUntilMillis[bank], nowMillis + DISCONNECT_SUSPENSION_MILLIS);
  }

  /** Records a timeout, a permanent refusal or invalid data. */
  public void recordFault(int bank, long nowMillis) {
    consecutiveFaultCount++;
    faultyBanks.remove(Integer.valueOf(bank));
    faultyBanks.add(bank);
    suspendReplica(bank, nowMillis);
  }

  /** Each repetition doubles the suspension. */
  void suspendReplica(int bank, long nowMillis) {
    if (nowMillis - suspendedUntilMillis[bank]
        > FAULT_SUSPENSION_MILLIS << MAXIMUM_SUSPENSION_DOUBLINGS) {
      faultCounts[bank] = 0;
    }
    suspendedUntilMillis[bank] = nowMillis + (FAULT_SUSPENSION_MILLIS << faultCounts[bank]);
    faultCounts[bank] = (byte) Math.min(faultCounts[bank] + 1, MAXIMUM_SUSPENSION_DOUBLINGS);
  }

  /** {@code currentBank} is included even if it is suspended. */
  List<List<Integer>> groupCandidates(int currentBank, long nowMillis) {
    BankSet seats = caller.getRuntime().getHistory().getCommittee().getBanks();
    List<Integer> seated = order.stream().filter(seats::contains).toList();
    List<Integer> available =
        seated.stream()
            .filter(bank -> bank == currentBank || suspendedUntilMillis[bank] <= nowMillis)
            .toList();
    Map<Boolean, List<Integer>> byPreference =
        (available.isEmpty() ? seated : available)
            .stream().collect(Collectors.partitioningBy(this::isPreferred));
    return Stream.concat(
            byPreference.getOrDefault(true, List.of()).stream().map(List::of),
            caller
                .getRuntime()
                .getDistances()
                .groupByDistance(caller, byPreference.getOrDefault(false, List.of()))
                .stream())
        .toList();
  }

  List<Integer> listOthers(int currentBank, long nowMillis) {
    return listCandidates(nowMillis).stream().filter(bank -> bank != currentBank).toList();
  }

  /** Returns the other candidates: the first few of every distance group, and then the rest. */
  List<Integer> sampleGroups(int currentBank, long nowMillis) {
    Stream<Integer> samples =
        groupCandidates(-1, nowMillis).stream()
            .flatMap(
                group ->
                    group.stream()
                        .filter(bank -> bank != currentBank)
                        .limit(COMPARISON_PROBES_PER_GROUP));
    return Stream.concat(samples, listOthers(currentBank, nowMillis).stream()).distinct().toList();
  }

  /**
   * Sorts {@code banks} by the fault count of their distance group, in which {@code slowBank}
   * counts too, and puts {@link #faultyBanks} last. After failovers that did not help, the client
   * would otherwise alternate between the nearest faulty sites.
   */
  List<Integer> rankByFaults(List<Integer> banks, int slowBank) {
    long[] siteFaultCounts = new long[order.size()];
    for (List<Integer> site : caller.getRuntime().getDistances().groupByDistance(caller, order)) {
      long count =
          site.stream().filter(bank -> bank == slowBank || faultyBanks.contains(bank)).count();
      site.forEach(bank -> siteFaultCounts[bank] = isPreferred(bank) ? 0 : count);
    }
    return banks.stream()
        .sorted(
            Comparator.<Integer>comparingInt(faultyBanks::indexOf)
                .thenComparingLong(bank -> siteFaultCounts[bank]))
        .toList();
  }

  public boolean isPreferred(int bank) {
    return order.subList(0, preferredCount).contains(bank);
  }

  int getHomeBank() {
    return order.getFirst();
  }

  int getConsecutiveFaultCount() {
    return consecutiveFaultCount;
  }

  /**
   * Returns the banks with a seat that are not {@code excluded}, by the end of their suspension.
   */
  List<Integer> listRemaining(IntPredicate excluded) {
    BankSet seats = caller.getRuntime().getHistory().getCommittee().getBanks();
    return order.stream()
        .filter(bank -> seats.contains(bank) && !excluded.test(bank))
        .sorted(Comparator.comparingLong(bank -> suspendedUntilMillis[bank]))
        .toList();
  }

  void recordProgress() {
    consecutiveFaultCount = 0;
    faultyBanks.clear();
  }

  void clearSuspensions() {
    Arrays.fill(suspendedUntilMillis, 0);
    Arrays.fill(faultCounts, (byte) 0);
    recordProgress();
  }
}
