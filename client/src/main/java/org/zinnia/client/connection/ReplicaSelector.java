package org.zinnia.client.connection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Finds a replica to submit through: a preferred one, or else the nearest. It probes a few at once,
 * so a silent one costs little time, and it sends no entries, so an outage causes no retry storm.
 */
public final class ReplicaSelector {
  private static final int PARALLEL_PROBE_COUNT = 3;
  private static final long MINIMUM_BACKOFF_MILLIS = 200;
  private static final long MAXIMUM_BACKOFF_MILLIS = 1_500;
  private static final long RETURN_INTERVAL_MILLIS = 10_000;

  /** A search that lasts this long probes the suspended replicas too. */
  private static final long SUSPENDED_SEARCH_DELAY_MILLIS = 3_000;

  /** Longer at a standby, because in an epoch change only faulty replicas claim to be writable. */
  private static final long STANDBY_SUSPENDED_SEARCH_DELAY_MILLIS = 60_000;

  /**
   * After an outage the replicas become writable one after another, so the first choice may be far.
   */
  private static final long FIRST_RETURN_INTERVAL_MILLIS = 1_000;

  /** A backlog drains fastest with each gateway at its own replica. */
  private static final long BACKLOG_RETURN_INTERVAL_MILLIS = 1_000;

  /** How long a replica may remain in an epoch change that another has finished. */
  private static final long STANDBY_GRACE_MILLIS = 600;

  /** About half a second at the peak, which covers the age of a shared probe. */
  private static final int MAXIMUM_LAG_BLOCK_COUNT = 8;

  private static final int COMPARISON_PROBE_COUNT = 6;

  /** No single replica's claim makes a client leave its own. */
  private static final int FASTER_REPLICA_COUNT = 2;

  /** The shorter interval applies while the wait grows by a quarter. */
  private static final long MINIMUM_COMPARISON_INTERVAL_MILLIS = 250;

  private static final long MAXIMUM_COMPARISON_INTERVAL_MILLIS = 1_000;

  private static final long COMPARISON_MARGIN_MILLIS = 150;

  /** Above this the cluster has queues, which differ between replicas, so the margin grows. */
  private static final long BUSY_LATENCY_MILLIS = 1_000;

  /** A backlog must be this fraction longer than that of other replicas. */
  private static final int BACKLOG_MARGIN_DIVISOR = 4;

  /** A farther link that loses packets carries less than a replica over its capacity does. */
  private static final long MAXIMUM_SPREAD_ROUND_TRIP_MILLIS = 100;

  /** This link is better than a degraded replica, or than an overloaded uplink. */
  private static final long MAXIMUM_FAR_ROUND_TRIP_MILLIS = 200;

  private static final long FIRST_SPREAD_INTERVAL_MILLIS = 400;

  /** Receives the results of probes, on the client's loop. */
  public interface Handler {
    void onReplicaFound(int bank);

    /** No probed replica is writable, and that of {@code bank} is changing the epoch. */
    void onStandbyFound(int bank, Wire.ReplicaState state);

    void onProbeRefused(int bank, Wire.ReplicaState state, String cause);
  }

  private final Caller caller;
  private final Handler handler;
  private final ReplicaRanking ranking;
  private @Nullable ProbeRound round;
  private @Nullable ProbeRound previousRound;
  private @Nullable ProbeRound spreadRound;
  private int cursor;
  private long nextSpreadMillis;
  private long spreadIntervalMillis = FIRST_SPREAD_INTERVAL_MILLIS;
  private long nextSearchMillis;
  private long searchStartMillis = Long.MAX_VALUE;
  private long nextReturnMillis;
  private long comparisonMillis = Long.MIN_VALUE / 2;
  private long comparedWaitMillis;

  /** When compared replicas last claimed to deliver receipts, or to have new blocks. */
  private long commitClaimMillis = Long.MIN_VALUE / 2;

  private long comparedHeight = Long.MAX_VALUE;
  private long comparedLatencyMillis;
  private long backoffMillis = MINIMUM_BACKOFF_MILLIS;
  private long returnIntervalMillis = RETURN_INTERVAL_MILLIS;

  /** When the client stops waiting for its standby, or -1 while no other replica is writable. */
  private long standbyDeadlineMillis = -1;

  public ReplicaSelector(Caller caller, Handler handler, ReplicaRanking ranking) {
    this.caller = caller;
    this.handler = handler;
    this.ranking = ranking;
  }

