package org.zinnia.cli;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SigningKeyProvider;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.hash.Digest;

/** Stands in for a hardware security module: its keys can sign, and cannot be exported. */
public final class TestTokenProvider implements SigningKeyProvider {
  @Override
  public String getScheme() {
    return "test-token";
  }

  @Override
  public SigningKey openKey(URI reference) {
    SigningKey key =
        SoftwareSigningKey.fromSeed(
            Digest.compute(reference.toString().getBytes(StandardCharsets.UTF_8)).encode());
    return new SigningKey() {
      @Override
      public PublicKey getPublicKey() {
        return key.getPublicKey();
      }

      @Override
      public Signature sign(byte[] message) {
        return key.sign(message);
      }
    };
  }
}
