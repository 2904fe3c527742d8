package org.zinnia.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.createTorsionPoint;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.decodeInteger;
import static org.zinnia.protocol.crypto.curve.ReferenceCurve.encodeInteger;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.crypto.FixedKeyVerifier.TableSize;
import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.ReferenceCurve.AffinePoint;
import org.zinnia.protocol.crypto.curve.Scalars;
import org.zinnia.protocol.crypto.fixedkey.Kernel;
import org.zinnia.protocol.crypto.fixedkey.ScalarKernel;
import org.zinnia.protocol.crypto.fixedkey.SignatureBatch;
import org.zinnia.protocol.crypto.fixedkey.SignatureGroup;
import org.zinnia.protocol.crypto.fixedkey.TableStore;

class FixedKeyVerifierTest {
  private final Random random = new Random(1);

  @Test
  void agreesWithTheLibraryOnRandomBatches() {
    var verifiers = Verifiers.createAll(DifferentialFuzzer.KEY_COUNT);
    assertThat(DifferentialFuzzer.compareBatches(verifiers, 1, 700)).isGreaterThan(10_000);
  }

  /** The key holder can make these signatures; a cofactored verifier accepts all eight. */
  @Test
  void rejectsTorsionComponentInR() throws Exception {
    byte[] seed = SignedBatch.createBytes(32, random);
    byte[] nonceSeed = SignedBatch.createBytes(32, random);
    PublicKey key = SoftwareSigningKey.fromSeed(seed).getPublicKey();
    var nonce = AffinePoint.decode(SoftwareSigningKey.fromSeed(nonceSeed).getPublicKey().bytes);
    var verifiers = createRegisteredVerifiers(key);
    for (int multiple = 0; multiple < 8; multiple++) {
      byte[] r = nonce.add(createTorsionPoint(multiple)).encode();
      var sha512 = MessageDigest.getInstance("SHA-512");
      sha512.update(r);
      BigInteger k = decodeInteger(sha512.digest(key.bytes), 0, 64);
      BigInteger s = k.multiply(deriveScalar(seed)).add(deriveScalar(nonceSeed));
      var signature = createSignature(r, s.mod(Scalars.ORDER));
      for (var verifier : verifiers) {
        assertThat(verifier.verify(key, new byte[0], signature)).isEqualTo(multiple == 0);
      }
    }
  }

  /** With a zero nonce, the key holder can make R the identity in each of its encodings. */
  @Test
  void acceptsOnlyTheCanonicalEncodingOfR() throws Exception {
    byte[] seed = SignedBatch.createBytes(32, random);
    PublicKey key = SoftwareSigningKey.fromSeed(seed).getPublicKey();
    var verifiers = createRegisteredVerifiers(key);
    BigInteger one = BigInteger.ONE;
    for (BigInteger r : List.of(one, one.setBit(255), one.add(Field.MODULUS))) {
      var sha512 = MessageDigest.getInstance("SHA-512");
      sha512.update(encodeInteger(r));
      BigInteger s = decodeInteger(sha512.digest(key.bytes), 0, 64).multiply(deriveScalar(seed));
      var signature = createSignature(encodeInteger(r), s.mod(Scalars.ORDER));
      for (var verifier : verifiers) {
        assertThat(verifier.verify(key, new byte[0], signature)).isEqualTo(r.equals(one));
      }
    }
  }

  @Test
  void buildsTablesOnlyForCanonicalKeysOfPrimeOrder() {
    PublicKey validKey = SignedBatch.createKeys(1, random).getFirst().getPublicKey();
    var encodings = new ArrayList<byte[]>();
    for (int multiple = 1; multiple < 8; multiple++) {
      encodings.add(createTorsionPoint(multiple).encode());
      encodings.add(AffinePoint.decode(validKey.bytes).add(createTorsionPoint(multiple)).encode());
    }
    for (int excess = 0; excess < 19; excess++) {
      encodings.add(encodeInteger(Field.MODULUS.add(BigInteger.valueOf(excess))));
    }
    encodings.add(AffinePoint.IDENTITY.encode());
    encodings.add(encodeInteger(BigInteger.ONE.setBit(255)));
    encodings.add(encodeInteger(BigInteger.TWO)); // No point has y = 2.
    var verifier = FixedKeyVerifier.create();

    for (byte[] encoding : encodings) {
      var key = PublicKey.of(encoding);
      verifier.registerKey(key);
      assertThat(verifier.isValidKey(key)).as("key=%s", key).isFalse();
    }
    assertThat(verifier.getRegisteredKeyCount()).isZero();
    assertThat(verifier.isValidKey(validKey)).isTrue();
  }

  @Test
  void enlargesTablesOnlyIfAllFitAndKeepsTheResults() {
    var verifier = FixedKeyVerifier.create();
    var keys = SignedBatch.createKeys(3, random);
    keys.forEach(key -> verifier.registerKey(key.getPublicKey()));
    var batch = SignedBatch.sign(keys, 600, 95, random);
    Corruptions.corruptBatch(batch, random);
    boolean[] expected = batch.verifyWith(LibraryVerifier.INSTANCE);
    long requiredBytes = 3 * (32 + 160) * 1024;

    assertThat(verifier.enlargeTables(2, requiredBytes - 1)).isZero();
    assertThat(batch.verifyWith(verifier)).isEqualTo(expected);
    assertThat(verifier.enlargeTables(2, requiredBytes)).isEqualTo(2);
    assertThat(batch.verifyWith(verifier)).isEqualTo(expected);
    assertThat(verifier.enlargeTables(2, requiredBytes)).isOne();
    assertThat(batch.verifyWith(verifier)).isEqualTo(expected);
  }