  /**
   * Returns {@code preferred} and then the other banks, shuffled so that failover spreads the load.
   */
  public static List<Integer> completeOrder(List<Integer> preferred, int bankCount, long seed) {
    List<Integer> banks = new ArrayList<>(IntStream.range(0, bankCount).boxed().toList());
    if (!banks.containsAll(preferred)) {
      throw new IllegalArgumentException(
          "banks " + preferred + " are not all in 0.." + (bankCount - 1));
    }
    Collections.shuffle(banks, new SplittableRandom(seed));
    return Stream.concat(preferred.stream(), banks.stream()).distinct().toList();
  }

  /** The gateway's own bank can have joined after the newest epoch of {@code history}. */
  public static int countBanks(EpochHistory history, int gatewayId) {
    return Math.clamp(
        Ids.getGatewayBank(gatewayId) + 1, history.getBankCount(), Ids.MAXIMUM_BANK_COUNT);
  }

  /** Returns whether a correct replica in {@code state} will be writable when the others are. */
  public static boolean isChangingEpoch(Wire.ReplicaState state) {
    return state == Wire.ReplicaState.REPLICA_STATE_CONFLICT
        || state == Wire.ReplicaState.REPLICA_STATE_RECOVERING
        || state == Wire.ReplicaState.REPLICA_STATE_RECONFIGURING;
  }

  /** Returns whether the last comparisons suggest that the cluster commits blocks. */
  public boolean isClusterCommitting(long nowMillis) {
    return nowMillis - commitClaimMillis < 2 * MAXIMUM_COMPARISON_INTERVAL_MILLIS;
  }

  /** Returns the median latency that the replicas of the last comparison claimed. */
  public long getClusterLatencyMillis() {
    return comparedLatencyMillis;
  }

  /** A replica far below {@code receiptHeight} may be writable, but its receipts would be late. */
  public static boolean isCaughtUp(Wire.ReplicaView view, long receiptHeight) {
    return view.getHeight() >= receiptHeight - MAXIMUM_LAG_BLOCK_COUNT;
  }

  /**
   * Probes replicas other than {@code currentBank}, unless the last search is too recent.
   *
   * @param isStandby whether the current replica is changing the epoch
   */
  public void searchReplicas(int currentBank, boolean isStandby, long nowMillis) {
    if (nowMillis < nextSearchMillis) {
      return;
    }
    nextSearchMillis = nowMillis + addJitter(backoffMillis);
    backoffMillis = Math.min(2 * backoffMillis, MAXIMUM_BACKOFF_MILLIS);
    List<Integer> others = ranking.listOthers(currentBank, nowMillis);
    List<Integer> banks =
        new ArrayList<>(
            ranking.getConsecutiveFaultCount() > 1 ? ranking.rankByFaults(others, -1) : others);
    searchStartMillis = Math.min(searchStartMillis, nowMillis);
    if (nowMillis - searchStartMillis
        >= (isStandby ? STANDBY_SUSPENDED_SEARCH_DELAY_MILLIS : SUSPENDED_SEARCH_DELAY_MILLIS)) {
      banks.addAll(ranking.listRemaining(bank -> bank == currentBank || others.contains(bank)));
    }
    ProbeRound search = startRound(banks, probes -> selectReplica(probes, isStandby));
    search.probeBest(PARALLEL_PROBE_COUNT);
    search.probeOther(cursor++);
    search.probeFrom(others.size());
  }

  /**
   * From time to time, probes the replicas that are preferred to the current one, or nearer. The
   * client moves to one that has caught up, and is not slower than its {@code latencyMillis}.
   */
  public void searchBetter(
      int currentBank, long receiptHeight, long latencyMillis, boolean hasBacklog, long nowMillis) {
    if (hasBacklog && nextReturnMillis > nowMillis + 2 * BACKLOG_RETURN_INTERVAL_MILLIS) {
      nextReturnMillis = nowMillis + addJitter(BACKLOG_RETURN_INTERVAL_MILLIS);
    }
    if (currentBank == ranking.getHomeBank() || nowMillis < nextReturnMillis) {
      return;
    }
    returnIntervalMillis = Math.min(2 * returnIntervalMillis, RETURN_INTERVAL_MILLIS);
    nextReturnMillis = nowMillis + addJitter(returnIntervalMillis);
    List<Integer> better =
        ranking.groupCandidates(currentBank, nowMillis).stream()
            .takeWhile(group -> !group.contains(currentBank))
            .flatMap(List::stream)
            .toList();
    Consumer<ProbeRound> selectBetter =
        probes ->
            probes.listAnswers(answer -> isCaughtUp(answer, receiptHeight)).stream()
                .filter(
                    answer ->
                        answer.getWaitMillis() <= Math.max(Limits.SLOW_WAIT_MILLIS, latencyMillis))
                .filter(
                    answer ->
                        hasCapacity(answer)
                            || (isNear(answer.bank())
                                && !isNear(currentBank)
                                && !isOverloaded(answer.response().getView())))
                .findFirst()
                .ifPresent(this::connectReplica);
    startRound(
            hasBacklog ? better.stream().filter(ranking::isPreferred).toList() : better,
            selectBetter)
        .probeBest(PARALLEL_PROBE_COUNT);
  }

