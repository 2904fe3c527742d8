package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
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

  public double getWorstBankMillis(BankSet banks, double percentile) {
    return streamLatencies(banks)
        .mapToDouble(histogram -> getMillis(histogram, percentile))
        .max()
        .orElse(0);
  }

  private Stream<Histogram> streamLatencies(BankSet banks) {
    return Arrays.stream(banks.toArray()).mapToObj(latenciesByBank::get);
  }

  static double getMillis(Histogram histogram, double percentile) {
    return (double) histogram.getValueAtPercentile(percentile) / 1e3;
  }
}
