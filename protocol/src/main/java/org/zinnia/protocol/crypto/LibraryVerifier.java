package org.zinnia.protocol.crypto;

import org.zinnia.protocol.crypto.curve.PointDecoder;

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
    return PointDecoder.decodePrimeOrder(key.bytes) != null;
  }
}