  /**
   * Leaves a replica that is degraded or over its capacity, for the nearest that is neither. This
   * also happens during an epoch change, when nothing is in flight. A move restarts the timeouts,
   * so it suspends the replica as a timeout would: faulty replicas cannot pass a client back and
   * forth.
   */
  public void searchFreeCapacity(
      int currentBank,
      Wire.ReplicaView view,
      boolean isWritable,
      long receiptHeight,
      long nowMillis) {
    if (nowMillis < nextSpreadMillis) {
      return;
    }
    boolean hasPaused =
        nextSpreadMillis == 0 || nowMillis - nextSpreadMillis > RETURN_INTERVAL_MILLIS;
    spreadIntervalMillis =
        hasPaused
            ? FIRST_SPREAD_INTERVAL_MILLIS
            : Math.min(2 * spreadIntervalMillis, RETURN_INTERVAL_MILLIS);
    nextSpreadMillis = nowMillis + addJitter(spreadIntervalMillis);
    long limitMillis =
        isOverloaded(view) ? MAXIMUM_FAR_ROUND_TRIP_MILLIS : MAXIMUM_SPREAD_ROUND_TRIP_MILLIS;
    List<Integer> banks =
        ranking.listOthers(currentBank, nowMillis).stream()
            .filter(bank -> getRoundTripMillis(bank) <= limitMillis)
            .toList();
    Predicate<ProbeRound.Answer> isEquallyReady =
        answer ->
            isCaughtUp(answer, receiptHeight)
                || (!isWritable
                    && isCurrent(answer)
                    && isChangingEpoch(answer.response().getView().getState()));
    Consumer<ProbeRound> selectUnderloaded =
        probes ->
            probes.listAnswers(isEquallyReady).stream()
                .filter(this::hasCapacity)
                .findFirst()
                .ifPresentOrElse(
                    answer -> {
                      ranking.suspendReplica(currentBank, caller.getLoop().getNowMillis());
                      connectReplica(answer);
                    },
                    () ->
                        probes.probeBest(probes.isAwaitingAnswers() ? 0 : COMPARISON_PROBE_COUNT));
    if (spreadRound != null) {
      spreadRound.stop();
    }
    spreadRound = new ProbeRound(caller, banks, selectUnderloaded, (bank, failure) -> {});
    spreadRound.probeBest(COMPARISON_PROBE_COUNT);
  }

  /**
   * Leaves {@code currentBank} if half of the probed replicas deliver receipts in much less than
   * {@code waitMillis}. A few always do while the cluster is short of processors, and clients that
   * followed those would overload each in turn. Most of the near replicas can be faulty, but not
   * half of all. So the sample is random after {@code timeoutMillis}, when its idle replicas count
   * too, and after a failover that has not helped.
   */
  public void searchFaster(
      int currentBank, LongSupplier waitMillis, long timeoutMillis, long nowMillis) {
    long startWaitMillis = waitMillis.getAsLong();
    long intervalMillis =
        startWaitMillis > comparedWaitMillis + comparedWaitMillis / 4
            ? MINIMUM_COMPARISON_INTERVAL_MILLIS
            : MAXIMUM_COMPARISON_INTERVAL_MILLIS;
    if (startWaitMillis <= Limits.SLOW_WAIT_MILLIS
        || nowMillis - comparisonMillis < intervalMillis) {
      return;
    }
    comparisonMillis = nowMillis;
    comparedWaitMillis = startWaitMillis;
    compareReplicas(
        currentBank,
        answer -> isFaster(answer, waitMillis.getAsLong()),
        /* isOverdue= */ startWaitMillis > timeoutMillis,
        nowMillis);
  }

  /** The same for a backlog whose oldest entry has waited {@code ageMillis}. */
  public void searchShorterBacklog(int currentBank, long ageMillis, long nowMillis) {
    compareReplicas(
        currentBank,
        answer -> hasShorterBacklog(answer, ageMillis),
        /* isOverdue= */ true,
        nowMillis);
  }

