package org.zinnia.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.TransferRequest;

class WorkloadTest {
  private static final ClusterShape SHAPE = new ClusterShape(7, 100, 5000, 1);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.6, 1, 2})
  void samplesTheZipfDistribution(double exponent) {
    var sampler = new ZipfSampler(10, exponent);
    var random = new SplittableRandom(1);
    double[] counts = new double[10];
    IntStream.range(0, 2_000_000).forEach(_ -> counts[sampler.sampleIndex(random)]++);
    double weightSum =
        IntStream.rangeClosed(1, 10).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    for (int index = 0; index < 10; index++) {
      assertThat(counts[index])
          .isCloseTo(2e6 * Math.pow(index + 1, -exponent) / weightSum, withinPercentage(3));
    }
  }

  @Test
  void shardsTogetherSendTheRateFromTheirOwnGatewaysAndAccounts() throws IOException {
    var profile = LoadProfile.createSteady(10_000, 8, 2);
    long totalCount = 0;
    long measuredCount = 0;
    for (int index = 0; index < 3; index++) {
      var shard = new Shard(index, 3);
      var requests = listRequests(profile, shard);
      assertThat(requests)
          .isEqualTo(listRequests(profile, shard))
          .isSortedAccordingTo(Comparator.comparingLong(TransferRequest::offsetMicros))
          .allMatch(request -> request.gateway() % 3 == shard.index())
          .allMatch(
              request -> SHAPE.getBank(request.debitAccount()) == SHAPE.getBank(request.gateway()))
          .allMatch(
              request ->
                  Math.max(request.debitAccount(), request.creditAccount()) < SHAPE.accountCount());
      totalCount += requests.size();
      measuredCount +=
          requests.stream().filter(request -> request.offsetMicros() >= 2_000_000).count();
    }
    assertThat(measuredCount).isCloseTo(80_000, withinPercentage(2));
    // The ramp over the first 1.6 s of the warm-up omits half of 16,000 transfers.
    assertThat(totalCount).isCloseTo(92_000, withinPercentage(2));
  }

  @Test
  void appliesTheHotSharesAndBurstsAtTheSameMeanRate() throws IOException {
    var requests =
        listRequests(
            new LoadProfile(
                10_000, 10, 0, 0, 1, 0.4, 0.5, new LoadProfile.Burst(2, 0.5), 1, 0, null),
            Shard.ALL);
    assertThat(requests.size()).isCloseTo(100_000, withinPercentage(2));
    assertThat(requests).allMatch(request -> request.offsetMicros() % 2_000_000 <= 500_000);
    assertThat(requests.stream().filter(request -> SHAPE.getBank(request.gateway()) == 0).count())
        .isCloseTo(40_000, withinPercentage(3));
    assertThat(
            requests.stream()
                .filter(request -> request.debitAccount() == 0 || request.creditAccount() == 0)
                .count())
        .isCloseTo(50_000, withinPercentage(3));
  }

  private static List<TransferRequest> listRequests(LoadProfile profile, Shard shard)
      throws IOException {
    try (var workload = Workload.open(SHAPE, profile, shard.listGateways(SHAPE))) {
      return Stream.generate(workload::createNextRequest).takeWhile(Objects::nonNull).toList();
    }
  }
}
