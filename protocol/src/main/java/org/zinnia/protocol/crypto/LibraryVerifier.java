package org.zinnia.protocol.crypto;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.X509EncodedKeySpec;

/**
 * The reference verifier, on Amazon Corretto Crypto Provider. It never falls back to another
 * library, because Ed25519 implementations disagree on crafted signatures.
 */
public final class LibraryVerifier implements SignatureVerifier {
  public static final LibraryVerifier INSTANCE = new LibraryVerifier();

  private LibraryVerifier() {}

  @Override
  public boolean verify(PublicKey key, byte[] message, Signature signature) {
    return NativeEd25519.verify(NativeEd25519.importPublicKey(key), message, signature);
  }

  @Override
  public boolean isValidKey(PublicKey key) {
    // TODO: also reject points whose order is not prime.
    try {
      byte[] x509 = NativeEd25519.importPublicKey(key).getEncoded();
      java.security.Signature.getInstance("Ed25519", "SunEC")
          .initVerify(
              KeyFactory.getInstance("Ed25519", "SunEC")
                  .generatePublic(new X509EncodedKeySpec(x509)));
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