  private void compareReplicas(
      int currentBank, Predicate<ProbeRound.Answer> isFaster, boolean isOverdue, long nowMillis) {
    Consumer<ProbeRound> selectFaster =
        probes -> {
          recordCommitClaims(probes);
          List<ProbeRound.Answer> faster = probes.listAnswers(isFaster);
          List<ProbeRound.Answer> alternatives =
              probes.listAnswers(
                  answer -> faster.contains(answer) || (isOverdue && isIdle(answer)));
          if (faster.size() >= FASTER_REPLICA_COUNT
              && 2 * alternatives.size() >= probes.getProbeCount()) {
            ranking.recordFault(currentBank, caller.getLoop().getNowMillis());
            connectReplica(selectAnswer(faster, this::isNear));
          } else if (!faster.isEmpty()
              && !probes.isAwaitingAnswers()
              && probes.getProbeCount() < 2 * COMPARISON_PROBE_COUNT) {
            // The cluster seems to commit, and the other near replicas may be faulty too.
            probes.probeBest(COMPARISON_PROBE_COUNT);
          }
        };
    List<Integer> banks = new ArrayList<>(ranking.sampleGroups(currentBank, nowMillis));
    if (isOverdue || ranking.getConsecutiveFaultCount() > 0) {
      Collections.shuffle(banks, caller.getLoop().getRandom());
    }
    startRound(
            ranking.getConsecutiveFaultCount() > 0
                ? ranking.rankByFaults(banks, currentBank)
                : banks,
            selectFaster)
        .probeBest(COMPARISON_PROBE_COUNT);
  }

  /** Ignores the probes that are outstanding. */
  public void stopSearch(long nowMillis) {
    Stream.of(round, previousRound, spreadRound).filter(Objects::nonNull).forEach(ProbeRound::stop);
    round = null;
    previousRound = null;
    spreadRound = null;
    standbyDeadlineMillis = -1;
    searchStartMillis = Long.MAX_VALUE;
    nextReturnMillis = nowMillis + addJitter(returnIntervalMillis);
  }

  /** An honest refusal usually holds at every replica, so the next search need not hurry. */
  public void postponeSearch(long nowMillis) {
    nextSearchMillis =
        Math.max(nextSearchMillis, nowMillis + addJitter(MAXIMUM_BACKOFF_MILLIS / 2));
  }

  public void recordProgress() {
    ranking.recordProgress();
    backoffMillis = MINIMUM_BACKOFF_MILLIS;
  }

  /** Timeouts during a conflict say nothing about the replicas that remain after it. */
  public void clearSuspensions() {
    ranking.clearSuspensions();
    nextSearchMillis = 0;
    nextSpreadMillis = 0;
    backoffMillis = MINIMUM_BACKOFF_MILLIS;
    returnIntervalMillis = FIRST_RETURN_INTERVAL_MILLIS;
  }

  /** The last round continues, because a far replica's answer can take longer than the backoff. */
  private ProbeRound startRound(List<Integer> banks, Consumer<ProbeRound> onProgress) {
    if (previousRound != null) {
      previousRound.stop();
    }
    previousRound = round;
    round =
        new ProbeRound(
            caller,
            banks,
            onProgress,
            (bank, failure) ->
                handler.onProbeRefused(
                    bank,
                    Wire.ReplicaState.REPLICA_STATE_UNSPECIFIED,
                    Caller.describeFailure(failure)));
    return round;
  }

  /** An idle replica has no latency to report, but its height rises. */
  private void recordCommitClaims(ProbeRound probes) {
    List<ProbeRound.Answer> answers = probes.listAnswers(this::isUsable);
    boolean isCommitting = answers.stream().anyMatch(answer -> answer.getLatencyMillis() > 0);
    if (!probes.isAwaitingAnswers() && !answers.isEmpty()) {
      long height = computeMedian(answers, answer -> answer.response().getView().getHeight());
      isCommitting |= height > comparedHeight;
      comparedHeight = height;
      comparedLatencyMillis = computeMedian(answers, ProbeRound.Answer::getWaitMillis);
    }
    commitClaimMillis = isCommitting ? caller.getLoop().getNowMillis() : commitClaimMillis;
  }

  private static long computeMedian(
      List<ProbeRound.Answer> answers, ToLongFunction<ProbeRound.Answer> value) {
    return answers.stream().mapToLong(value).sorted().toArray()[answers.size() / 2];
  }

