package org.zinnia.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class PublishedVectorsTest {
  private static final List<FixedKeyVerifier> VERIFIERS = Verifiers.createAll(127);

  @ParameterizedTest(name = "case {0}")
  @CsvFileSource(resources = {"speccheck.csv", "wycheproof.csv"})
  void returnsPublishedResult(
      int caseNumber, boolean expected, String keyHex, String messageHex, String signatureHex) {
    if (signatureHex.length() != 2 * Signature.LENGTH) {
      assertThatIllegalArgumentException().isThrownBy(() -> Signature.fromHex(signatureHex));
      return;
    }
    var key = PublicKey.fromHex(keyHex);
    var message = HexFormat.of().parseHex(messageHex);
    var signature = Signature.fromHex(signatureHex);

    assertThat(LibraryVerifier.INSTANCE.verify(key, message, signature)).isEqualTo(expected);
    for (var verifier : VERIFIERS) {
      verifier.registerKey(key);
      assertThat(verifier.getRegisteredKeyCount()).isLessThan(127);
      assertThat(verifier.verify(key, message, signature)).isEqualTo(expected);
    }
  }
}
