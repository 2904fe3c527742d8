package org.zinnia.testbed.wan;

import java.util.List;
import java.util.random.RandomGenerator;
import org.zinnia.testbed.scenario.WanProfile;

/**
 * The delay of a message between a gateway and a replica. A lost packet is not dropped: it arrives
 * one round trip later for each loss, as after a fast retransmission. The client keeps each stream
 * in order, so that stall also holds back everything behind it. There is no congestion window.
 */
public final class WanModel {
  public static final int PACKET_BYTES = 1448;

  private final double[][] roundTripMicros;
  private final double[][] lossProbabilities;
  private final double jitterFraction;

  public WanModel(WanProfile profile) {
    roundTripMicros = scaleMatrix(profile.roundTripMillis(), 1000);
    lossProbabilities = scaleMatrix(profile.lossPercent(), 0.01);
    jitterFraction = profile.jitterPercent() / 100;
  }

  public long sampleDelayMicros(
      int senderBank, int receiverBank, int messageBytes, RandomGenerator random) {
    int senderRegion = senderBank % roundTripMicros.length;
    int receiverRegion = receiverBank % roundTripMicros.length;
    double roundTrips = 0.5 * (1 + jitterFraction * (2 * random.nextDouble() - 1));
    double lossProbability = lossProbabilities[senderRegion][receiverRegion];
    if (lossProbability > 0) {
      // The lost packets of one message are retransmitted in the same round trip.
      int packetCount = Math.ceilDiv(messageBytes, PACKET_BYTES);
      double stallProbability =
          packetCount <= 1 ? lossProbability : 1 - Math.pow(1 - lossProbability, packetCount);
      for (; random.nextDouble() < stallProbability; stallProbability = lossProbability) {
        roundTrips++;
      }
    }
    return Math.round(roundTrips * roundTripMicros[senderRegion][receiverRegion]);
  }

  private static double[][] scaleMatrix(List<List<Double>> matrix, double factor) {
    return matrix.stream()
        .map(row -> row.stream().mapToDouble(cell -> cell * factor).toArray())
        .toArray(double[][]::new);
  }
}
