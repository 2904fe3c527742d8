package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.transport.api.Lane;
import org.zinnia.transport.api.LinkLoad;

/** A node sends its batches to twelve peers, and blocks to four others. All times are virtual. */
class BulkRateLimitTest {
  private static final int[] ROUND_TRIPS_MILLIS = {20, 70, 80, 220, 120};
  private static final int LINK_COUNT = 16;
  private static final int CATCH_UP_COUNT = 4;
  private static final int BATCH_LENGTH = 53_000;
  private static final int BLOCK_LENGTH = 400_000;
  private static final int DURATION_MILLIS = 8_000;
  private static final long INTERVAL_BATCH_BYTES =
      5L * (LINK_COUNT - CATCH_UP_COUNT) * BATCH_LENGTH;

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final BulkRateLimit limit = new BulkRateLimit();
  private final long[] addedBytes = new long[CATCH_UP_COUNT];
  private final long[] sentBytes = new long[CATCH_UP_COUNT];

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delaysBatchesAtAShortQueueOnlyWithoutTheLimit(boolean hasLimit) {
    var device = network.new Bottleneck(260, 20);
    List<SimulatedLink> links = createLinks(device);
    List<SimulatedLink> voters = links.subList(CATCH_UP_COUNT, LINK_COUNT);
    network.runFor(1_000);
    network.repeat(
        40,
        DURATION_MILLIS,
        () -> voters.forEach(link -> link.first.sendMessage(Lane.BATCH, BATCH_LENGTH)));
    network.repeat(10, DURATION_MILLIS, () -> addBlocks(links));
    if (hasLimit) {
      network.repeat(UplinkLimit.UPDATE_INTERVAL_MILLIS, DURATION_MILLIS, () -> limitRates(links));
    }
    network.runFor(DURATION_MILLIS);

    double delayMillis =
        voters.stream().mapToDouble(BulkRateLimitTest::measureLateDelay).average().orElseThrow();
    double megabits =
        links.stream().mapToDouble(link -> link.second.measureMegabits(Lane.BULK, 4_000)).sum();
    assertThat(delayMillis).isBetween(hasLimit ? 0.0 : 400, hasLimit ? 80.0 : 10_000);
    // The batches leave about 120 Mbit/s.
    assertThat(megabits).isGreaterThan(50);
  }

  @Test
  void decreasesOnlyBesideManyBatchesAndIfHalfOfTheSeatsShowCongestion() {
    assertThat(limit.updateRate(15, 31, INTERVAL_BATCH_BYTES, 1 << 20)).isInfinite();
    assertThat(limit.updateRate(30, 31, 100_000, 1 << 20)).isInfinite();
    assertThat(limit.updateRate(16, 31, INTERVAL_BATCH_BYTES, 1 << 20)).isBetween(2e6, 3e6);
  }

  @Test
  void endsWithinTwentySecondsAfterTheCongestion() {
    double bytesPerSecond = limit.updateRate(30, 31, INTERVAL_BATCH_BYTES, 0);
    assertThat(bytesPerSecond).isEqualTo(512 << 10);

    for (int count = 0; count < 20_000 / UplinkLimit.UPDATE_INTERVAL_MILLIS; count++) {
      bytesPerSecond = limit.updateRate(0, 31, INTERVAL_BATCH_BYTES, 0);
    }

    assertThat(bytesPerSecond).isInfinite();
  }

  /** Returns the mean delay that queues add to the batches of the second half, in milliseconds. */
  private static double measureLateDelay(SimulatedLink link) {
    return link.second.getDeliveries(Lane.BATCH).stream()
        .filter(delivery -> delivery.sentMicros() > 5_000_000)
        .mapToDouble(delivery -> (delivery.delayMicros() - link.first.path.delayMicros) / 1e3)
        .average()
        .orElseThrow();
  }

  private List<SimulatedLink> createLinks(SimulatedNetwork.Bottleneck device) {
    var pacer = new UplinkPacer();
    List<SimulatedLink> links =
        IntStream.range(0, LINK_COUNT)
            .map(index -> ROUND_TRIPS_MILLIS[index % ROUND_TRIPS_MILLIS.length])
            .mapToObj(millis -> new SimulatedLink(network, millis, 0, new TrialScheduler(), pacer))
            .toList();
    links.forEach(link -> link.first.path.bottleneck = device);
    return links;
  }

  private void addBlocks(List<SimulatedLink> links) {
    for (int index = 0; index < CATCH_UP_COUNT; index++) {
      SimulatedLink.End sender = links.get(index).first;
      if (sender.protocol.getQueuedBytes(Lane.BULK) < 2 * BLOCK_LENGTH) {
        sender.sendMessage(Lane.BULK, BLOCK_LENGTH);
        addedBytes[index] += BLOCK_LENGTH;
      }
    }
  }

  private void limitRates(List<SimulatedLink> links) {
    List<LinkProtocol> protocols = links.stream().map(link -> link.first.protocol).toList();
    long congestedCount =
        protocols.stream()
            .filter(
                protocol ->
                    protocol.getLoad(network.nowMicros) != LinkLoad.NORMAL
                        || protocol.hasQueueLoss(network.nowMicros))
            .count();
    long bulkByteCount = 0;
    for (int index = 0; index < CATCH_UP_COUNT; index++) {
      long totalBytes = addedBytes[index] - protocols.get(index).getQueuedBytes(Lane.BULK);
      bulkByteCount = Math.max(bulkByteCount, totalBytes - sentBytes[index]);
      sentBytes[index] = totalBytes;
    }
    double bytesPerSecond =
        limit.updateRate(congestedCount, LINK_COUNT + 1, INTERVAL_BATCH_BYTES, bulkByteCount);
    var rates = new DataRates(Double.POSITIVE_INFINITY, bytesPerSecond);
    protocols.forEach(protocol -> protocol.setDataRates(rates));
  }
}
