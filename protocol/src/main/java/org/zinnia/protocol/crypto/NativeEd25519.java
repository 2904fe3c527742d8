package org.zinnia.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;

/** Ed25519 on Amazon Corretto Crypto Provider. Messages are limited to 1 MiB by the provider. */
final class NativeEd25519 {
  static final String ALGORITHM = "Ed25519";

  // The DER structures of RFC 8410, up to the 32 key bytes that end them.
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");

  private static final Provider PROVIDER = loadProvider();

  private NativeEd25519() {}

  private static Provider loadProvider() {
    // Without its own key factory the provider converts a JDK key on every operation.
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    // The shared instance reads the property only if no other code has loaded it earlier.
    AmazonCorrettoCryptoProvider provider = new AmazonCorrettoCryptoProvider();
    Throwable loadingError = provider.getLoadingError();
    if (loadingError != null) {
      throw new IllegalStateException(
          "cannot load the native library of Amazon Corretto Crypto Provider on os.name=%s os.arch=%s"
              .formatted(System.getProperty("os.name"), System.getProperty("os.arch")),
          loadingError);
    }
    return provider;
  }

  static byte[] encodePkcs8(byte[] seed) {
    return concatenate(PKCS8_PREFIX, seed);
  }

  static PrivateKey importPrivateKey(byte[] seed) {
    try {
      return KeyFactory.getInstance(ALGORITHM, PROVIDER)
          .generatePrivate(new PKCS8EncodedKeySpec(encodePkcs8(seed)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot import an Ed25519 private key", e);
    }
  }

  /** Succeeds for any 32 bytes: the provider decodes the point during verification. */
  static java.security.PublicKey importPublicKey(PublicKey key) {
    try {
      return KeyFactory.getInstance(ALGORITHM, PROVIDER)
          .generatePublic(new X509EncodedKeySpec(concatenate(X509_PREFIX, key.bytes)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot import Ed25519 public key " + key, e);
    }
  }

  static Signature sign(PrivateKey key, byte[] message) {
    try {
      java.security.Signature engine = java.security.Signature.getInstance(ALGORITHM, PROVIDER);
      engine.initSign(key);
      engine.update(message);
      return Signature.of(engine.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign, message.length=" + message.length, e);
    }
  }

  static boolean verify(java.security.PublicKey key, byte[] message, Signature signature) {
    try {
      java.security.Signature engine = java.security.Signature.getInstance(ALGORITHM, PROVIDER);
      engine.initVerify(key);
      engine.update(message);
      return engine.verify(signature.bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot verify, message.length=" + message.length, e);
    }
  }

  private static byte[] concatenate(byte[] prefix, byte[] suffix) {
    byte[] result = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, result, prefix.length, suffix.length);
    return result;
  }
}
