package org.zinnia.protocol.crypto.curve;

import static java.math.BigInteger.ONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.evaluateWords;
import static org.zinnia.protocol.crypto.curve.Scalars.ORDER;

import java.math.BigInteger;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScalarsTest {
  @Test
  void reducesDigestsNearPowersOfTwoAndMultiplesOfTheOrder() {
    var random = new Random(1);
    for (int bit = 0; bit <= 512; bit++) {
      BigInteger power = ONE.shiftLeft(bit);
      assertReducesNeighbors(power);
      assertReducesNeighbors(power.subtract(power.mod(ORDER)));
      for (int i = 0; i < 10; i++) {
        var value = new BigInteger(bit, random);
        assertReducesNeighbors(value);
        assertReducesNeighbors(value.subtract(value.mod(ORDER)));
      }
    }
  }

  @Test
  void comparesEveryBitWithTheOrder() {
    assertThat(Scalars.isBelowOrder(toWords(ORDER, 4))).isFalse();
    for (int bit = 0; bit < 256; bit++) {
      assertThat(Scalars.isBelowOrder(toWords(ORDER.flipBit(bit), 4)))
          .isEqualTo(ORDER.testBit(bit));
    }
  }

  private static void assertReducesNeighbors(BigInteger center) {
    var out = new long[Scalars.WORD_COUNT];
    for (int distance = -1; distance <= 1; distance++) {
      var value = center.add(BigInteger.valueOf(distance)).mod(ONE.shiftLeft(512));
      Scalars.reduceDigest(out, toWords(value, 8), 0, new long[Scalars.SCRATCH_LENGTH]);
      assertThat(evaluateWords(out)).isEqualTo(value.mod(ORDER));
    }
  }

  private static long[] toWords(BigInteger value, int count) {
    return IntStream.range(0, count).mapToLong(i -> value.shiftRight(64 * i).longValue()).toArray();
  }
}
