package org.zinnia.protocol.crypto.fixedkey;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VectorSha512Test {
  @Test
  void matchesTheJdkAtEveryPaddingBoundary() throws Exception {
    var random = new Random(1);
    var sha512 = new VectorSha512();
    for (int length = 8; length <= 400; length++) {
      int count = 1 + random.nextInt(VectorField.LANES);
      var inputs = new byte[count * length];
      random.nextBytes(inputs);
      var digests = new long[8 * VectorField.LANES];

      sha512.hashInputs(inputs, length, count, digests);

      for (int lane = 0; lane < count; lane++) {
        var jdk = MessageDigest.getInstance("SHA-512");
        jdk.update(inputs, lane * length, length);
        var actual = ByteBuffer.allocate(64).order(ByteOrder.LITTLE_ENDIAN);
        for (int word = 0; word < 8; word++) {
          actual.putLong(digests[word * VectorField.LANES + lane]);
        }
        assertThat(actual.array()).as("length=%d", length).isEqualTo(jdk.digest());
      }
    }
  }
}
