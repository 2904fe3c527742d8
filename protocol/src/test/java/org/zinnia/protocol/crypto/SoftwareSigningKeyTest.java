package org.zinnia.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoftwareSigningKeyTest {
  @Test
  void matchesFirstVectorOfRfc8032() {
    String seed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    var key = SoftwareSigningKey.fromSeed(HexFormat.of().parseHex(seed));

    assertThat(key.getPublicKey().toHex())
        .isEqualTo("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    assertThat(key.sign(new byte[0]).toHex())
        .isEqualTo(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
  }

  @Test
  void readsAndWritesPkcs8LikeTheJdk() throws Exception {
    var pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    String pem = encodePem(pair.getPrivate().getEncoded());

    var key = SoftwareSigningKey.fromPem(pem.replace("\n", "\r\n"));

    assertThat(pair.getPublic().getEncoded()).endsWith(key.getPublicKey().toBytes());
    assertThat(key.toPem()).isEqualTo(pem);
  }

  @Test
  void rejectsMalformedPem() throws Exception {
    byte[] ed448 =
        KeyPairGenerator.getInstance("Ed448").generateKeyPair().getPrivate().getEncoded();
    String valid = SoftwareSigningKey.generate().toPem();
    for (String pem :
        List.of("", valid.replace("MC4", "M*4"), encodePem(new byte[0]), encodePem(ed448))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> SoftwareSigningKey.fromPem(pem))
          .withMessageStartingWith("private key");
    }
  }

  private static String encodePem(byte[] pkcs8) {
    return "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
        .formatted(Base64.getEncoder().encodeToString(pkcs8));
  }
}
