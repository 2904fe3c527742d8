package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.transport.api.Lane;

/** Links at 300,000 transfers a second, with pauses of either end. All times are virtual. */
class HighRateTest {
  private static final int BATCH_LENGTH = 54_000;
  private static final int BUSY_BYTES_PER_SECOND = 3_600_000;

  private final SimulatedNetwork network = new SimulatedNetwork(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overflowsTheDeviceQueueAfterAPauseOnlyWithoutASharedPacer(boolean isShared) {
    var device = network.new Bottleneck(720, 30);
    var pacer = new UplinkPacer();
    List<SimulatedLink> links = createLinks(device, isShared ? () -> pacer : UplinkPacer::new);
    network.runFor(500);
    broadcastBatches(links, 50);
    network.runFor(120);
    for (int count = 0; count < 3; count++) {
      links.forEach(link -> link.first.sendMessage(Lane.BATCH, BATCH_LENGTH));
    }
    broadcastBatches(links, 20);
    network.runFor(500);

    links.forEach(link -> link.second.assertCompleteDelivery());
    assertThat(device.droppedCount == 0).isEqualTo(isShared);
    assertThat(links.getFirst().second.measureAddedDelay(Lane.CONTROL, 90) < 5).isEqualTo(isShared);
  }

  @Test
  void raisesTheSharedRateToAnyLoad() {
    var pacer = new UplinkPacer();
    List<SimulatedLink> links = createLinks(null, () -> pacer);
    network.runFor(500);
    links.forEach(link -> link.first.sendBatches(BUSY_BYTES_PER_SECOND, 1_500));
    network.runFor(1_600);

    links.forEach(link -> link.second.assertCompleteDelivery());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.005, 0.03})
  void followsAStepInLoadOnALongPath(double lossRate) {
    var link = createLongLink(lossRate);
    link.first.sendBatches(BUSY_BYTES_PER_SECOND, 5_000);
    network.runFor(6_000);

    link.second.assertCompleteDelivery();
    assertThat(link.second.measureAddedDelay(Lane.BATCH, 97)).isLessThan(50);
  }

  @Test
  void keepsItsWindowAndItsLossEstimateWhenPausesOverflowThePeersSocket() {
    var link = createLongLink(0.005);
    link.first.sendBatches(BUSY_BYTES_PER_SECOND, 10_000);
    network.repeat(2_000, 10_000, () -> link.second.pauseProcess(120));
    network.runFor(11_000);

    link.second.assertCompleteDelivery();
    assertThat(link.first.getStatistics().retransmittedSegments()).isGreaterThan(300);
    assertThat(link.first.getStatistics().lossRate()).isLessThan(0.01);
    assertThat(link.first.getStatistics().windowReductions()).isZero();
  }

  @Test
  void staysOnUdpWithAPeerThatRunsAQuarterOfTheTime() {
    var link = createLongLink(0.005);
    link.first.sendBatches(25 * BATCH_LENGTH, 10_000);
    link.second.sendBatches(25 * BATCH_LENGTH, 10_000);
    network.repeat(100, 10_000, () -> link.second.pauseProcess(75));
    network.runFor(11_000);

    for (var end : List.of(link.first, link.second)) {
      end.assertCompleteDelivery();
      assertThat(end.getStatistics().fallbacks()).isZero();
      assertThat(end.getStatistics().windowReductions()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 80, 220})
  void sendsBulkDataOnlyAsFastAsAPeriodicallyPausedPeerReceivesIt(int roundTripMillis) {
    var link = new SimulatedLink(network, roundTripMillis);
    link.first.saturateLane(Lane.BULK, 10_000);
    network.repeat(100, 6_000, () -> link.second.pauseProcess(75));
    network.runFor(6_000);
    var statistics = link.first.getStatistics();

    assertThat(link.second.measureMegabits(Lane.BULK, 2_000)).isGreaterThan(14);
    assertThat(statistics.retransmittedSegments()).isLessThan(statistics.sentPackets() / 6);
    network.runFor(4_000);
    assertThat(link.second.measureMegabits(Lane.BULK, 9_000)).isGreaterThan(60);
    assertThat(link.first.getStatistics().fallbacks()).isZero();
  }

  private SimulatedLink createLongLink(double lossRate) {
    var link = new SimulatedLink(network, 300);
    link.configurePaths(path -> path.lossRate = lossRate);
    network.runFor(2_000);
    return link;
  }

  private List<SimulatedLink> createLinks(
      SimulatedNetwork.Bottleneck device, Supplier<UplinkPacer> pacers) {
    List<SimulatedLink> links =
        Stream.generate(() -> new SimulatedLink(network, 80, 0, new TrialScheduler(), pacers.get()))
            .limit(30)
            .toList();
    links.forEach(link -> link.first.path.bottleneck = device);
    return links;
  }

  private void broadcastBatches(List<SimulatedLink> links, int batchCount) {
    for (int count = 0; count < batchCount; count++) {
      links.forEach(link -> link.first.sendMessage(Lane.BATCH, BATCH_LENGTH));
      network.runFor(10);
      links.forEach(link -> link.first.sendMessage(Lane.CONTROL, 300));
      network.runFor(30);
    }
  }
}
