package org.zinnia.cli.http;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.committee.Thresholds;

/**
 * Knows whether the replicas let this gateway pay. It asks all of them at once when their answers
 * are needed, at most once in a second, and waits for no single one. Thread-safe.
 */
final class AccessMonitor {
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Below the usual timeout of a probe. Then a late replica's previous answer counts. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** An older answer says nothing about a payment. */
  private static final long MAXIMUM_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Answer(ReplicaAccess access, long receivedNanos) {}

  private final Supplier<List<Integer>> seats;
  private final IntFunction<ReplicaAccess> replicaReader;
  private final Map<Integer, Answer> answers = new HashMap<>();
  private final Set<Integer> pendingBanks = new HashSet<>();
  private List<Integer> banks = List.of();
  private long roundStartNanos;

  AccessMonitor(ClientRuntime runtime, QueryClient queries, int gatewayId) {
    this(
        () -> Ints.asList(runtime.getHistory().getCommittee().getBanks().toArray()),
        bank -> ReplicaAccess.fetchAccess(queries.atBank(bank), gatewayId));
  }

  /** {@code replicaReader} blocks, and throws if the replica of its bank cannot be reached. */
  AccessMonitor(Supplier<List<Integer>> seats, IntFunction<ReplicaAccess> replicaReader) {
    this.seats = seats;
    this.replicaReader = replicaReader;
    roundStartNanos = System.nanoTime() - ROUND_INTERVAL_NANOS;
  }

  /** Returns why the replicas have refused the gateway recently, or null. Does not block. */
  synchronized @Nullable String findRefusal() {
    startRoundIfDue();
    return findRefusal(listAnswers(MAXIMUM_AGE_NANOS));
  }

  /** Throws {@link UnavailableException} if no replica answers, or they refuse. Blocks. */
  synchronized void requireAccess() throws InterruptedException {
    startRoundIfDue();
    long startNanos = roundStartNanos;
    while (!isDecided(System.nanoTime() - startNanos)) {
      wait(20);
    }
    List<ReplicaAccess> known = listAnswers(Long.MAX_VALUE);
    String refusal = findRefusal(known);
    if (refusal != null) {
      throw new GatewayRefusedException(refusal);
    }
    if (!isAnyUsable(known)) {
      throw new UnavailableException(
          "none of %d replicas accepts the gateway; %s"
              .formatted(banks.size(), known.isEmpty() ? "" : known.getFirst().cause()));
    }
  }

  private boolean isDecided(long elapsedNanos) {
    List<ReplicaAccess> current = listAnswers(elapsedNanos);
    List<ReplicaAccess> known = listAnswers(Long.MAX_VALUE);
    return banks.stream().allMatch(bank -> !pendingBanks.contains(bank))
        || 2 * countAnswers(current, ReplicaAccess.Kind.GRANTED) >= banks.size()
        || (elapsedNanos >= ROUND_TIMEOUT_NANOS
            && (isAnyUsable(known) || known.size() == banks.size()));
  }

  /** The refusals must be more than the faulty replicas can give, and outnumber the grants. */
  private @Nullable String findRefusal(List<ReplicaAccess> known) {
    List<ReplicaAccess> refusals =
        known.stream().filter(access -> access.kind() == ReplicaAccess.Kind.REFUSED).toList();
    return refusals.size() > Thresholds.getFaultBound(banks.size())
            && refusals.size() > countAnswers(known, ReplicaAccess.Kind.GRANTED)
        ? refusals.getFirst().cause()
        : null;
  }

  private static boolean isAnyUsable(List<ReplicaAccess> known) {
    return countAnswers(known, ReplicaAccess.Kind.GRANTED) > 0
        || countAnswers(known, ReplicaAccess.Kind.UNDECIDED) > 0;
  }

  private static long countAnswers(List<ReplicaAccess> known, ReplicaAccess.Kind kind) {
    return known.stream().filter(access -> access.kind() == kind).count();
  }

  private List<ReplicaAccess> listAnswers(long maximumAgeNanos) {
    long nowNanos = System.nanoTime();
    return banks.stream()
        .map(answers::get)
        .filter(Objects::nonNull)
        .filter(answer -> nowNanos - answer.receivedNanos <= maximumAgeNanos)
        .map(Answer::access)
        .toList();
  }

  private void startRoundIfDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - roundStartNanos >= ROUND_INTERVAL_NANOS) {
      roundStartNanos = nowNanos;
      banks = seats.get();
      for (int bank : banks) {
        if (pendingBanks.add(bank)) {
          Thread.ofVirtual().name("zinnia-http-access").start(() -> askReplica(bank));
        }
      }
    }
  }

  private void askReplica(int bank) {
    ReplicaAccess access;
    try {
      access = replicaReader.apply(bank);
    } catch (RuntimeException failure) {
      access =
          new ReplicaAccess(ReplicaAccess.Kind.UNREACHABLE, String.valueOf(failure.getMessage()));
    }
    synchronized (this) {
      answers.put(bank, new Answer(access, System.nanoTime()));
      pendingBanks.remove(bank);
      notifyAll();
    }
  }
}
