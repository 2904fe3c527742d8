package org.zinnia.testbed.load;

import java.util.random.RandomGenerator;

/**
 * Samples index {@code k} below {@code size} with a probability proportional to {@code 1 / (k +
 * 1)^exponent}, without a table, by rejection-inversion (Hörmann and Derflinger, 1996).
 */
final class ZipfSampler {
  private final int size;
  private final double exponent;
  private final double lowestArea;
  private final double highestArea;

  ZipfSampler(int size, double exponent) {
    this.size = size;
    this.exponent = exponent;
    lowestArea = integrateDensity(1.5) - 1;
    highestArea = integrateDensity(size + 0.5);
  }

  int sampleIndex(RandomGenerator random) {
    while (true) {
      double area = lowestArea + random.nextDouble() * (highestArea - lowestArea);
      double position =
          exponent == 1 ? Math.exp(area) : Math.pow(1 + area * (1 - exponent), 1 / (1 - exponent));
      int rank = Math.clamp(Math.round(position), 1, size);
      // The rejected part of a rank's interval is at its lower end.
      if (position >= rank || area >= integrateDensity(rank + 0.5) - Math.pow(rank, -exponent)) {
        return rank - 1;
      }
    }
  }

  private double integrateDensity(double position) {
    return exponent == 1
        ? Math.log(position)
        : (Math.pow(position, 1 - exponent) - 1) / (1 - exponent);
  }
}
