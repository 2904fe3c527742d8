package org.zinnia.protocol.crypto;

/** An Ed25519 private key. A hardware security module can implement this interface. */
public interface SigningKey {
  PublicKey getPublicKey();

  /** Throws {@link KeyUnavailableException} while the device fails. */
  Signature sign(byte[] message);
}
