package org.zinnia.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;

/**
 * Finds a replica to submit through. It probes a few at once, so a silent one costs no time, and it
 * sends no entries, so an outage causes no retry storm.
 */
final class ReplicaSelector {
  private static final int PARALLEL_PROBE_COUNT = 3;
  private static final long MINIMUM_BACKOFF_MILLIS = 200;
  private static final long MAXIMUM_BACKOFF_MILLIS = 1_500;
  private static final long RETURN_INTERVAL_MILLIS = 10_000;

  /** Outlasts a shared probe answer from before the connection failed. */
  private static final long DISCONNECT_SUSPENSION_MILLIS = 1_000;

  private static final long FAULT_SUSPENSION_MILLIS = 10_000;
  private static final int MAXIMUM_SUSPENSION_DOUBLINGS = 5;
  private static final long MINIMUM_BUSY_SUSPENSION_MILLIS = 30_000;
  private static final long MAXIMUM_BUSY_SUSPENSION_MILLIS = 60_000;

  /** Long enough for a near replica to answer a probe on a new connection. */
  private static final long NEAR_SEARCH_MILLIS = 400;

  private static final int NEAR_REPLICA_COUNT = 3;

  /** Receives the results of probes, on the client's loop. */
  interface Handler {
    void onReplicaFound(int bank);

    void onProbeRefused(int bank, Wire.ReplicaState state, String cause);
  }

  private final Caller caller;
  private final Handler handler;
  private final List<Integer> order;
  private final long[] suspendedUntilMillis;
  private final byte[] faultCounts;
  private int cursor;
  private long searchNumber;
  private long nextSearchMillis;
  private long nextReturnMillis;
  private long backoffMillis = MINIMUM_BACKOFF_MILLIS;

  /** {@code order} has each bank once; the first is the home. */
  ReplicaSelector(Caller caller, Handler handler, List<Integer> order) {
    this.caller = caller;
    this.handler = handler;
    this.order = order;
    suspendedUntilMillis = new long[order.size()];
    faultCounts = new byte[order.size()];
  }

  /**
   * Returns {@code preferred} and then the other banks, shuffled so that failover spreads the load.
   */
  static List<Integer> completeOrder(List<Integer> preferred, int bankCount, long seed) {
    List<Integer> banks = new ArrayList<>(IntStream.range(0, bankCount).boxed().toList());
    if (!banks.containsAll(preferred)) {
      throw new IllegalArgumentException(
          "banks " + preferred + " are not all in 0.." + (bankCount - 1));
    }
    Collections.shuffle(banks, new SplittableRandom(seed));
    return Stream.concat(preferred.stream(), banks.stream()).distinct().toList();
  }

  /**
   * Returns the banks with a seat that are not suspended, or all with a seat if all are suspended.
   */
  List<Integer> listCandidates(long nowMillis) {
    BankSet seats = caller.getRuntime().getHistory().getCommittee().getBanks();
    List<Integer> seated = order.stream().filter(seats::contains).toList();
    List<Integer> available =
        seated.stream().filter(bank -> suspendedUntilMillis[bank] <= nowMillis).toList();
    return available.isEmpty() ? seated : available;
  }

  /** Probes replicas other than {@code currentBank}, unless the last search is too recent. */
  void searchReplicas(int currentBank, long nowMillis) {
    if (nowMillis < nextSearchMillis) {
      return;
    }
    nextSearchMillis = nowMillis + addJitter(backoffMillis);
    backoffMillis = Math.min(2 * backoffMillis, MAXIMUM_BACKOFF_MILLIS);
    List<Integer> candidates =
        listCandidates(nowMillis).stream().filter(bank -> bank != currentBank).toList();
    if (!candidates.isEmpty()) {
      probeReplica(candidates.getFirst());
    }
    for (int count = 1; count < Math.min(PARALLEL_PROBE_COUNT, candidates.size()); count++) {
      probeReplica(candidates.get(1 + Math.floorMod(cursor++, candidates.size() - 1)));
    }
  }

