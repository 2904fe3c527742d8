package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.transport.api.Lane;

/** Delivery, repair and path selection. All times are virtual. */
class LinkProtocolTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 12));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void deliversEveryMessageOnceUnderChangingFaults(int seed) {
    var seededNetwork = new SimulatedNetwork(seed);
    seededNetwork.packetLength += 50 * (seed % 3);
    Random random = seededNetwork.random;
    var link = new SimulatedLink(seededNetwork, 1 + random.nextInt(400));
    for (var end : List.of(link.first, link.second)) {
      seededNetwork.repeat(
          15,
          12_000,
          () ->
              end.sendMessage(
                  Lane.values()[random.nextInt(Lane.values().length)],
                  SimulatedLink.MINIMUM_MESSAGE_LENGTH + random.nextInt(1 << random.nextInt(19))));
      seededNetwork.repeat(1_900, 12_000, () -> changeConditions(end, random));
    }

    seededNetwork.runFor(12_000);
    for (var end : List.of(link.first, link.second)) {
      end.isReading = true;
      end.protocol.setReadingPaused(false);
      end.readMessages();
    }
    // The last conditions stay, and 40% loss leaves only the minimum window.
    seededNetwork.runFor(600_000);

    for (var end : List.of(link.first, link.second)) {
      end.assertCompleteDelivery();
      assertThat(end.getStatistics().invalidPackets()).isZero();
      assertThat(end.getStatistics().queuedBytes()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"1348,1372", "1400,1424", "1448,1472"})
  void fillsDatagramsUpToItsPacketLength(int packetLength, int datagramLength) {
    network.packetLength = packetLength;
    var link = new SimulatedLink(network, 80);
    link.configurePaths(path -> path.lossRate = 0.01);
    link.configurePaths(path -> path.maximumDatagramLength = datagramLength);
    runPeakLoad(link, 1_000);
    int[] longestLength = {0};
    link.first.path.observer = each -> longestLength[0] = Math.max(longestLength[0], each.length);

    runPeakLoad(link, 1_000);

    assertThat(longestLength[0]).isEqualTo(datagramLength);
    assertThat(link.first.getStatistics().fallbacks()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0.005,0", "0.03,0", "0.03,5"})
  void hidesRandomLossWithoutARoundTrip(double lossRate, int reorderMillis) {
    var link = new SimulatedLink(network, 300);
    link.configurePaths(path -> path.lossRate = lossRate);
    link.configurePaths(path -> path.reorderMicros = reorderMillis * 1000L);
    runPeakLoad(link, 30_000);

    assertThat(link.second.measureAddedDelay(Lane.BATCH, 99)).isLessThan(2 + reorderMillis);
    assertThat(link.second.measureAddedDelay(Lane.CONTROL, 99)).isLessThan(20);
    assertThat(link.second.getStatistics().recoveredSegments()).isGreaterThan(10);
    assertThat(link.first.getStatistics().lossRate()).isBetween(lossRate / 2, lossRate * 1.5);
    assertThat(link.first.getStatistics().windowReductions()).isZero();
  }

  @Test
  void repairsABurstWithoutDelayingLaterBatches() {
    var link = new SimulatedLink(network, 300);
    link.configurePaths(path -> path.lossRate = 0.03);
    link.configurePaths(path -> path.burstMicros = 10_000);
    runPeakLoad(link, 30_000);

    assertThat(link.first.getStatistics().retransmittedSegments()).isPositive();
    assertThat(link.second.measureAddedDelay(Lane.BATCH, 94)).isLessThan(2);
    assertThat(link.second.measureAddedDelay(Lane.BATCH, 99)).isLessThan(400);
    assertThat(link.second.measureAddedDelay(Lane.CONTROL, 90)).isLessThan(50);
    assertThat(link.first.getStatistics().fallbacks()).isZero();
  }

  @Test
  void stopsSendingRedundancyOnALossFreePath() {
    var link = new SimulatedLink(network, 20);
    runPeakLoad(link, 45_000);
    long redundantCount = link.first.getStatistics().redundantFrames();
    runPeakLoad(link, 2_000);

    assertThat(link.first.getStatistics().redundantFrames()).isPositive().isEqualTo(redundantCount);
    assertThat(link.first.getStatistics().retransmittedSegments()).isZero();
  }

  @Test
  void repairsTheLossOfTheLastPackets() {
    var link = new SimulatedLink(network, 100);
    network.runFor(1_000);
    link.first.path.lossRate = 1;
    link.first.sendMessage(Lane.BATCH, 9_000);
    link.first.path.lossRate = 0;
    network.runFor(250);

    link.second.assertCompleteDelivery();
    assertThat(link.first.getStatistics().retransmittedSegments()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,1500", "1000,1000"})
  void fallsBackToTcpAndReturns(int forwardLengthLimit, int backwardLengthLimit) {
    var link = new SimulatedLink(network, 80);
    link.first.sendPeakLoad(20_000);
    link.second.sendPeakLoad(20_000);
    network.runFor(2_000);
    assertThat(link.first.protocol.usesDatagrams()).isTrue();

    link.first.path.maximumDatagramLength = forwardLengthLimit;
    link.second.path.maximumDatagramLength = backwardLengthLimit;
    network.runFor(forwardLengthLimit == 0 ? 1_300 : 8_000);
    assertThat(link.first.protocol.usesDatagrams()).isFalse();
    assertThat(link.second.protocol.usesDatagrams()).isFalse();
    int deliveredCount = link.second.getDeliveries(Lane.BATCH).size();
    network.runFor(2_000);
    assertThat(link.second.getDeliveries(Lane.BATCH)).hasSizeGreaterThan(deliveredCount + 45);

    link.configurePaths(path -> path.maximumDatagramLength = 1_500);
    network.runFor(6_000);
    long streamBytes = link.first.streamBytes;
    network.runFor(15_000);
    assertThat(link.first.streamBytes).isEqualTo(streamBytes);
    assertThat(link.first.getStatistics().fallbacks()).isOne();
    link.first.assertCompleteDelivery();
    link.second.assertCompleteDelivery();
  }

  @Test
  void keepsAnIdleLossyPathInUse() {
    var link = new SimulatedLink(network, 300);
    link.configurePaths(path -> path.lossRate = 0.05);
    network.runFor(1_800_000);

    assertThat(link.first.protocol.usesDatagrams()).isTrue();
    assertThat(link.first.getStatistics().fallbacks()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0", "1500"})
  void boundsWhatAPeerThatDoesNotReadHolds(int maximumDatagramLength) {
    var link = new SimulatedLink(network, 20);
    link.configurePaths(path -> path.maximumDatagramLength = maximumDatagramLength);
    link.second.isReading = false;
    int acceptedCount = 0;
    for (int attempt = 0; attempt < 200; attempt++) {
      acceptedCount += link.first.sendMessage(Lane.BATCH, 100_000) ? 1 : 0;
      network.runFor(20);
    }

    // The receiver's window holds 5.4 MB, and the sender's queue 4.2 MB.
    assertThat(acceptedCount).isBetween(90, 97);
    assertThat(link.first.sendMessage(Lane.CONTROL, 100)).isTrue();
    link.second.isReading = true;
    link.second.readMessages();
    network.runFor(2_000);
    link.second.assertCompleteDelivery();
  }

  @Test
  void sendsNothingToAPeerThatHasPausedReading() {
    var link = new SimulatedLink(network, 20);
    network.runFor(1_000);
    link.second.protocol.setReadingPaused(true);
    link.first.sendMessage(Lane.CONTROL, 100);
    network.runFor(100);
    long sentBytes = link.first.getStatistics().sentPacketBytes();

    link.first.sendMessage(Lane.CONTROL, 1_000_000);
    network.runFor(2_000);

    assertThat(link.first.getStatistics().sentPacketBytes() - sentBytes).isLessThan(10_000);

    link.second.protocol.setReadingPaused(false);
    network.runFor(3_000);

    link.second.assertCompleteDelivery();
  }

  @Test
  void continuesAcrossAKeyRotation() {
    long rotationNumber = 1L << PacketCipher.KEY_PHASE_SHIFT;
    var link = new SimulatedLink(network, 80, rotationNumber - 300);
    link.configurePaths(path -> path.reorderMicros = 30_000);
    runPeakLoad(link, 3_000);

    assertThat(link.second.getStatistics().receivedPackets()).isGreaterThan(600);
    assertThat(link.second.getStatistics().invalidPackets()).isZero();
  }

  @Test
  void dropsAndCountsReplayedReflectedAndAlteredDatagrams() {
    var link = new SimulatedLink(network, 20);
    List<byte[]> captured = new ArrayList<>();
    link.first.path.observer = captured::add;
    runPeakLoad(link, 1_000);
    link.first.path.lossRate = 1;
    List<byte[]> replayed = List.copyOf(captured);
    link.first.sendMessage(Lane.CONTROL, 100);
    byte[] undelivered = captured.getLast();
    long receivedCount = link.second.getStatistics().receivedPackets();

    replayed.subList(0, 100).forEach(link.second::receiveDatagram);
    assertThat(link.second.getStatistics().replayedPackets()).isEqualTo(100);

    for (int index = 0; index < undelivered.length; index++) {
      byte[] altered = undelivered.clone();
      altered[index] ^= (byte) 0x80;
      link.second.receiveDatagram(altered);
      link.second.receiveDatagram(Arrays.copyOf(undelivered, index));
    }
    var statistics = link.second.getStatistics();
    assertThat(statistics.invalidPackets() + statistics.replayedPackets())
        .isEqualTo(100 + 2L * undelivered.length);
    assertThat(statistics.receivedPackets()).isEqualTo(receivedCount);
    assertThat(link.first.protocol.receiveDatagram(undelivered, undelivered.length, 0)).isFalse();

    link.second.receiveDatagram(undelivered);
    link.second.assertCompleteDelivery();
  }

  private void runPeakLoad(SimulatedLink link, long durationMillis) {
    network.runFor(1_000);
    link.first.sendPeakLoad(durationMillis);
    link.second.sendPeakLoad(durationMillis);
    network.runFor(durationMillis + 2_000);
    link.first.assertCompleteDelivery();
    link.second.assertCompleteDelivery();
  }

  private static void changeConditions(SimulatedLink.End end, Random random) {
    var path = end.path;
    path.lossRate = new double[] {0.001, 0.03, 0.03, 0.1, 0.4}[random.nextInt(5)];
    path.burstMicros = random.nextInt(3) == 0 ? 1 + random.nextInt(100_000) : 0;
    path.reorderMicros = random.nextBoolean() ? random.nextInt(80_000) : 0;
    path.duplicationRate = random.nextBoolean() ? 0.2 : 0;
    path.maximumDatagramLength = new int[] {0, 900, 1_500, 1_500, 1_500, 1_500}[random.nextInt(6)];
    end.isReading = random.nextInt(5) > 0;
    end.protocol.setReadingPaused(!end.isReading);
    end.readMessages();
  }
}
