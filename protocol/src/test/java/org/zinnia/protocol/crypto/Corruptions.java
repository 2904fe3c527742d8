package org.zinnia.protocol.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static org.zinnia.protocol.crypto.curve.Field.MODULUS;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.decodeInteger;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.encodeInteger;
import static org.zinnia.protocol.crypto.curve.Scalars.ORDER;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;

/** Random and boundary-value mutations of valid signatures. */
final class Corruptions {
  private static final List<BigInteger> BOUNDARY_VALUES =
      List.of(ZERO, ORDER, MODULUS, ONE.shiftLeft(252), ONE.shiftLeft(255), ORDER.shiftLeft(3));

  private Corruptions() {}

  /** Mutates about half of the signatures. */
  static void corruptBatch(SignedBatch batch, Random random) {
    for (int i = 0; i < batch.keys.length; i++) {
      if (random.nextBoolean()) {
        corruptSignature(batch, i, random);
      }
    }
  }

  private static void corruptSignature(SignedBatch batch, int index, Random random) {
    byte[] signatures = batch.signatures;
    int offset = index * Signature.LENGTH;
    int halfOffset = offset + 32 * random.nextInt(2);
    switch (random.nextInt(8)) {
      case 0 -> flipBit(signatures, offset, Signature.LENGTH, random);
      case 1 -> flipBit(batch.messages, index * batch.messageLength, batch.messageLength, random);
      case 2 -> batch.keys[index] = batch.keys[random.nextInt(batch.keys.length)];
      case 3 -> batch.keys[index] = PublicKey.of(SignedBatch.createBytes(32, random));
      case 4 -> signatures[offset + 31] ^= (byte) 0x80;
      case 5 -> {
        BigInteger multiple = ORDER.multiply(BigInteger.valueOf(random.nextInt(1, 15)));
        write(signatures, offset + 32, decodeInteger(signatures, offset + 32, 32).add(multiple));
      }
      case 6 -> {
        BigInteger boundary = BOUNDARY_VALUES.get(random.nextInt(BOUNDARY_VALUES.size()));
        write(signatures, halfOffset, boundary.add(BigInteger.valueOf(random.nextInt(-2, 3))));
      }
      default -> write(signatures, halfOffset, new BigInteger(256, random));
    }
  }

  private static void flipBit(byte[] bytes, int offset, int length, Random random) {
    if (length > 0) {
      bytes[offset + random.nextInt(length)] ^= (byte) (1 << random.nextInt(8));
    }
  }

  private static void write(byte[] bytes, int offset, BigInteger value) {
    System.arraycopy(encodeInteger(value), 0, bytes, offset, 32);
  }
}
