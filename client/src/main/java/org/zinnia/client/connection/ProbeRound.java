package org.zinnia.client.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.grpc.Wire;

/**
 * Probes the best few of a ranked list of replicas at once. One that fails, is excluded or answers
 * late is replaced by the next in the list. Runs on the client's loop.
 */
final class ProbeRound {
  /** A new connection takes three round trips until its first answer. */
  private static final int GRACE_ROUND_TRIP_COUNT = 4;

  private static final long MINIMUM_GRACE_MILLIS = 100;
  private static final long MAXIMUM_GRACE_MILLIS = 400;

  record Answer(int bank, Wire.GetStatusResponse response, long requestMillis) {
    boolean isDegraded() {
      return response.getView().getDegraded();
    }

    /** Returns the claimed time from an entry's arrival to its receipt, or 0 without receipts. */
    long getLatencyMillis() {
      return Integer.toUnsignedLong(response.getReceiptLatencyMillis());
    }

    /** Returns the claimed time that entries wait at the replica's gateways. */
    long getCallerWaitMillis() {
      return Integer.toUnsignedLong(response.getCallerWaitMillis());
    }

    /**
     * Returns the claimed time from a submission to its receipt. An overloaded replica delivers
     * receipts so rarely that it often has no latency to report.
     */
    long getWaitMillis() {
      return getCallerWaitMillis()
          + Math.max(getLatencyMillis(), Integer.toUnsignedLong(response.getOldestWaitMillis()));
    }
  }

  private static final class Probe {
    boolean isAwaited = true;
    long requestMillis;
    Wire.@Nullable GetStatusResponse response;
  }

  private final Caller caller;
  private final List<Integer> banks;
  private final Consumer<ProbeRound> onProgress;
  private final BiConsumer<Integer, Throwable> onFailure;
  private final NavigableMap<Integer, Probe> probesByRank = new TreeMap<>();
  private int nextRank;
  private boolean isStopped;

  /** {@code onProgress} runs whenever a probe has ended or has become overdue. */
  ProbeRound(
      Caller caller,
      List<Integer> banks,
      Consumer<ProbeRound> onProgress,
      BiConsumer<Integer, Throwable> onFailure) {
    this.caller = caller;
    this.banks = banks;
    this.onProgress = onProgress;
    this.onFailure = onFailure;
  }

  void probeBest(int count) {
    for (int index = 0; index < count; index++) {
      probeNext();
    }
  }

  /** Adds one of the other replicas, so that the best few cannot hide that the rest are usable. */
  void probeOther(int cursor) {
    if (nextRank < banks.size()) {
      startProbe(nextRank + Math.floorMod(cursor, banks.size() - nextRank));
    }
  }

  /** Adds every replica from {@code firstRank} on. */
  void probeFrom(int firstRank) {
    for (int rank = firstRank; rank < banks.size(); rank++) {
      if (!probesByRank.containsKey(rank)) {
        startProbe(rank);
      }
    }
  }

  /** No callback runs afterwards. */
  void stop() {
    isStopped = true;
  }

  /** Returns the answers that pass {@code filter} and rank above every awaited one, best first. */
  List<Answer> listAnswers(Predicate<Answer> filter) {
    List<Answer> answers = new ArrayList<>();
    for (Map.Entry<Integer, Probe> entry : probesByRank.entrySet()) {
      Probe probe = entry.getValue();
      if (probe.isAwaited) {
        break;
      }
      if (probe.response != null) {
        answers.add(new Answer(banks.get(entry.getKey()), probe.response, probe.requestMillis));
      }
    }
    return answers.stream().filter(filter).toList();
  }

  int getProbeCount() {
    return probesByRank.size();
  }

  boolean isAwaitingAnswers() {
    return probesByRank.values().stream().anyMatch(probe -> probe.isAwaited);
  }

  private void probeNext() {
    while (probesByRank.containsKey(nextRank)) {
      nextRank++;
    }
    if (nextRank < banks.size()) {
      startProbe(nextRank++);
    }
  }

  private void startProbe(int rank) {
    int bank = banks.get(rank);
    Probe probe = new Probe();
    probesByRank.put(rank, probe);
    RuntimeCore runtime = caller.getRuntime();
    long roundTripMillis =
        Math.min(runtime.getDistances().getRoundTripMillis(caller, bank), MAXIMUM_GRACE_MILLIS);
    long graceMillis =
        Math.min(
            MINIMUM_GRACE_MILLIS + GRACE_ROUND_TRIP_COUNT * roundTripMillis, MAXIMUM_GRACE_MILLIS);
    ClientLoop loop = caller.getLoop();
    loop.scheduleAt(
        loop.getNowMillis() + graceMillis,
        () -> {
          if (probe.isAwaited) {
            // A far replica is expected to be late, and one that ranks lower would be later.
            finishProbe(probe, 2 * roundTripMillis < MAXIMUM_GRACE_MILLIS);
          }
        });
    StatusProbes.Probe shared = runtime.getProbes().probeReplica(caller, bank);
    probe.requestMillis = shared.startMillis();
    shared
        .response()
        .whenCompleteAsync(
            (response, failure) -> {
              probe.response = response;
              if (failure != null && !isStopped) {
                onFailure.accept(bank, failure);
              }
              finishProbe(
                  probe,
                  failure != null
                      || response.getView().getState() == Wire.ReplicaState.REPLICA_STATE_EXCLUDED);
            },
            loop);
  }

  private void finishProbe(Probe probe, boolean isReplaced) {
    boolean wasAwaited = probe.isAwaited;
    probe.isAwaited = false;
    if (!isStopped && wasAwaited && isReplaced) {
      probeNext();
    }
    if (!isStopped) {
      onProgress.accept(this);
    }
  }
}