  private void selectReplica(ProbeRound probes, boolean isStandby) {
    long nowMillis = caller.getLoop().getNowMillis();
    List<ProbeRound.Answer> usable = probes.listAnswers(this::isUsable);
    if (usable.isEmpty()) {
      if (!isStandby && !probes.isAwaitingAnswers()) {
        selectStandby(probes);
      }
    } else if (isStandby && standbyDeadlineMillis < 0) {
      standbyDeadlineMillis = nowMillis + STANDBY_GRACE_MILLIS;
      nextSearchMillis = standbyDeadlineMillis;
    } else if (!isStandby || nowMillis >= standbyDeadlineMillis) {
      // A backlog's receipts share their proofs, so a far link carries them. The client returns
      // later.
      ProbeRound.Answer selected = selectAnswer(usable, bank -> isStandby || isNear(bank));
      if (hasCapacity(selected) || !probes.isAwaitingAnswers()) {
        connectReplica(selected);
      }
    }
  }

  /** Returns the best alternative with capacity, or else the best answer that is not degraded. */
  private ProbeRound.Answer selectAnswer(
      List<ProbeRound.Answer> answers, IntPredicate isAlternative) {
    ProbeRound.Answer best = answers.getFirst();
    return answers.stream()
        .filter(
            answer ->
                hasCapacity(answer)
                    && (answer.bank() == best.bank() || isAlternative.test(answer.bank())))
        .findFirst()
        .or(() -> answers.stream().filter(answer -> !answer.isDegraded()).findFirst())
        .orElse(best);
  }

  private void connectReplica(ProbeRound.Answer answer) {
    if (answer.response().getWritable()) {
      handler.onReplicaFound(answer.bank());
    } else {
      handler.onStandbyFound(answer.bank(), answer.response().getView().getState());
    }
  }

  private void selectStandby(ProbeRound probes) {
    for (ProbeRound.Answer answer : probes.listAnswers(this::isCurrent)) {
      Wire.ReplicaState state = answer.response().getView().getState();
      handler.onProbeRefused(answer.bank(), state, "not writable: " + state);
      if (isChangingEpoch(state)) {
        handler.onStandbyFound(answer.bank(), state);
        return;
      }
    }
  }

  private boolean isFaster(ProbeRound.Answer answer, long waitMillis) {
    long latencyMillis = answer.getLatencyMillis();
    long roundTripMillis = getRoundTripMillis(answer.bank());
    long marginMillis =
        Math.max(
            COMPARISON_MARGIN_MILLIS,
            Math.min(latencyMillis - BUSY_LATENCY_MILLIS, latencyMillis / 2));
    // In a stall of the cluster, the replica's latency has grown since its answer too.
    long ageMillis = caller.getLoop().getNowMillis() - answer.requestMillis();
    return isUsable(answer)
        && latencyMillis > 0
        && !answer.isDegraded()
        && waitMillis > Math.max(Limits.SLOW_WAIT_MILLIS, roundTripMillis)
        && waitMillis - Math.max(roundTripMillis, ageMillis) > latencyMillis + marginMillis;
  }

  /** A degraded replica has few gateways, so its backlog only looks short. */
  private boolean hasShorterBacklog(ProbeRound.Answer answer, long ageMillis) {
    long waitMillis = answer.getWaitMillis();
    return isUsable(answer)
        && !answer.isDegraded()
        && ageMillis > waitMillis + BUSY_LATENCY_MILLIS + waitMillis / BACKLOG_MARGIN_DIVISOR;
  }

  private boolean isIdle(ProbeRound.Answer answer) {
    return isUsable(answer) && answer.getWaitMillis() == 0;
  }

  private boolean isCaughtUp(ProbeRound.Answer answer, long receiptHeight) {
    return isUsable(answer) && isCaughtUp(answer.response().getView(), receiptHeight);
  }

  private boolean hasCapacity(ProbeRound.Answer answer) {
    Wire.ReplicaView view = answer.response().getView();
    return !view.getDegraded()
        && (ranking.isPreferred(answer.bank())
            || !(answer.response().getAtCapacity() || view.getLeading()));
  }

  private boolean isNear(int bank) {
    return getRoundTripMillis(bank) <= MAXIMUM_SPREAD_ROUND_TRIP_MILLIS;
  }

  private long getRoundTripMillis(int bank) {
    return caller.getRuntime().getDistances().getRoundTripMillis(caller, bank);
  }

  private static boolean isOverloaded(Wire.ReplicaView view) {
    return view.getDegraded() || view.getUplinkBusy();
  }

  private boolean isUsable(ProbeRound.Answer answer) {
    return answer.response().getWritable() && isCurrent(answer);
  }

  private boolean isCurrent(ProbeRound.Answer answer) {
    Committee committee = caller.getRuntime().getHistory().getCommittee();
    return answer.response().getView().getEpoch() == committee.getEpoch()
        && committee.getBanks().contains(answer.bank());
  }

  private long addJitter(long millis) {
    return millis / 2 + caller.getLoop().getRandom().nextLong(millis);
  }
}
