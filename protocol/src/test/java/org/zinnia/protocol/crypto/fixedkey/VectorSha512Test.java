package org.zinnia.protocol.crypto.fixedkey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class VectorSha512Test {
  @Test
  void matchesTheJdkAtEveryPaddingBoundary() {
    var random = new Random(1);
    var sha512 = new VectorSha512();
    for (int length = 8; length <= 400; length++) {
      int count = 1 + random.nextInt(VectorField.LANES);
      var inputs = new byte[count * length];
      random.nextBytes(inputs);
      var expected = new long[8 * count];
      var actual = new long[8 * count];

      new ScalarKernel().hashInputs(inputs, length, count, expected);
      sha512.hashInputs(inputs, length, count, actual);

      assertThat(actual).as("length=%d", length).isEqualTo(expected);
    }
  }
}
