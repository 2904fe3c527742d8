package org.zinnia.transport.tcp;

import java.security.SecureRandom;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.transport.api.TransportStatus;
import org.zinnia.transport.datagram.PacketCipher;

/**
 * The first bytes that each side sends over TLS. Only the version byte is common to all versions.
 */
public final class Preface {
  static final int LENGTH = 1 + Digest.LENGTH + Integer.BYTES + PacketCipher.SECRET_LENGTH;

  private static final SecureRandom RANDOM = new SecureRandom();

  final Digest chainId;
  private final int datagramPort;
  private final byte[] secret;

  private Preface(Digest chainId, int datagramPort, byte[] secret) {
    this.chainId = chainId;
    this.datagramPort = datagramPort;
    this.secret = secret;
  }

  /** Returns a preface with a new secret. */
  static Preface generate(Digest chainId, int datagramPort) {
    byte[] secret = new byte[PacketCipher.SECRET_LENGTH];
    RANDOM.nextBytes(secret);
    return new Preface(chainId, datagramPort, secret);
  }

  static Preface read(ByteReader reader) {
    reader.readVersion("peer preface", TransportStatus.PROTOCOL_VERSION);
    return new Preface(
        Digest.read(reader),
        reader.readInt("datagramPort", 0xffff),
        reader.readBytes(PacketCipher.SECRET_LENGTH));
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeByte(TransportStatus.PROTOCOL_VERSION)
        .write(chainId)
        .writeInt(datagramPort)
        .writeBytes(secret)
        .toBytes();
  }

  /** Returns the UDP port that the sender binds. */
  public int getDatagramPort() {
    return datagramPort;
  }

  /** Returns the secret that protects the sender's datagrams. */
  public byte[] getSecret() {
    return secret.clone();
  }
}
