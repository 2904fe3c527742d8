package org.zinnia.transport.datagram;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.zinnia.transport.stream.Frames;

/**
 * AES-128-GCM for one direction of one connection. A datagram is the packet number, which is the
 * nonce, then the ciphertext and the tag. The high bits of the number select a key that is derived
 * from the direction's secret, so keys rotate without a message.
 */
public final class PacketCipher {
  public static final int SECRET_LENGTH = 32;

  static final int HEADER_LENGTH = Long.BYTES;
  static final int TAG_LENGTH = 16;

  /** A key protects 2^22 packets, which is half of the limit of RFC 9001 for AES-GCM. */
  static final int KEY_PHASE_SHIFT = 22;

  private static final int KEY_LENGTH = 16;
  private static final int NONCE_LENGTH = 12;
  private static final byte[] KEY_LABEL = "zinnia datagram key".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] START_LABEL =
      "zinnia first packet".getBytes(StandardCharsets.US_ASCII);

  /** Several times the threshold of the optimizing compiler, which rises while that is busy. */
  private static final int WARM_UP_PACKET_COUNT = 40_000;

  private static final int WARM_UP_SHORT_LENGTH = 100;

  /** Without any long packet, the first one would invalidate the compiled code. */
  private static final int WARM_UP_LONG_PERIOD = 32;

  private final long firstPacketNumber;
  private final SecretKey secret;
  private final Cipher cipher;
  private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_LENGTH);
  private long cachedPhase;
  private @Nullable SecretKey cachedKey;

  PacketCipher(byte[] secret) {
    this.secret = new SecretKeySpec(secret, "Generic");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
      byte[] start =
          KDF.getInstance("HKDF-SHA256")
              .deriveData(HKDFParameterSpec.expandOnly(this.secret, START_LABEL, Long.BYTES));
      firstPacketNumber =
          ByteBuffer.wrap(start).getLong() >>> (KEY_PHASE_SHIFT + 2) << KEY_PHASE_SHIFT;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks AES-GCM or HKDF", exception);
    }
  }

  /**
   * Has AES-GCM compiled before the first peer connects. Only optimized code uses the processor's
   * instructions for it; any other takes 90 times as long. journal/packets-in-a-drain.md has the
   * measurements.
   */
  public static void warmUp() {
    PacketCipher sender = new PacketCipher(new byte[SECRET_LENGTH]);
    PacketCipher receiver = new PacketCipher(new byte[SECRET_LENGTH]);
    byte[] packet = new byte[Frames.MAXIMUM_PACKET_LENGTH];
    byte[] datagram = new byte[HEADER_LENGTH + packet.length + TAG_LENGTH];
    for (int number = 0; number < WARM_UP_PACKET_COUNT; number++) {
      int length =
          number % WARM_UP_LONG_PERIOD == 0 ? packet.length : number % WARM_UP_SHORT_LENGTH;
      int datagramLength = sender.encryptPacket(number, packet, length, datagram);
      if (receiver.decryptPacket(number, datagram, datagramLength, packet) != length) {
        throw new IllegalStateException("cannot decrypt the warm-up's packet number=" + number);
      }
    }
  }

  /**
   * Returns the start of a key's range below 2^62. A sender that cannot observe the path cannot
   * guess it, so its forgeries are dropped without a key derivation or a decryption.
   */
  long getFirstPacketNumber() {
    return firstPacketNumber;
  }

  /** Returns the length of the datagram. A packet number must be used only once. */
  int encryptPacket(long packetNumber, byte[] packet, int length, byte[] datagram) {
    ByteBuffer.wrap(datagram).putLong(packetNumber);
    try {
      cacheKey(packetNumber, initializeCipher(Cipher.ENCRYPT_MODE, packetNumber));
      return HEADER_LENGTH + cipher.doFinal(packet, 0, length, datagram, HEADER_LENGTH);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot encrypt a packet of length=" + length, exception);
    }
  }

  /** Returns the length of the packet, or -1 if the datagram is not authentic. */
  int decryptPacket(long packetNumber, byte[] datagram, int length, byte[] packet) {
    try {
      SecretKey key = initializeCipher(Cipher.DECRYPT_MODE, packetNumber);
      int packetLength = cipher.doFinal(datagram, HEADER_LENGTH, length - HEADER_LENGTH, packet, 0);
      cacheKey(packetNumber, key);
      return packetLength;
    } catch (AEADBadTagException _) {
      return -1;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot decrypt a datagram of length=" + length, exception);
    }
  }

  private void cacheKey(long packetNumber, SecretKey key) {
    cachedPhase = packetNumber >>> KEY_PHASE_SHIFT;
    cachedKey = key;
  }

  private SecretKey initializeCipher(int mode, long packetNumber) throws GeneralSecurityException {
    long phase = packetNumber >>> KEY_PHASE_SHIFT;
    SecretKey key = cachedKey != null && phase == cachedPhase ? cachedKey : deriveKey(phase);
    nonce.putLong(NONCE_LENGTH - Long.BYTES, packetNumber);
    cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_LENGTH, nonce.array()));
    return key;
  }

  private SecretKey deriveKey(long phase) throws GeneralSecurityException {
    byte[] info =
        ByteBuffer.allocate(KEY_LABEL.length + Long.BYTES).put(KEY_LABEL).putLong(phase).array();
    return KDF.getInstance("HKDF-SHA256")
        .deriveKey("AES", HKDFParameterSpec.expandOnly(secret, info, KEY_LENGTH));
  }
}
