package org.zinnia.protocol.crypto.curve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.crypto.curve.Field.MODULUS;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.createExtremeLimbs;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.evaluateLimbs;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.evaluateWords;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FieldTest {
  private static final long INPUT_LIMIT = (1L << 53) - 1;
  private static final long REDUCED_LIMIT = (1L << 51) + (1L << 13);

  private final Random random = new Random(1);
  private final FieldInverter inverter = new FieldInverter();

  @Test
  void multipliesAndSquaresAtTheLimbBounds() {
    var out = Field.createElement();
    for (int i = 0; i < 30_000; i++) {
      long[] f = createExtremeLimbs(INPUT_LIMIT, random);
      long[] g = createExtremeLimbs(INPUT_LIMIT, random);
      Field.multiply(out, f, g);
      assertElement(out, evaluateLimbs(f).multiply(evaluateLimbs(g)), REDUCED_LIMIT);
      Field.square(out, f);
      assertElement(out, evaluateLimbs(f).pow(2), REDUCED_LIMIT);
    }
  }

  @Test
  void packsCanonicalResidueAtTheLimbBounds() {
    for (int i = 0; i < 20_000; i++) {
      assertPacksResidue(createExtremeLimbs(INPUT_LIMIT, random));
    }
  }

  @Test
  void packsCanonicalResidueNearMultiplesOfTheModulus() {
    for (int multiple = -3; multiple <= 3; multiple++) {
      for (int distance = -80; distance <= 80; distance++) {
        var f = Field.createElement();
        Arrays.fill(f, multiple * Field.LIMB_MASK);
        f[0] += distance - 18 * multiple;
        assertPacksResidue(f);
      }
    }
  }

  @Test
  void invertsRandomElements() {
    for (int i = 0; i < 20_000; i++) {
      assertInverts(new BigInteger(1 + random.nextInt(254), random).add(BigInteger.ONE));
    }
  }

  @Test
  void invertsElementsNearPowersOfTwo() {
    for (int bit = 2; bit < 256; bit++) {
      for (int distance = -2; distance <= 2; distance++) {
        var value = BigInteger.ONE.shiftLeft(bit).add(BigInteger.valueOf(distance));
        assertInverts(value);
        assertInverts(value.negate());
      }
    }
  }

  @Test
  void batchInversionReportsZeroAtEveryIndex() {
    long mask = Field.LIMB_MASK;
    for (long[] zero : new long[][] {new long[5], {mask - 18, mask, mask, mask, mask}}) {
      for (int zeroIndex = 0; zeroIndex < 4; zeroIndex++) {
        var values = new long[4][];
        Arrays.setAll(values, i -> Field.createElement(BigInteger.valueOf(i + 2)));
        assertThat(inverter.invertAll(Field.createElements(4), values, 4)).isTrue();
        values[zeroIndex] = zero;
        assertThat(inverter.invertAll(Field.createElements(4), values, 4)).isFalse();
      }
    }
  }

  private void assertInverts(BigInteger value) {
    var out = Field.createElement();
    assertThat(inverter.invert(out, Field.createElement(value))).isTrue();
    assertElement(out, value.modInverse(MODULUS), INPUT_LIMIT);
  }

  private static void assertPacksResidue(long[] f) {
    var words = new long[Field.WORD_COUNT];
    Field.pack(words, 0, f);
    assertThat(evaluateWords(words)).isEqualTo(evaluateLimbs(f));
    var unpacked = Field.createElement();
    Field.unpack(unpacked, words, 0);
    assertElement(unpacked, evaluateLimbs(f), REDUCED_LIMIT);
  }

  private static void assertElement(long[] actual, BigInteger expected, long limbLimit) {
    assertThat(evaluateLimbs(actual)).isEqualTo(expected.mod(MODULUS));
    assertThat(Arrays.stream(actual).map(Math::abs).max().orElseThrow()).isLessThan(limbLimit);
  }
}
