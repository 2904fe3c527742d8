package org.zinnia.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class PacketProtectionTest {
  @Test
  void decryptsEveryPacketOfTheWarmUp() {
    assertThatNoException().isThrownBy(PacketCipher::warmUp);
  }

  /**
   * The expected datagram is computed from the package comment, with HMAC in place of the JDK's
   * HKDF.
   */
  @Test
  void encryptsEachRangeOfPacketNumbersUnderItsOwnKey() throws GeneralSecurityException {
    byte[] secret = new byte[PacketCipher.SECRET_LENGTH];
    new Random(1).nextBytes(secret);
    byte[] packet = {1, 2, 3};
    var cipher = new PacketCipher(secret);

    for (long number : new long[] {0, (1 << 22) - 1, 1 << 22, 5L << 40}) {
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, "HmacSHA256"));
      mac.update("zinnia datagram key".getBytes(StandardCharsets.US_ASCII));
      byte[] key = mac.doFinal(ByteBuffer.allocate(9).putLong(number >> 22).put((byte) 1).array());
      var reference = Cipher.getInstance("AES/GCM/NoPadding");
      reference.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(Arrays.copyOf(key, 16), "AES"),
          new GCMParameterSpec(128, ByteBuffer.allocate(12).putLong(4, number).array()));
      byte[] datagram = new byte[27];

      assertThat(cipher.encryptPacket(number, packet, 3, datagram)).isEqualTo(27);
      assertThat(datagram)
          .isEqualTo(
              ByteBuffer.allocate(27).putLong(number).put(reference.doFinal(packet)).array());
    }
  }

  @Test
  void derivesTheFirstPacketNumberFromTheSecret() throws GeneralSecurityException {
    byte[] secret = new byte[PacketCipher.SECRET_LENGTH];
    new Random(1).nextBytes(secret);
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(secret, "HmacSHA256"));
    mac.update("zinnia first packet".getBytes(StandardCharsets.US_ASCII));
    long bits = ByteBuffer.wrap(mac.doFinal(new byte[] {1})).getLong();

    assertThat(new PacketCipher(secret).getFirstPacketNumber()).isEqualTo(bits >>> 24 << 22);
  }

  @Test
  void acceptsEachRecentPacketNumberExactlyOnce() {
    var window = new ReplayWindow();
    var added = new HashSet<Long>();
    var random = new Random(1);
    for (int step = 0; step < 300_000; step++) {
      long largest = window.getLargestNumber();
      long advance = random.nextInt(10_000) == 0 ? 20_000 : 200;
      long number = Math.max(0, largest + random.nextLong(-9_000, advance));
      boolean isNew = window.isNew(number);

      if (added.contains(number) || largest - number >= ReplayWindow.LENGTH) {
        assertThat(isNew).isFalse();
      } else if (largest - number < ReplayWindow.LENGTH - Long.SIZE) {
        assertThat(isNew).isTrue();
      }
      if (isNew) {
        window.addNumber(number);
        added.add(number);
      }
    }
  }
}
