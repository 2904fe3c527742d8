package org.zinnia.protocol.hash;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/** A SHA-256 digest as four big-endian words, ordered like its bytes. */
public record Digest(long word0, long word1, long word2, long word3)
    implements Comparable<Digest>, Encodable {
  public static final int LENGTH = 32;
  public static final Digest ZERO = new Digest(0, 0, 0, 0);

  private static final ThreadLocal<MessageDigest> HASHERS =
      ThreadLocal.withInitial(Digest::createHasher);

  /** Returns the calling thread's hasher. Finish each digest before other code can use it. */
  public static MessageDigest getHasher() {
    return HASHERS.get();
  }

  public static Digest compute(byte[] bytes) {
    return fromBytes(getHasher().digest(bytes), 0);
  }

  public static Digest compute(ByteWriter writer) {
    MessageDigest hasher = getHasher();
    hasher.update(writer.toBuffer());
    return fromBytes(hasher.digest(), 0);
  }

  public static Digest fromBytes(byte[] bytes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, LENGTH);
    return new Digest(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  public static Digest fromHex(String hex) {
    return ByteReader.decode(HexFormat.of().parseHex(hex), Digest::read);
  }

  public static Digest read(ByteReader reader) {
    return new Digest(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
  }

  public void copyTo(byte[] target, int offset) {
    ByteBuffer.wrap(target, offset, LENGTH)
        .putLong(word0)
        .putLong(word1)
        .putLong(word2)
        .putLong(word3);
  }

  public String toHex() {
    return HexFormat.of().formatHex(encode());
  }

  @Override
  public int compareTo(Digest other) {
    return Arrays.compareUnsigned(
        new long[] {word0, word1, word2, word3},
        new long[] {other.word0, other.word1, other.word2, other.word3});
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(word0);
  }

  /** Returns a hasher for a digest that stays open while other code runs. */
  public static MessageDigest createHasher() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java runtime must provide SHA-256", exception);
    }
  }
}
