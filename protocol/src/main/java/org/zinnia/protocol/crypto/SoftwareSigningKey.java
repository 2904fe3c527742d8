package org.zinnia.protocol.crypto;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.interfaces.EdECPrivateKey;
import java.security.spec.NamedParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;

/** A thread-safe signing key held in process memory. */
public final class SoftwareSigningKey implements SigningKey {
  public static final int SEED_LENGTH = 32;

  private static final String JDK_PROVIDER = "SunEC";
  private static final String PEM_HEADER = "-----BEGIN PRIVATE KEY-----";
  private static final String PEM_FOOTER = "-----END PRIVATE KEY-----";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] seed;
  private final PrivateKey nativeKey;
  private final PublicKey publicKey;

  private SoftwareSigningKey(byte[] seed) {
    this.seed = seed;
    this.nativeKey = NativeEd25519.importPrivateKey(seed);
    this.publicKey = derivePublicKey(seed);
  }

  public static SoftwareSigningKey generate() {
    byte[] seed = new byte[SEED_LENGTH];
    RANDOM.nextBytes(seed);
    return new SoftwareSigningKey(seed);
  }

  /** Returns the key whose RFC 8032 private key is {@code seed}. */
  public static SoftwareSigningKey fromSeed(byte[] seed) {
    if (seed.length != SEED_LENGTH) {
      throw new IllegalArgumentException(
          "seed has %d bytes, expected %d".formatted(seed.length, SEED_LENGTH));
    }
    return new SoftwareSigningKey(seed.clone());
  }

  /** Parses one unencrypted PKCS#8 key; throws {@link IllegalArgumentException} otherwise. */
  public static SoftwareSigningKey fromPem(String pem) {
    String text = pem.strip();
    if (!text.startsWith(PEM_HEADER) || !text.substring(PEM_HEADER.length()).endsWith(PEM_FOOTER)) {
      throw new IllegalArgumentException(
          "private key must start with %s and end with %s".formatted(PEM_HEADER, PEM_FOOTER));
    }
    String body = text.substring(PEM_HEADER.length(), text.length() - PEM_FOOTER.length());
    try {
      byte[] pkcs8 = Base64.getDecoder().decode(body.replaceAll("\\s", ""));
      PrivateKey key =
          KeyFactory.getInstance(NativeEd25519.ALGORITHM, JDK_PROVIDER)
              .generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
      return fromSeed(((EdECPrivateKey) key).getBytes().orElseThrow());
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException("private key is not an Ed25519 key in PKCS#8 format", e);
    }
  }

  /** Returns the private key, unencrypted, in PKCS#8 format. */
  public String toPem() {
    // The 48 bytes fill exactly one PEM line of 64 characters.
    String body = Base64.getEncoder().encodeToString(NativeEd25519.encodePkcs8(seed));
    return PEM_HEADER + "\n" + body + "\n" + PEM_FOOTER + "\n";
  }

  @Override
  public PublicKey getPublicKey() {
    return publicKey;
  }

  @Override
  public Signature sign(byte[] message) {
    return NativeEd25519.sign(nativeKey, message);
  }

  /**
   * Neither the JDK nor the native provider has a public method that derives a public key. The
   * JDK's key pair generator takes its seed from the random source, and runs in constant time.
   */
  private static PublicKey derivePublicKey(byte[] seed) {
    try {
      KeyPairGenerator generator =
          KeyPairGenerator.getInstance(NativeEd25519.ALGORITHM, JDK_PROVIDER);
      generator.initialize(NamedParameterSpec.ED25519, new SeedSource(seed));
      byte[] x509 = generator.generateKeyPair().getPublic().getEncoded();
      return PublicKey.of(Arrays.copyOfRange(x509, x509.length - PublicKey.LENGTH, x509.length));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot derive an Ed25519 public key", e);
    }
  }

  private static final class SeedSource extends SecureRandom {
    private static final long serialVersionUID = 1;

    private final byte[] seed;

    SeedSource(byte[] seed) {
      this.seed = seed;
    }

    @Override
    public void nextBytes(byte[] target) {
      System.arraycopy(seed, 0, target, 0, target.length);
    }
  }
}
