package org.zinnia.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.LoadPeriod;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.ScenarioParser;
import org.zinnia.testbed.scenario.TransferRequest;
import org.zinnia.testbed.scenario.WanProfile;

class WorkloadTest {
  private static final ClusterShape SHAPE = new ClusterShape(7, 100, 5000, 1);

  @TempDir Path directory;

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
  void shardsTogetherSendTheRateFromTheirOwnGatewaysAndAccounts() {
    var profile = LoadProfile.createSteady(10_000, 8, 2, true);
    long totalCount = 0;
    long measuredCount = 0;
    for (int index = 0; index < 3; index++) {
      var shard = new Shard(index, 3, 1);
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
  void appliesTheHotSharesAndBurstsAtTheSameMeanRate() {
    var requests =
        listRequests(
            new LoadProfile(
                10_000,
                10,
                0,
                0,
                1,
                new LoadProfile.HotBanks(List.of(0.4), 100),
                0.5,
                new LoadProfile.Burst(2, 0.5),
                1,
                0,
                true,
                null),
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

  @Test
  void spreadsTheHotGatewaysOverTheShardsOfTheirRegion() throws IOException {
    var scenario = ScenarioParser.parseFile(Path.of("../scenarios/growth-concentrated.json"));
    var period = LoadPeriod.splitLoad(scenario).getFirst();
    List<Integer> allGateways = new ArrayList<>();
    double[] hotRateByRegion = new double[5];
    for (int index = 0; index < 31; index++) {
      int[] gateways = new Shard(index, 31, 5).listGateways(scenario);
      int[] hotGateways = Arrays.stream(gateways).filter(period::isHotGateway).toArray();
      assertThat(gateways).contains(index);
      assertThat(hotGateways.length).isIn(index % 5 < 2 ? List.of(2, 3) : List.of(0));
      hotRateByRegion[index % 5] += period.computeRate(hotGateways);
      Arrays.stream(gateways).forEach(allGateways::add);
    }
    assertThat(allGateways).hasSize(4000).doesNotHaveDuplicates();
    assertThat(hotRateByRegion)
        .containsExactly(new double[] {144_000, 111_000, 0, 0, 0}, within(0.01));
    assertThat(period.computeRate(Shard.ALL.listGateways(scenario)))
        .isCloseTo(300_000, within(0.01));
  }

  @Test
  void spreadsOnlyTheBusyBankOfATraceOverTheShards() throws IOException {
    Files.writeString(
        directory.resolve("trace.csv"),
        "time_us,gateway,debit_account,credit_account,amount\n"
            + "0,1,1,0,1\n".repeat(LoadProfile.BUSY_BANK_RATE)
            + "0,0,0,1,1\n".repeat(LoadProfile.BUSY_BANK_RATE + 1)
            + "1000000,1,1,0,1\n");
    var scenario = parseScenario("\"load\": {\"trace\": \"trace.csv\"}");

    for (int index = 0; index < 7; index++) {
      int[] banks =
          Arrays.stream(new Shard(index, 7, 1).listGateways(scenario))
              .map(scenario.shape()::getBank)
              .distinct()
              .toArray();
      assertThat(banks).containsOnly(0, index);
    }
  }

  @Test
  void changesTheRateAndTheHotBanksAtAnEvent() throws IOException {
    var scenario =
        parseScenario(
            """
            "load": {"rate": 10000, "duration_s": 10, "bank_shares": [0.5], "hot_gateway_count": 2},
            "events": [{"at_s": 5, "action": "change-load", "rate": 20000, "hot_banks": [3]}]
            """);
    var byPeriod =
        listRequests(scenario, Shard.ALL).stream()
            .collect(
                Collectors.partitioningBy(
                    request -> request.offsetMicros() >= 5_000_000,
                    Collectors.mapping(TransferRequest::gateway, Collectors.toList())));

    assertThat(byPeriod.get(false).size()).isCloseTo(50_000, withinPercentage(2));
    assertThat(byPeriod.get(true).size()).isCloseTo(100_000, withinPercentage(2));
    assertThat(byPeriod.get(false)).filteredOn(gateway -> gateway % 7 == 0).containsOnly(0, 7);
    assertThat(byPeriod.get(true))
        .filteredOn(gateway -> gateway % 7 == 3)
        .containsOnly(3, 10)
        .hasSizeBetween(48_500, 51_500);
  }

  @Test
  void separatesFilesWithOver100RowsFromTheOtherTransfers() throws IOException {
    Files.writeString(
        directory.resolve("trace.csv"),
        "time_us,gateway,debit_account,credit_account,amount\n"
            + "5,1,1,2,3\n5,2,2,1,3\n".repeat(100)
            + "5,1,1,2,3\n6,1,1,2,3\n");
    var scenario =
        parseScenario(
            """
            "load": {"trace": "trace.csv"},
            "events": [{"at_s": 0, "action": "send-file", "gateway": 3, "row_count": 500}]
            """);

    assertThat(Workload.openAll(scenario, new int[] {1, 2, 3}, 1))
        .extracting(Workload::isBulk, workload -> drainWorkload(workload).size())
        .containsExactly(tuple(false, 101), tuple(true, 101), tuple(true, 500));
    assertThat(Workload.openAll(scenario, new int[] {2}, 1))
        .extracting(Workload::isBulk, workload -> drainWorkload(workload).size())
        .containsExactly(tuple(false, 100));
  }

  private Scenario parseScenario(String loadAndEvents) throws IOException {
    return ScenarioParser.parseFile(
        Files.writeString(
            directory.resolve("scenario.json"),
            """
            {"replicas": 7, "gateways": 100, "accounts": 5000, "opening_balance": 1, %s}
            """
                .formatted(loadAndEvents)));
  }

  private static List<TransferRequest> listRequests(LoadProfile profile, Shard shard) {
    return listRequests(
        new Scenario(SHAPE, WanProfile.NONE, 1, profile, 0, false, List.of()), shard);
  }

  private static List<TransferRequest> listRequests(Scenario scenario, Shard shard) {
    return drainWorkload(Workload.openAll(scenario, shard.listGateways(scenario), 1).getFirst());
  }

  private static List<TransferRequest> drainWorkload(Workload workload) {
    List<TransferRequest> requests = new ArrayList<>();
    try (workload) {
      for (var next = workload.createNextRequest();
          next != null;
          next = workload.createNextRequest()) {
        requests.add(next);
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    return requests;
  }
}
