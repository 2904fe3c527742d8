package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkLoad;

/** The window, the pacing and the priorities at a bottleneck. All rates are in virtual time. */
class CongestionTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);

  @ParameterizedTest
  @CsvSource({"20,0", "300,0.03"})
  void fillsALinkWithBulkDataWithoutFillingItsQueue(int roundTripMillis, double lossRate) {
    var link = createLink(roundTripMillis, network.new Bottleneck(100, 200));
    link.configurePaths(path -> path.lossRate = lossRate);
    link.first.saturateLane(Lane.BULK, 12_000);
    link.first.sendPeakLoad(12_000);
    network.runFor(12_000);

    assertThat(link.second.measureMegabits(Lane.BULK, 6_000)).isGreaterThan(85);
    assertThat(link.second.measureAddedDelay(Lane.CONTROL, 50))
        .isLessThan(roundTripMillis / 8 + 20);
  }

  @ParameterizedTest
  @CsvSource({"0", "1500"})
  void givesBulkDataATenthAndControlMessagesPrecedence(int maximumDatagramLength) {
    var link = createLink(40, network.new Bottleneck(40, 20));
    link.configurePaths(path -> path.maximumDatagramLength = maximumDatagramLength);
    network.runFor(2_000);
    network.repeat(20, 10_000, () -> link.first.sendMessage(Lane.REQUIRED, 250_000));
    network.repeat(20, 10_000, () -> link.first.sendMessage(Lane.BULK, 100_000));
    network.repeat(20, 10_000, () -> link.first.sendMessage(Lane.CONTROL, 200));
    network.runFor(10_000);

    double bulkMegabits = link.second.measureMegabits(Lane.BULK, 5_000);
    double requiredMegabits = link.second.measureMegabits(Lane.REQUIRED, 5_000);
    assertThat(bulkMegabits / (bulkMegabits + requiredMegabits)).isBetween(0.08, 0.15);
    assertThat(link.second.measureAddedDelay(Lane.CONTROL, 90)).isLessThan(30);
  }

  @Test
  void keepsGoodputAtCapacityWhenOverloaded() {
    var bottleneck = network.new Bottleneck(18, 100);
    var links = startPeakLinks(bottleneck);
    network.runFor(30_000);

    assertThat(measureGoodput(links)).isGreaterThan(16);
    assertThat(bottleneck.droppedCount).isBetween(1L, bottleneck.packetCount / 12);
  }

  @ParameterizedTest
  @CsvSource({"50,19", "27,3"})
  void leavesTheRestOfABottleneckToTcp(int megabits, int minimumTcpMegabits) {
    var bottleneck = network.new Bottleneck(megabits, 100);
    var links = startPeakLinks(bottleneck);
    var competitor = new RenoFlow(network, bottleneck, 80);
    network.runFor(30_000);

    assertThat(measureGoodput(links)).isGreaterThan(20.5);
    assertThat(competitor.deliveredBytes * 8 / 30e6).isGreaterThan(minimumTcpMegabits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesTheUplinkWithPeersThatHideCongestionOnlyUnderItsLimit(boolean hasLimit) {
    var bottleneck = network.new Bottleneck(50, 100);
    var links = Stream.generate(() -> createLink(40, bottleneck)).limit(6).toList();
    links.forEach(link -> link.first.sendPeakLoad(12_000));
    for (SimulatedLink faulty : links.subList(0, 2)) {
      faulty.first.path.hidesCongestion = true;
      network.repeat(20, 12_000, () -> faulty.first.sendMessage(Lane.REQUIRED, 100_000));
    }
    links.getLast().first.saturateLane(Lane.BULK, 12_000);
    if (hasLimit) {
      limitUplink(links, 12_000);
    }
    network.runFor(12_000);

    // An equal share of what the batches leave is 12 Mbit/s.
    double megabits = links.getLast().second.measureMegabits(Lane.BULK, 6_000);
    assertThat(megabits).isBetween(hasLimit ? 6.0 : 0, hasLimit ? 20.0 : 2);
  }

  @Test
  void fillsAnIdleUplinkWithACatchUpAndLeavesMostOfItToTcp() {
    var bottleneck = network.new Bottleneck(100, 100);
    var links = Stream.generate(() -> createLink(20, bottleneck)).limit(3).toList();
    links.getLast().first.saturateLane(Lane.BULK, 25_000);
    limitUplink(links, 25_000);
    network.runFor(8_000);
    assertThat(links.getLast().second.measureMegabits(Lane.BULK, 2_000)).isGreaterThan(85);
    var competitor = new RenoFlow(network, bottleneck, 20);
    network.runFor(7_000);
    long startBytes = competitor.deliveredBytes;
    network.runFor(10_000);

    assertThat((competitor.deliveredBytes - startBytes) * 8 / 10e6).isGreaterThan(92);
    assertThat(links.getLast().second.measureMegabits(Lane.BULK, 15_000)).isPositive();
  }

  @Test
  void backsOffAtABottleneckWithoutAQueue() {
    var bottleneck = network.new Bottleneck(50, 3);
    var link = createLink(80, bottleneck);
    link.first.saturateLane(Lane.BULK, 10_000);
    network.runFor(10_000);

    assertThat(link.second.measureMegabits(Lane.BULK, 3_000)).isGreaterThan(33);
    assertThat(bottleneck.droppedCount).isLessThan(bottleneck.packetCount / 5);
  }

  @ParameterizedTest
  @CsvSource({"50,0.03,NORMAL", "1.5,0,BACKLOGGED"})
  void reportsWhetherItKeepsUpWithBatches(double megabits, double lossRate, LinkLoad expected) {
    var link = createLink(80, network.new Bottleneck(megabits, 100));
    link.configurePaths(path -> path.lossRate = lossRate);
    link.first.sendPeakLoad(10_000);
    network.runFor(9_000);

    assertThat(link.first.protocol.getLoad(network.nowMicros)).isEqualTo(expected);
  }

  @Test
  void reportsAQueueButNoBacklogWhileAnotherFlowFillsThePath() {
    var bottleneck = network.new Bottleneck(20, 200);
    var link = createLink(20, bottleneck);
    link.first.sendPeakLoad(10_000);
    network.runFor(1_000);
    var competitor = new RenoFlow(network, bottleneck, 20);
    network.runFor(8_000);

    assertThat(competitor.deliveredBytes).isPositive();
    assertThat(link.first.protocol.getLoad(network.nowMicros)).isEqualTo(LinkLoad.QUEUED);
  }

  private SimulatedLink createLink(int roundTripMillis, SimulatedNetwork.Bottleneck bottleneck) {
    var link = new SimulatedLink(network, roundTripMillis);
    link.first.path.bottleneck = bottleneck;
    return link;
  }

  private void limitUplink(List<SimulatedLink> links, long durationMillis) {
    var limit = new UplinkLimit();
    var protocols = links.stream().map(link -> link.first.protocol).toList();
    network.repeat(
        UplinkLimit.UPDATE_INTERVAL_MILLIS,
        durationMillis,
        () -> {
          long queuedCount =
              protocols.stream()
                  .filter(protocol -> protocol.getLoad(network.nowMicros) != LinkLoad.NORMAL)
                  .count();
          double bytesPerSecond = limit.updateRate(queuedCount, links.size() + 1);
          var rates = new DataRates(bytesPerSecond, Double.POSITIVE_INFINITY);
          protocols.forEach(protocol -> protocol.setDataRates(rates));
        });
  }

  /** Ten links offer 21.3 Mbit/s. */
  private List<SimulatedLink> startPeakLinks(SimulatedNetwork.Bottleneck bottleneck) {
    var links = Stream.generate(() -> createLink(80, bottleneck)).limit(10).toList();
    links.forEach(link -> link.first.sendPeakLoad(30_000));
    return links;
  }

  private static double measureGoodput(List<SimulatedLink> links) {
    return links.stream()
        .mapToDouble(
            link ->
                link.second.measureMegabits(Lane.BATCH, 5_000)
                    + link.second.measureMegabits(Lane.CONTROL, 5_000))
        .sum();
  }
}
