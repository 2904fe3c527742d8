package org.zinnia.protocol.crypto.fixedkey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.createExtremeLimbs;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.evaluateLimbs;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.ELEMENT_SIZE;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.crypto.curve.Field;

public class VectorFieldTest {
  private static final long SLACK = 1L << 17;
  private static final long UNIT = (1L << 51) + SLACK;

  @Test
  void multipliesExactlyAtTheLargestMagnitudes() {
    assertThat(countWrongProducts(3, 2)).isZero();
    assertThat(countWrongProducts(2, 3)).isZero();
    assertThat(countWrongProducts(1, 1)).isZero();
  }

  /** Shows that the generated operands do reach the bound. */
  @Test
  void failsBeyondTheLargestMagnitudes() {
    assertThat(countWrongProducts(3, 3)).isPositive();
  }

  public static int countWrongProducts(int fMagnitude, int gMagnitude) {
    var random = new Random(1);
    var registers = new long[2 * ELEMENT_SIZE];
    var expected = new BigInteger[LANES];
    var product = Field.createElement();
    int wrongCount = 0;
    for (int i = 0; i < 40_000; i += LANES) {
      for (int lane = 0; lane < LANES; lane++) {
        long[] f = createExtremeLimbs(fMagnitude * UNIT, random);
        long[] g = createExtremeLimbs(gMagnitude * UNIT, random);
        for (int limb = 0; limb < Field.LIMB_COUNT; limb++) {
          registers[limb * LANES + lane] = f[limb];
          registers[ELEMENT_SIZE + limb * LANES + lane] = g[limb];
        }
        expected[lane] = evaluateLimbs(f).multiply(evaluateLimbs(g)).mod(Field.MODULUS);
      }
      VectorField.multiply(registers, 0, 0, ELEMENT_SIZE);
      for (int lane = 0; lane < LANES; lane++) {
        VectorField.extractLane(product, registers, lane);
        boolean isReduced = Arrays.stream(product).allMatch(limb -> limb > -SLACK && limb < UNIT);
        wrongCount += isReduced && evaluateLimbs(product).equals(expected[lane]) ? 0 : 1;
      }
    }
    return wrongCount;
  }
}
