package org.zinnia.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.zinnia.protocol.crypto.FixedKeyVerifier.TableSize;
import org.zinnia.protocol.crypto.fixedkey.VectorFieldTest;

/**
 * Compares verifiers with the library on random batches. As a program, it tests the kernel that the
 * JVM's options select. Arguments: the seed and the number of batches.
 */
public final class DifferentialFuzzer {
  /** More keys than one slab of large tables holds. */
  static final int KEY_COUNT = 180;

  private DifferentialFuzzer() {}

  public static void main(String[] arguments) {
    var verifier = FixedKeyVerifier.create();
    if (verifier.warmUp(Duration.ofSeconds(30))) {
      assertThat(VectorFieldTest.countWrongProducts(3, 2)).isZero();
      assertThat(VectorFieldTest.countWrongProducts(2, 3)).isZero();
    }
    var verifiers = List.of(verifier, FixedKeyVerifier.create(TableSize.SMALL));
    int count =
        compareBatches(verifiers, Long.parseLong(arguments[0]), Integer.parseInt(arguments[1]));
    System.out.printf("signatures=%d vector=%b%n", count, verifier.isVectorKernelActive());
  }

  /** Returns the number of signatures compared. */
  static int compareBatches(List<FixedKeyVerifier> verifiers, long seed, int batchCount) {
    var random = new Random(seed);
    List<SigningKey> keys = SignedBatch.createKeys(KEY_COUNT, random);
    for (var verifier : verifiers) {
      // The first five keys stay unregistered, so that batches mix all paths.
      // Of the others, more than one slab's get enlarged tables.
      keys.subList(5, 45).forEach(key -> verifier.registerKey(key.getPublicKey()));
      assertThat(verifier.enlargeTables(KEY_COUNT, Long.MAX_VALUE)).isEqualTo(40);
      keys.stream().skip(45).forEach(key -> verifier.registerKey(key.getPublicKey()));
      assertThat(verifier.getRegisteredKeyCount()).isGreaterThanOrEqualTo(KEY_COUNT - 5);
    }
    int totalCount = 0;
    int validCount = 0;
    for (int i = 0; i < batchCount; i++) {
      int count = random.nextInt(i % 10 == 0 ? 300 : 26);
      var batch = SignedBatch.sign(keys, count, random.nextInt(330), random);
      Corruptions.corruptBatch(batch, random);
      boolean[] expected = batch.verifyWith(LibraryVerifier.INSTANCE);
      for (var verifier : verifiers) {
        assertThat(batch.verifyWith(verifier)).as("seed=%d batch=%d", seed, i).isEqualTo(expected);
      }
      totalCount += count;
      for (boolean isValid : expected) {
        validCount += isValid ? 1 : 0;
      }
    }
    assertThat(validCount).isBetween(totalCount / 3, 2 * totalCount / 3);
    return totalCount;
  }
}
