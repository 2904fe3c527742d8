package org.zinnia.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.EpochHistory;

class FormatTest {
  private static final String ALL = "org.zinnia.protocol.codec.Format#listAll";
  private static final EpochHistory HISTORY = createHistory(2);

  @ParameterizedTest
  @MethodSource(ALL)
  void decodesItsOwnEncoding(Format<?> format) {
    byte[] bytes = format.sample().encode();

    assertThat(format.decodeBytes(bytes))
        .usingRecursiveComparison()
        .withEqualsForType(
            (Batch first, Batch second) -> first.getDigest().equals(second.getDigest()),
            Batch.class)
        // A key also caches the location of its table once it has verified a signature.
        .withEqualsForType(PublicKey::equals, PublicKey.class)
        .isEqualTo(format.sample());
    assertThatCode(() -> format.verifyBytes(bytes, HISTORY)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @MethodSource(ALL)
  void rejectsEveryPrefixAndTrailingBytes(Format<?> format) {
    byte[] bytes = format.sample().encode();

    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertRejected(() -> format.decodeBytes(prefix), "truncated");
    }
    assertRejected(() -> format.decodeBytes(Arrays.copyOf(bytes, bytes.length + 1)), "1 trailing");
  }

  @ParameterizedTest
  @MethodSource("org.zinnia.protocol.codec.Format#listAuthenticated")
  void rejectsAChangeOfAnyByte(Format<?> format) {
    byte[] bytes = format.sample().encode();

    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] changedBytes = bytes.clone();
      changedBytes[offset] ^= 1;
      assertThatThrownBy(() -> format.verifyBytes(changedBytes, HISTORY), "offset=%d", offset)
          .isInstanceOf(InvalidDataException.class);
    }
  }

  @Property(tries = 3000)
  void decodesOnlyCanonicalInput(
      @ForAll("listFormats") Format<?> format,
      @ForAll long seed,
      @ForAll @Size(max = 4) byte[] values) {
    byte[] bytes = format.sample().encode();
    Random random = new Random(seed);
    for (byte value : values) {
      bytes[random.nextInt(bytes.length)] = value;
    }

    format.checkInput(bytes, DecoderFuzzTest.HISTORY);
  }

  @Provide
  Arbitrary<Format<?>> listFormats() {
    return Arbitraries.of(DecoderFuzzTest.FORMATS);
  }
}
