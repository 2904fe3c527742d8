package org.zinnia.transport.stream;

/** How much redundancy a rate of packet loss calls for. */
public final class Redundancy {
  /** Below this loss rate, a link sends no redundancy. */
  private static final double NEGLIGIBLE_LOSS_RATE = 0.0005;

  private static final double HIGH_LOSS_RATE = 0.007;

  /** The accepted probability that a group loses more packets than it has parity symbols. */
  private static final double GROUP_FAILURE_PROBABILITY = 0.002;

  private Redundancy() {}

  /** Returns whether two losses close together, or that of a whole group, would reach the p99. */
  public static boolean isHigh(double lossRate) {
    return lossRate >= HIGH_LOSS_RATE;
  }

  static boolean isNeeded(double lossRate) {
    return lossRate >= NEGLIGIBLE_LOSS_RATE;
  }

  /** Returns how many more times a segment of the control lane is sent. */
  static int computeRepeatCount(double lossRate) {
    if (!isNeeded(lossRate)) {
      return 0;
    }
    return isHigh(lossRate) ? 2 : 1;
  }

  /** Returns the number of parity symbols for a group of {@code segmentCount} segments. */
  static int computeParityCount(int segmentCount, double lossRate) {
    if (!isNeeded(lossRate)) {
      return 0;
    }
    int parityCount = 1;
    while (parityCount <= segmentCount
        && computeBinomialTail(segmentCount + parityCount, parityCount, lossRate)
            > GROUP_FAILURE_PROBABILITY) {
      parityCount++;
    }
    return parityCount;
  }

  /** Returns the probability that more than {@code lossCount} of {@code packetCount} are lost. */
  private static double computeBinomialTail(int packetCount, int lossCount, double lossRate) {
    double term = StrictMath.pow(1 - lossRate, packetCount);
    double tail = 1;
    for (int count = 0; count <= lossCount; count++) {
      tail -= term;
      term *= (packetCount - count) * lossRate / ((count + 1) * (1 - lossRate));
    }
    return tail;
  }
}
