package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.scenario.ClusterShape;

/** The latencies of the measured transfers, by the bank of their gateway. */
public final class BankLatencies {
  private final ClusterShape shape;

  private final List<Histogram> latenciesByBank;

  BankLatencies(ClusterShape shape, int significantDigitCount) {
    this.shape = shape;
    latenciesByBank =
        Stream.generate(() -> new Histogram(significantDigitCount))
            .limit(shape.replicaCount())
            .toList();
  }

  void addLatency(int gateway, long latencyMicros) {

    latenciesByBank.get(shape.getBank(gateway)).recordValue(latencyMicros);
  }

  public long getCount() {
    return latenciesByBank.stream().mapToLong(Histogram::getTotalCount).sum();
  }

  public double getMillis(BankSet banks, double percentile) {
    Histogram latencies =
        new Histogram(latenciesByBank.getFirst().getNumberOfSignificantValueDigits());
    streamLatencies(banks).forEach(latencies::add);
    return getMillis(latencies, percentile);
  }

  public long getCount(int bank) {
    return latenciesByBank.get(bank).getTotalCount();
  }

  public double getMillis(int bank, double percentile) {
    return getMillis(latenciesByBank.get(bank), percentile);
  }

  /** Returns null if none of {@code banks} has a latency. */
  public @Nullable Integer findWorstBank(BankSet banks, double percentile) {
    return Arrays.stream(banks.toArray())
        .filter(bank -> getCount(bank) > 0)
        .boxed()
        .max(Comparator.comparingDouble(bank -> getMillis(bank, percentile)))
        .orElse(null);
  }

  private Stream<Histogram> streamLatencies(BankSet banks) {
    return Arrays.stream(banks.toArray()).mapToObj(latenciesByBank::get);
  }

  static double getMillis(Histogram histogram, double percentile) {
    return (double) histogram.getValueAtPercentile(percentile) / 1e3;
  }
}
