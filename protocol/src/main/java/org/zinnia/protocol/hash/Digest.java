package org.zinnia.protocol.hash;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/** A SHA-256 digest as four big-endian words, ordered like its bytes. */
public record Digest(long word0, long word1, long word2, long word3)
    implements Comparable<Digest>, Encodable {
  public static final int LENGTH = 32;
  public static final Digest ZERO = new Digest(0, 0, 0, 0);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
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
    return new Digest(
        (long) WORDS.get(bytes, offset),
        (long) WORDS.get(bytes, offset + 8),
        (long) WORDS.get(bytes, offset + 16),
        (long) WORDS.get(bytes, offset + 24));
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
    WORDS.set(target, offset, word0);
    WORDS.set(target, offset + 8, word1);
    WORDS.set(target, offset + 16, word2);
    WORDS.set(target, offset + 24, word3);
  }

  public String toHex() {
    return HexFormat.of().formatHex(encode());
  }

  /** The generated method is a chain of method handles, which exceeds the node's inlining depth. */
  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Digest other
        && word0 == other.word0
        && word1 == other.word1
        && word2 == other.word2
        && word3 == other.word3;
  }

  @Override
  public int hashCode() {
    int hash = 31 * Long.hashCode(word0) + Long.hashCode(word1);
    return 31 * (31 * hash + Long.hashCode(word2)) + Long.hashCode(word3);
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
