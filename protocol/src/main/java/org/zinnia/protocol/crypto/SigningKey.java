package org.zinnia.protocol.crypto;

/** An Ed25519 private key. A hardware security module can implement this interface. */
public interface SigningKey {
  PublicKey getPublicKey();

  Signature sign(byte[] message);
}
