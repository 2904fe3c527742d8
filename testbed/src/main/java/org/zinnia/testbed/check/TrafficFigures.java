package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Throughput and latency. Latency counts from the scheduled send time to the first receipt. */
public final class TrafficFigures {
  /** A transfer that is pending for longer than this belongs to a backlog. */
  private static final int BACKLOG_AGE_MILLIS = 2000;

  private static final int MAXIMUM_POINT_COUNT = 1000;
  private static final int SIGNIFICANT_DIGIT_COUNT = 3;

  private final RunWindow window;
  private final NavigableMap<Long, RunPhase> phases;

  private final int[] sentCountByMillis;
  private final int[] savedCountByMillis;
  private final int[] latestSaveBySentMillis;
  private final BitSet progressMillis = new BitSet();
  private final int pointMillis;

  private final BankLatencies savedLatencies;
  private final BankLatencies interactiveLatencies;
  private final BankLatencies finalLatencies;
  private final List<Histogram> latenciesByPoint;
  private long submittedCount;
  private long savedCount;
  private long measuredSavedCount;
  private long longestBulkMicros;

  /** One interval of the run. The latencies are those of the transfers sent in it; 0 if none. */
  public record Point(
      double atSeconds,
      double sentPerSecond,
      double savedPerSecond,
      double p50Millis,
      double p99Millis) {}

  TrafficFigures(RunWindow window, CheckInput input) {
    this.window = window;
    phases = RunPhase.splitRun(input, window);
    savedLatencies = new BankLatencies(input.shape(), SIGNIFICANT_DIGIT_COUNT);
    interactiveLatencies = new BankLatencies(input.shape(), SIGNIFICANT_DIGIT_COUNT);
    finalLatencies = new BankLatencies(input.shape(), SIGNIFICANT_DIGIT_COUNT);
    int lengthMillis = Math.toIntExact((window.finishMicros() - window.startMicros()) / 1000 + 1);
    sentCountByMillis = new int[lengthMillis];
    savedCountByMillis = new int[lengthMillis];
    latestSaveBySentMillis = new int[lengthMillis];
    pointMillis = 1000 * Math.ceilDiv(lengthMillis, 1000 * MAXIMUM_POINT_COUNT);

    latenciesByPoint =
        Stream.generate(() -> new Histogram(2))
            .limit(Math.ceilDiv(lengthMillis, pointMillis))
            .toList();
  }

  /** {@code progressMicros} are the times of the receipts that named a new highest block. */
  void addTransfers(TransferTable transfers, List<Long> progressMicros) {
    progressMicros.forEach(timeMicros -> progressMillis.set(toMillis(timeMicros)));
    transfers.visitTransfers(this::addTransfer);
  }

  public Collection<RunPhase> getPhases() {
    return phases.values();
  }

  public long getSubmittedCount() {
    return submittedCount;
  }

  public long getSavedCount() {
    return savedCount;
  }

  /** Returns the receipts that arrived between the end of the warm-up and the end of the load. */
  public long getMeasuredSavedCount() {
    return measuredSavedCount;
  }

  /** Returns the first receipts a second between the two times. */
  public double computeSavedRate(long fromMicros, long toMicros) {
    return Arrays.stream(savedCountByMillis, toMillis(fromMicros), toMillis(toMicros)).sum()
        * 1e6
        / (double) (toMicros - fromMicros);
  }

  public BankLatencies getSavedLatencies() {
    return savedLatencies;
  }

  /** Returns the saved latencies without those of bulk files. */
  public BankLatencies getInteractiveLatencies() {
    return interactiveLatencies;
  }

  /**
   * Returns the longest time until a bulk file was saved; null if there is none or one is pending.
   */
  public @Nullable Double findBulkCompletionSeconds() {
    return longestBulkMicros == 0 || longestBulkMicros == Long.MAX_VALUE
        ? null
        : (double) longestBulkMicros / 1e6;
  }

  /** Returns the times to a verified final receipt, of the transfers that got one. */
  public BankLatencies getFinalLatencies() {
    return finalLatencies;
  }

  /**
   * Returns the longest time after the warm-up in which transfers were pending and no receipt named
   * a new highest block, of those that begin between the two times. Late receipts of old blocks do
   * not end a stall.
   */
  public double findLongestStallSeconds(long fromMicros, long toMicros) {
    int warmupMillis = toMillis(window.warmupEndMicros());
    long pendingCount = 0;
    int stallMillis = 0;
    int longestMillis = 0;
    for (int millis = 0; millis < sentCountByMillis.length; millis++) {
      pendingCount += sentCountByMillis[millis] - savedCountByMillis[millis];
      boolean isStalled = millis >= warmupMillis && pendingCount > 0 && !progressMillis.get(millis);
      stallMillis = isStalled ? stallMillis + 1 : 0;
      long beginMicros = window.startMicros() + 1000L * (millis + 1 - stallMillis);
      if (beginMicros >= fromMicros && beginMicros < toMicros) {
        longestMillis = Math.max(longestMillis, stallMillis);
      }
    }
    return longestMillis / 1e3;
  }

