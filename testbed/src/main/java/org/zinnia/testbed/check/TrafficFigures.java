package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.scenario.ClusterShape;

/** Throughput and latency. Latency counts from the scheduled send time to the first receipt. */
public final class TrafficFigures {
  /** A transfer that is pending for longer than this belongs to a backlog. */
  private static final int BACKLOG_AGE_MILLIS = 2000;

  private static final int MAXIMUM_POINT_COUNT = 1000;

  private final RunWindow window;

  private final int[] sentCountByMillis;
  private final int[] savedCountByMillis;
  private final int[] latestSaveBySentMillis;
  private final BitSet progressMillis = new BitSet();
  private final int pointMillis;

  private final BankLatencies savedLatencies;
  private final BankLatencies finalLatencies;
  private final List<Histogram> latenciesByPoint;
  private long submittedCount;
  private long savedCount;
  private long measuredSavedCount;

  /** One interval of the run. The latencies are those of the transfers sent in it; 0 if none. */
  public record Point(
      double atSeconds,
      double sentPerSecond,
      double savedPerSecond,
      double p50Millis,
      double p99Millis) {}

  /** {@code progressMicros} are the times of the receipts that named a new highest block. */
  TrafficFigures(
      RunWindow window,
      ClusterShape shape,
      TransferTable transfers,
      BankLatencies finalLatencies,
      List<Long> progressMicros) {
    this.window = window;
    this.finalLatencies = finalLatencies;
    int lengthMillis = Math.toIntExact((window.finishMicros() - window.startMicros()) / 1000 + 1);
    sentCountByMillis = new int[lengthMillis];
    savedCountByMillis = new int[lengthMillis];
    latestSaveBySentMillis = new int[lengthMillis];
    pointMillis = 1000 * Math.ceilDiv(lengthMillis, 1000 * MAXIMUM_POINT_COUNT);
    savedLatencies = new BankLatencies(shape);
    latenciesByPoint =
        Stream.generate(() -> new Histogram(2))
            .limit(Math.ceilDiv(lengthMillis, pointMillis))
            .toList();
    progressMicros.forEach(timeMicros -> progressMillis.set(toMillis(timeMicros)));
    transfers.visitTransfers(this::addTransfer);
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

  /** Returns the latency of the gateways of {@code banks}. */
  public BankLatencies getSavedLatencies() {
    return savedLatencies;
  }

  /** Returns the times to a verified final receipt, of the transfers that got one. */
  public BankLatencies getFinalLatencies() {
    return finalLatencies;
  }

  /**
   * Returns the longest time after the warm-up in which transfers were pending and no receipt named
   * a new highest block. Late receipts of old blocks do not end a stall.
   */
  public double getLongestStallSeconds() {
    int warmupMillis = toMillis(window.warmupEndMicros());
    long pendingCount = 0;
    int stallMillis = 0;
    int longestMillis = 0;
    for (int millis = 0; millis < sentCountByMillis.length; millis++) {
      pendingCount += sentCountByMillis[millis] - savedCountByMillis[millis];
      boolean isStalled = millis >= warmupMillis && pendingCount > 0 && !progressMillis.get(millis);
      stallMillis = isStalled ? stallMillis + 1 : 0;
      longestMillis = Math.max(longestMillis, stallMillis);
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
    if (transfer.getSavedMicros() == 0) {
      latestSaveBySentMillis[sentMillis] = Integer.MAX_VALUE;
      return;
    }
    int savedMillis = toMillis(transfer.getSavedMicros());
    long latencyMicros = Math.max(0, transfer.getSavedMicros() - transfer.getSentMicros());
    savedCount++;
    savedCountByMillis[savedMillis]++;
    latestSaveBySentMillis[sentMillis] = Math.max(latestSaveBySentMillis[sentMillis], savedMillis);
    measuredSavedCount += window.isMeasured(transfer.getSavedMicros()) ? 1 : 0;
    latenciesByPoint.get(sentMillis / pointMillis).recordValue(latencyMicros);
    if (window.isMeasured(transfer.getSentMicros())) {
      savedLatencies.addLatency(transfer.gateway(), latencyMicros);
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
