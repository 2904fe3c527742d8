package org.zinnia.testbed.wan;

import java.util.random.RandomGenerator;
import org.zinnia.testbed.scenario.WanProfile;

/** The fate of each packet from one replica to another. Confined to one thread. */
public final class PacketPath {
  public static final long LOST = Long.MIN_VALUE;

  /** The IP and UDP headers. */
  private static final int HEADER_BYTES = 28;

  private final double roundTripMicros;
  private final double jitterFraction;
  private final double lossProbability;
  private final double burstMicros;
  private final Uplink uplink;
  private final RandomGenerator random;
  private boolean hasBurstState;
  private boolean isInBurst;
  private long stateMicros;

  public PacketPath(
      WanProfile profile, int senderBank, int receiverBank, Uplink uplink, RandomGenerator random) {
    int senderRegion = senderBank % profile.regions().size();
    int receiverRegion = receiverBank % profile.regions().size();
    roundTripMicros = 1000 * profile.roundTripMillis().get(senderRegion).get(receiverRegion);
    jitterFraction = profile.jitterPercent() / 100;
    lossProbability = profile.lossPercent().get(senderRegion).get(receiverRegion) / 100;
    burstMicros = 1000 * profile.lossBurstMillis();
    this.uplink = uplink;
    this.random = random;
  }

  /** Returns when the packet arrives unless an earlier one arrives later, or {@link #LOST}. */
  public long sampleArrivalMicros(int payloadBytes, long nowMicros) {
    long departureMicros = uplink.transmitPacket(HEADER_BYTES + payloadBytes, nowMicros);
    if (departureMicros == Uplink.DROPPED || sampleLoss(departureMicros)) {
      return LOST;
    }
    double jitter = jitterFraction * (2 * random.nextDouble() - 1);
    return departureMicros + Math.round(roundTripMicros / 2 * (1 + jitter));
  }

  /** Returns whether no packet is ever delayed or lost. */
  boolean isIdeal() {
    return roundTripMicros == 0 && lossProbability == 0 && uplink.isUnlimited();
  }

  long getRoundTripMicros() {
    return Math.round(roundTripMicros);
  }

  /**
   * With bursts, the path alternates between outages and loss-free periods of exponential lengths.
   * The state of that Markov chain is sampled from its state at the previous packet.
   */
  private boolean sampleLoss(long nowMicros) {
    double probability = lossProbability;
    if (burstMicros > 0 && hasBurstState) {
      double correlation =
          Math.exp(-Math.max(0, nowMicros - stateMicros) / (burstMicros * (1 - lossProbability)));
      probability += ((isInBurst ? 1 : 0) - lossProbability) * correlation;
    }
    hasBurstState = true;
    stateMicros = nowMicros;
    isInBurst = random.nextDouble() < probability;
    return isInBurst;
  }
}