  /** Avoids a replica that has asked for that, and selects one of the nearest others at random. */
  void replaceBusyReplica(int busyBank, long requestedMillis, long nowMillis) {
    suspendedUntilMillis[busyBank] =
        nowMillis
            + Math.clamp(
                requestedMillis, MINIMUM_BUSY_SUSPENSION_MILLIS, MAXIMUM_BUSY_SUSPENSION_MILLIS);
    nextSearchMillis = nowMillis + NEAR_SEARCH_MILLIS + 1;
    long number = ++searchNumber;
    StatusProbes probes = caller.getRuntime().getProbes();
    Map<Integer, CompletableFuture<Wire.GetStatusResponse>> answers = new LinkedHashMap<>();
    listCandidates(nowMillis).stream()
        .filter(bank -> bank != busyBank)
        .forEach(bank -> answers.put(bank, probes.probeReplica(caller, bank)));
    Runnable selectReplica =
        () -> {
          answers
              .entrySet()
              .removeIf(
                  answer ->
                      answer.getValue().state() != Future.State.SUCCESS
                          || !isUsable(answer.getKey(), answer.getValue().resultNow()));
          List<Integer> nearest =
              answers.keySet().stream()
                  .sorted(Comparator.comparingLong(probes::getRoundTripMillis))
                  .limit(NEAR_REPLICA_COUNT)
                  .toList();
          if (number == searchNumber && !nearest.isEmpty()) {
            handler.onReplicaFound(
                nearest.get(caller.getLoop().getRandom().nextInt(nearest.size())));
          }
        };
    caller.getLoop().scheduleAt(nowMillis + NEAR_SEARCH_MILLIS, selectReplica);
  }

  /** Probes the home replica from time to time while another one is in use. */
  void searchHome(int currentBank, long nowMillis) {
    int home = order.getFirst();
    if (currentBank != home && nowMillis >= nextReturnMillis) {
      nextReturnMillis = nowMillis + addJitter(RETURN_INTERVAL_MILLIS);
      if (listCandidates(nowMillis).contains(home)) {
        probeReplica(home);
      }
    }
  }

  /** Ignores the probes that are outstanding. */
  void stopSearch(long nowMillis) {
    searchNumber++;
    nextReturnMillis = nowMillis + addJitter(RETURN_INTERVAL_MILLIS);
  }

  /** An honest refusal usually holds at every replica, so the next search need not hurry. */
  void postponeSearch(long nowMillis) {
    nextSearchMillis =
        Math.max(nextSearchMillis, nowMillis + addJitter(MAXIMUM_BACKOFF_MILLIS / 2));
  }

  void recordProgress() {
    backoffMillis = MINIMUM_BACKOFF_MILLIS;
  }

  void recordDisconnect(int bank, long nowMillis) {
    suspendedUntilMillis[bank] =
        Math.max(suspendedUntilMillis[bank], nowMillis + DISCONNECT_SUSPENSION_MILLIS);
  }

  /**
   * Records a timeout, a permanent refusal or invalid data. Each repetition doubles the suspension.
   */
  void recordFault(int bank, long nowMillis) {
    if (nowMillis - suspendedUntilMillis[bank]
        > FAULT_SUSPENSION_MILLIS << MAXIMUM_SUSPENSION_DOUBLINGS) {
      faultCounts[bank] = 0;
    }
    suspendedUntilMillis[bank] = nowMillis + (FAULT_SUSPENSION_MILLIS << faultCounts[bank]);
    faultCounts[bank] = (byte) Math.min(faultCounts[bank] + 1, MAXIMUM_SUSPENSION_DOUBLINGS);
  }

  /** Timeouts during a conflict say nothing about the replicas that remain after it. */
  void clearSuspensions() {
    Arrays.fill(suspendedUntilMillis, 0);
    Arrays.fill(faultCounts, (byte) 0);
    nextSearchMillis = 0;
    backoffMillis = MINIMUM_BACKOFF_MILLIS;
  }

  private void probeReplica(int bank) {
    long number = searchNumber;
    caller
        .getRuntime()
        .getProbes()
        .probeReplica(caller, bank)
        .whenCompleteAsync(
            (response, failure) -> {
              if (number != searchNumber) {
                return;
              }
              if (failure != null) {
                handler.onProbeRefused(
                    bank,
                    Wire.ReplicaState.REPLICA_STATE_UNSPECIFIED,
                    Caller.describeFailure(failure));
              } else if (isUsable(bank, response)) {
                handler.onReplicaFound(bank);
              } else {
                handler.onProbeRefused(
                    bank,
                    response.getView().getState(),
                    "not writable: " + response.getView().getState());
              }
            },
            caller.getLoop());
  }

  private boolean isUsable(int bank, Wire.GetStatusResponse response) {
    Committee committee = caller.getRuntime().getHistory().getCommittee();
    return response.getWritable()
        && response.getView().getEpoch() == committee.getEpoch()
        && committee.getBanks().contains(bank);
  }

  private long addJitter(long millis) {
    return millis / 2 + caller.getLoop().getRandom().nextLong(millis);
  }
}
