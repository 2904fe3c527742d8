package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.transport.api.Lane;

/** A rate limit applies to UDP, and not to TCP. All times are virtual. */
class ThrottledPathTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedLink link = new SimulatedLink(network, 40);

  @ParameterizedTest
  @CsvSource({
    "0.064, 500, CONTROL, 500",
    "0.064, 30000, CONTROL, 500",
    "0.25, 500, BATCH, 3000",
    "0.25, 500, BULK, 3000"
  })
  void movesToTcpAndStaysThereWhileTheLimitLasts(
      double megabits, int queueMillis, Lane lane, int messageLength) {
    network.runFor(1_000);
    link.configurePaths(path -> path.bottleneck = network.new Bottleneck(megabits, queueMillis));
    network.repeat(40, 300_000, () -> link.first.sendMessage(lane, messageLength));
    network.repeat(40, 300_000, () -> link.second.sendMessage(lane, messageLength));
    network.runFor(10_000);
    long fallbackCount = link.first.getStatistics().fallbacks();
    network.runFor(290_000);

    assertThat(link.second.measureAddedDelay(lane, 85)).isLessThan(50);
    assertThat(link.first.measureAddedDelay(lane, 85)).isLessThan(50);
    assertThat(link.second.measureAddedDelay(lane, 100)).isLessThan(4_000);
    assertThat(link.first.getStatistics().fallbacks()).isPositive().isEqualTo(fallbackCount);

    link.configurePaths(path -> path.bottleneck = null);
    network.runFor(15_000);
    assertThat(link.first.protocol.usesDatagrams()).isTrue();
    link.first.assertCompleteDelivery();
    link.second.assertCompleteDelivery();
  }

  @Test
  void returnsToUdpSoonAfterALongRateLimitEnds() {
    network.runFor(1_000);
    link.configurePaths(path -> path.bottleneck = network.new Bottleneck(0.064, 500));
    network.repeat(40, 300_000, () -> link.first.sendMessage(Lane.CONTROL, 500));
    network.repeat(40, 300_000, () -> link.second.sendMessage(Lane.CONTROL, 500));
    network.runFor(220_000);
    assertThat(link.first.protocol.usesDatagrams()).isFalse();

    link.configurePaths(path -> path.bottleneck = null);
    network.runFor(45_000);

    assertThat(link.first.protocol.usesDatagrams())
        .as("the link uses UDP 45 s after the limit has ended")
        .isTrue();
  }

  @Test
  void returnsToALongAndLossyPathAfterARateLimitEnds() {
    link.configurePaths(path -> path.delayMicros = 150_000);
    network.runFor(2_000);
    link.configurePaths(path -> path.bottleneck = network.new Bottleneck(0.064, 500));
    network.repeat(40, 100_000, () -> link.first.sendMessage(Lane.CONTROL, 500));
    network.runFor(60_000);
    assertThat(link.first.protocol.usesDatagrams()).isFalse();

    link.configurePaths(path -> path.bottleneck = null);
    link.configurePaths(path -> path.lossRate = 0.3);
    network.runFor(10_000);

    assertThat(link.first.protocol.usesDatagrams()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 30})
  void boundsTheProbesOfAllLinksOfANode(int linkCount) {
    var scheduler = new TrialScheduler();
    List<SimulatedLink> links = new ArrayList<>();
    for (int index = 0; index < linkCount; index++) {
      links.add(new SimulatedLink(network, 40, 0, scheduler));
    }
    network.runFor(1_000);
    for (SimulatedLink throttled : links) {
      throttled.first.path.bottleneck = network.new Bottleneck(0.064, 500);
      network.repeat(40, 80_000, () -> throttled.first.sendMessage(Lane.CONTROL, 500));
    }
    network.runFor(20_000);
    Map<Long, Integer> bytesBySecond = new HashMap<>();
    for (SimulatedLink throttled : links) {
      assertThat(throttled.first.protocol.usesDatagrams()).isFalse();
      throttled.first.path.observer =
          datagram ->
              bytesBySecond.merge(network.nowMicros / 1_000_000, datagram.length, Integer::sum);
    }
    network.runFor(40_000);

    assertThat(bytesBySecond.values()).isNotEmpty().allMatch(byteCount -> byteCount < 80_000);
    links.forEach(throttled -> throttled.first.path.bottleneck = null);
    network.runFor(2_000L * linkCount);
    assertThat(links).allMatch(restored -> restored.first.protocol.usesDatagrams());
  }

  @Test
  void keepsAnOverloadedPathWithAUsefulRate() {
    link.first.path.bottleneck = network.new Bottleneck(1.5, 100);
    link.first.sendPeakLoad(60_000);
    network.runFor(60_000);

    assertThat(link.first.getStatistics().queuedBytes()).isGreaterThan(1_000_000);
    assertThat(link.first.getStatistics().fallbacks()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsThePathWhileTheReceiverOffersNoWindow(boolean isPaused) {
    link.second.isReading = false;
    link.second.protocol.setReadingPaused(isPaused);
    link.first.saturateLane(Lane.BATCH, 20_000);
    network.runFor(20_000);

    assertThat(link.first.getStatistics().queuedBytes()).isPositive();
    assertThat(link.first.getStatistics().fallbacks()).isZero();
  }
}
