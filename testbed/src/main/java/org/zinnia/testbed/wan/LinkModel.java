package org.zinnia.testbed.wan;

import java.util.random.RandomGenerator;
import java.util.SplittableRandom;
import org.zinnia.testbed.scenario.WanProfile;

/**
 * One direction of one reliable stream. A lost packet is not dropped: it is delivered a round trip
 * later for each loss, as after a fast retransmission, and holds back everything behind it. The
 * model has no congestion window. Not thread-safe.
 */
public final class LinkModel {
  private static final int PACKET_BYTES = 1448;

  private final double roundTripNanos;
  private final double jitterFraction;
  private final double lossProbability;
  private final RandomGenerator random;
  private long packetsUntilLoss;
  private long lastArrivalNanos;
  private boolean hasSent;

  public LinkModel(WanProfile profile, int senderBank, int receiverBank, long seed) {
    roundTripNanos = profile.getRoundTripMillis(senderBank, receiverBank) * 1e6;
    jitterFraction = profile.jitterPercent() / 100;
    lossProbability = profile.getLossPercent(senderBank, receiverBank) / 100;
    random = new SplittableRandom(seed);
    packetsUntilLoss = samplePacketsUntilLoss();
  }

  /** Returns the delay of a frame sent at {@code nowNanos}. No frame arrives before an earlier one. */
  public long sampleDelayNanos(long nowNanos, int frameBytes, long extraDelayNanos) {
    double delayNanos = roundTripNanos / 2 * (1 + jitterFraction * (2 * random.nextDouble() - 1));
    packetsUntilLoss -= Math.max(1, Math.ceilDiv(frameBytes, PACKET_BYTES));
    if (packetsUntilLoss < 0) {
      // The lost packets of one frame are retransmitted in the same round trip.
      do {
        delayNanos += roundTripNanos;
      } while (random.nextDouble() < lossProbability);
      packetsUntilLoss = samplePacketsUntilLoss();
    }
    long arrivalNanos = nowNanos + (long) delayNanos + extraDelayNanos;
    if (!hasSent || arrivalNanos - lastArrivalNanos > 0) {
      lastArrivalNanos = arrivalNanos;
    }
    hasSent = true;
    return lastArrivalNanos - nowNanos;
  }

  /** Samples the geometric distribution. */
  private long samplePacketsUntilLoss() {
    return lossProbability == 0
        ? Long.MAX_VALUE
        : (long) (Math.log(1 - random.nextDouble()) / Math.log1p(-lossProbability));
  }
}