  /**
   * Returns for how long no new block was saved at the end of the load, or 0 if nothing is pending.
   */
  public double findEndStallSeconds() {
    int endMillis = sentCountByMillis.length;
    while (endMillis > 0 && sentCountByMillis[endMillis - 1] == 0) {
      endMillis--;
    }
    return getSubmittedCount() == getSavedCount()
        ? 0
        : Math.max(0, endMillis - progressMillis.length()) / 1e3;
  }

  /** Covers the transfers sent from {@code fromMicros} on. Returns null if one is pending. */
  @Nullable Double findLongestWaitSeconds(long fromMicros) {
    int longestMillis = 0;
    for (int millis = toMillis(fromMicros); millis < latestSaveBySentMillis.length; millis++) {
      if (latestSaveBySentMillis[millis] == Integer.MAX_VALUE) {
        return null;
      }
      longestMillis = Math.max(longestMillis, latestSaveBySentMillis[millis] - millis);
    }
    return longestMillis / 1e3;
  }

  /** Returns the first time from {@code fromMicros} on without a backlog, or null. */
  @Nullable Long findBacklogEndMicros(long fromMicros) {
    int latestSaveMillis = 0;
    for (int sentMillis = 0; sentMillis < latestSaveBySentMillis.length; sentMillis++) {
      latestSaveMillis = Math.max(latestSaveMillis, latestSaveBySentMillis[sentMillis]);
      int nowMillis = sentMillis + BACKLOG_AGE_MILLIS;
      if (nowMillis >= toMillis(fromMicros) && latestSaveMillis <= nowMillis) {
        return window.startMicros() + nowMillis * 1000L;
      }
    }
    return null;
  }

  public List<Point> listPoints() {
    return IntStream.range(0, sentCountByMillis.length / pointMillis)
        .mapToObj(
            index ->
                new Point(
                    window.toEventSeconds(
                        window.startMicros() + 1000L * pointMillis * index + 500L * pointMillis),
                    computeRate(sentCountByMillis, index),
                    computeRate(savedCountByMillis, index),
                    BankLatencies.getMillis(latenciesByPoint.get(index), 50),
                    BankLatencies.getMillis(latenciesByPoint.get(index), 99)))
        .toList();
  }

  private void addTransfer(TransferTable.Row transfer) {
    int sentMillis = toMillis(transfer.getSentMicros());
    submittedCount++;
    sentCountByMillis[sentMillis]++;
    boolean isBulk = transfer.hasFlag(TransferTable.Flag.IS_BULK);
    if (transfer.getSavedMicros() == 0) {
      longestBulkMicros = isBulk ? Long.MAX_VALUE : longestBulkMicros;
      latestSaveBySentMillis[sentMillis] = Integer.MAX_VALUE;
      return;
    }
    int savedMillis = toMillis(transfer.getSavedMicros());
    long latencyMicros = Math.max(0, transfer.getSavedMicros() - transfer.getSentMicros());
    savedCount++;
    longestBulkMicros = Math.max(longestBulkMicros, isBulk ? latencyMicros : 0);
    savedCountByMillis[savedMillis]++;
    latestSaveBySentMillis[sentMillis] = Math.max(latestSaveBySentMillis[sentMillis], savedMillis);
    measuredSavedCount += window.isMeasured(transfer.getSavedMicros()) ? 1 : 0;
    latenciesByPoint.get(sentMillis / pointMillis).recordValue(latencyMicros);
    if (window.isMeasured(transfer.getSentMicros())) {
      addMeasuredTransfer(transfer, latencyMicros);
    }
  }

  private void addMeasuredTransfer(TransferTable.Row transfer, long latencyMicros) {
    RunPhase phase = Objects.requireNonNull(phases.floorEntry(transfer.getSentMicros())).getValue();
    savedLatencies.addLatency(transfer.gateway(), latencyMicros);
    phase.savedLatencies().addLatency(transfer.gateway(), latencyMicros);
    if (!transfer.hasFlag(TransferTable.Flag.IS_BULK)) {
      interactiveLatencies.addLatency(transfer.gateway(), latencyMicros);
    }
    if (transfer.getFinalMicros() != 0) {
      long finalMicros = Math.max(0, transfer.getFinalMicros() - transfer.getSentMicros());
      finalLatencies.addLatency(transfer.gateway(), finalMicros);
      phase.finalLatencies().addLatency(transfer.gateway(), finalMicros);
    }
  }

  private double computeRate(int[] countByMillis, int pointIndex) {
    return Arrays.stream(countByMillis, pointIndex * pointMillis, (pointIndex + 1) * pointMillis)
            .sum()
        * 1e3
        / pointMillis;
  }

  private int toMillis(long timeMicros) {
    return Math.clamp((timeMicros - window.startMicros()) / 1000, 0, sentCountByMillis.length - 1);
  }
}
