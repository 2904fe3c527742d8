package org.zinnia.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class PublicKeyTest {
  @Test
  void isAnImmutableValue() {
    var bytes = new byte[PublicKey.LENGTH];
    var key = PublicKey.of(bytes);
    bytes[0] = 1;
    key.toBytes()[1] = 1;

    var expected = PublicKey.fromHex("00".repeat(32));
    assertThat(key).isEqualTo(expected).hasSameHashCodeAs(expected);
  }

  @Test
  void comparesBytesAsUnsigned() {
    assertThat(PublicKey.fromHex("7f".repeat(32))).isLessThan(PublicKey.fromHex("80".repeat(32)));
  }

  @Test
  void rejectsWrongLength() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PublicKey.of(new byte[31]))
        .withMessage("public key has 31 bytes, expected 32");
  }
}