  @Test
  void verifiesKeysBeyondTheCapacity() {
    var verifier = FixedKeyVerifier.create(TableSize.SMALL, 3);
    var keys = SignedBatch.createKeys(6, random);
    keys.forEach(key -> verifier.registerKey(key.getPublicKey()));

    assertThat(verifier.getRegisteredKeyCount()).isEqualTo(3);
    assertThat(SignedBatch.sign(keys, 40, 95, random).verifyWith(verifier)).containsOnly(true);
  }

  @Test
  void verifiesMessagesAroundTheLengthLimit() {
    var keys = SignedBatch.createKeys(1, random);
    for (var verifier : createRegisteredVerifiers(keys.getFirst().getPublicKey())) {
      for (int excess = 0; excess <= 1; excess++) {
        var batch = SignedBatch.sign(keys, 2, FixedKeyVerifier.MAX_MESSAGE_LENGTH + excess, random);
        batch.messages[batch.messages.length - 1] ^= 1;
        assertThat(batch.verifyWith(verifier)).containsExactly(true, false);
      }
    }
  }

  @Test
  void registersAndVerifiesConcurrently() throws Exception {
    var keys = SignedBatch.createKeys(200, random);
    var batch = SignedBatch.sign(keys, 20, 95, random);
    Corruptions.corruptBatch(batch, random);
    boolean[] expected = batch.verifyWith(LibraryVerifier.INSTANCE);
    // The capacity is exact, so a table that is built twice leaves a key unregistered.
    var verifier = FixedKeyVerifier.create(TableSize.LARGE, keys.size());
    var tasks = new ArrayList<Callable<Void>>();
    for (int i = 0; i < 4; i++) {
      var order = new ArrayList<>(keys);
      Collections.shuffle(order, new Random(i / 2));
      tasks.add(
          () -> {
            for (SigningKey key : order) {
              verifier.registerKey(key.getPublicKey());
              assertThat(batch.verifyWith(verifier)).isEqualTo(expected);
            }
            return null;
          });
    }
    try (var executor = Executors.newFixedThreadPool(tasks.size())) {
      for (var future : executor.invokeAll(tasks)) {
        future.get();
      }
    }
    assertThat(verifier.getRegisteredKeyCount()).isEqualTo(keys.size());
    assertThat(SignedBatch.sign(keys, 1000, 95, random).verifyWith(verifier)).containsOnly(true);
  }

  @Test
  void rejectsArraysShorterThanTheCount() {
    for (var verifier : List.of(FixedKeyVerifier.create(), LibraryVerifier.INSTANCE)) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () ->
                  verifier.verifyAll(
                      2, new PublicKey[2], new byte[19], 10, new byte[128], new boolean[2]))
          .withMessage("messages.length=19 is below the required 20");
    }
  }

  @Test
  void selfTestDetectsFaultyKernel() {
    var faultyKernel =
        new Kernel() {
          @Override
          public int getGroupSize() {
            return 1;
          }

          @Override
          public void computePoints(TableStore tables, SignatureGroup group) {}

          @Override
          public boolean encodePoints(int count, long[] encodings) {
            return true;
          }
        };
    var selfTest = new SelfTest(TableSize.LARGE, () -> new SignatureBatch(faultyKernel));

    assertThatIllegalStateException().isThrownBy(selfTest::run).withMessageContaining("self-test");
  }

  @Test
  void enlargesNoTableIfTheKernelFailsOnlyWithEnlargedOnes() {
    var kernel = new ScalarKernel();
    var faultyKernel =
        new Kernel() {
          @Override
          public int getGroupSize() {
            return kernel.getGroupSize();
          }

          @Override
          public void computePoints(TableStore tables, SignatureGroup group) {
            // The store of the ordinary tables has room for one key.
            if (tables.getKeyCapacity() == 1) {
              kernel.computePoints(tables, group);
            }
          }

          @Override
          public boolean encodePoints(int count, long[] encodings) {
            return kernel.encodePoints(count, encodings);
          }
        };
    var verifier = new FixedKeyVerifier(TableSize.LARGE, 1, () -> new SignatureBatch(faultyKernel));

    assertThatIllegalStateException()
        .isThrownBy(() -> verifier.enlargeTables(1, Long.MAX_VALUE))
        .withMessageContaining("self-test");
  }

  private static List<SignatureVerifier> createRegisteredVerifiers(PublicKey key) {
    var verifiers = new ArrayList<SignatureVerifier>(Verifiers.createAll(1));
    verifiers.add(LibraryVerifier.INSTANCE);
    verifiers.forEach(verifier -> verifier.registerKey(key));
    return verifiers;
  }

  private static Signature createSignature(byte[] r, BigInteger s) {
    return Signature.of(ByteBuffer.allocate(64).put(r).put(encodeInteger(s)).array());
  }

  private static BigInteger deriveScalar(byte[] seed) throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-512").digest(seed);
    return decodeInteger(digest, 0, 32).clearBit(255).setBit(254).andNot(BigInteger.valueOf(7));
  }
}
