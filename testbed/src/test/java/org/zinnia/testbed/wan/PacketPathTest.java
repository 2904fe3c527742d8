package org.zinnia.testbed.wan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.testbed.scenario.WanProfile;

class PacketPathTest {
  private static final int PACKET_COUNT = 400_000;

  @TempDir Path directory;

  @Test
  void dropsAndDelaysEachPacketIndependently() throws IOException {
    // Banks 3 and 4 are in the regions with a round trip of 300 ms, 5% jitter and 3% loss.
    long[] arrivals = sendEachMillisecond(createPath(WanProfile.load("heavy-loss", directory)));

    assertThat(countLosses(arrivals)).isBetween(11_500L, 12_500L);
    assertThat(countOutages(arrivals)).isGreaterThan(11_000);
    assertThat(
            IntStream.range(0, PACKET_COUNT)
                .filter(index -> arrivals[index] != PacketPath.LOST)
                .allMatch(index -> Math.abs(arrivals[index] - index * 1000L - 150_000) <= 7_500))
        .isTrue();
  }

  @Test
  void dropsTheSameShareInBurstsOfTheGivenLength() throws IOException {
    long[] arrivals = sendEachMillisecond(createPath(loadProfile(3, "\"loss_burst_ms\": 10")));

    assertThat(countLosses(arrivals)).isBetween(10_500L, 13_500L);
    assertThat((double) countLosses(arrivals) / countOutages(arrivals)).isBetween(9.0, 12.0);
  }

  @Test
  void queuesFor100MillisecondsAndThenDropsAboveTheBandwidth() throws IOException {
    long[] arrivals = sendEachMillisecond(createPath(loadProfile(0, "\"bandwidth_mbit_s\": 4")));

    assertThat(countLosses(arrivals)).isBetween(199_900L, 200_000L);
    assertThat(Arrays.stream(arrivals).max().orElseThrow() - PACKET_COUNT * 1000L)
        .isBetween(148_000L, 153_000L);
  }

  @Test
  void limitsTcpToTheRateOfItsFormula() throws IOException {
    var model = new TcpModel(createPath(loadProfile(1, "\"loss_burst_ms\": 0")));
    long nowMicros = 0;
    for (int index = 0; index < PACKET_COUNT; index++) {
      model.sendPacket(WanModel.PACKET_BYTES, nowMicros);
      nowMicros = Math.max(nowMicros, model.getNextSendMicros());
    }

    // 1.22 / sqrt(0.01) packets in each round trip of 100 ms.
    assertThat(PACKET_COUNT * 1e6 / nowMicros).isBetween(110.0, 150.0);
  }

  private WanProfile loadProfile(int lossPercent, String option) throws IOException {
    Files.writeString(
        directory.resolve("wan.json"),
        """
        {"regions": ["one"], "round_trip_ms": [[100]], "jitter_percent": 0,
         "loss_percent": [[%d]], %s}
        """
            .formatted(lossPercent, option));
    return WanProfile.load("wan.json", directory);
  }

  private static PacketPath createPath(WanProfile profile) {
    return new PacketPath(
        profile, 3, 4, new Uplink(profile.bandwidthMegabits()), new SplittableRandom(1));
  }

  /** With their headers, the packets make 8 Mbit/s. */
  private static long[] sendEachMillisecond(PacketPath path) {
    return LongStream.range(0, PACKET_COUNT)
        .map(index -> path.sampleArrivalMicros(972, index * 1000))
        .toArray();
  }

  private static long countLosses(long[] arrivals) {
    return Arrays.stream(arrivals).filter(arrival -> arrival == PacketPath.LOST).count();
  }

  private static long countOutages(long[] arrivals) {
    return IntStream.range(1, arrivals.length)
        .filter(index -> arrivals[index] == PacketPath.LOST)
        .filter(index -> arrivals[index - 1] != PacketPath.LOST)
        .count();
  }
}
