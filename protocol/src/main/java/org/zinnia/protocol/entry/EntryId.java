package org.zinnia.protocol.entry;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.hash.Digest;

/**
 * The 16 bytes under which an entry executes once. If {@code high} is 0, then {@code low} is a
 * sequence number, which admin identities and the entries of versions 1 to 3 have. Any other value
 * is a <i>payment id</i>.
 */
public record EntryId(long high, long low) implements Encodable, Comparable<EntryId> {
  public static final int LENGTH = 16;
  public static final int MAXIMUM_KEY_LENGTH = 256;

  /**
   * Returns the payment id of {@code idempotencyKey}.
   *
   * @throws IllegalArgumentException unless the key is 1 to 256 bytes of valid UTF-8
   */
  public static EntryId fromKey(String idempotencyKey) {
    byte[] bytes = idempotencyKey.getBytes(StandardCharsets.UTF_8);
    if (bytes.length == 0
        || bytes.length > MAXIMUM_KEY_LENGTH
        || !new String(bytes, StandardCharsets.UTF_8).equals(idempotencyKey)) {
      throw new IllegalArgumentException(
          "idempotencyKey has %d bytes, expected 1..%d bytes of valid UTF-8"
              .formatted(bytes.length, MAXIMUM_KEY_LENGTH));
    }
    Digest hash =
        Digest.compute(new ByteWriter(5 + bytes.length).writeByte(0).writeSizedBytes(bytes));
    return createPaymentId(hash.word0(), hash.word1());
  }

  /** Returns a payment id for an order without an idempotency key. */
  public static EntryId createRandom(RandomGenerator random) {
    return createPaymentId(random.nextLong(), random.nextLong());
  }

  public static EntryId ofSequence(long sequence) {
    return new EntryId(0, sequence);
  }

  /** Throws {@link IllegalArgumentException} unless {@code hex} has 32 hexadecimal digits. */
  public static EntryId fromHex(String hex) {
    if (hex.length() != 2 * LENGTH) {
      throw new IllegalArgumentException(
          "id has %d characters, expected %d hexadecimal digits"
              .formatted(hex.length(), 2 * LENGTH));
    }
    return ByteReader.decode(HexFormat.of().parseHex(hex), EntryId::read);
  }

  public static EntryId read(ByteReader reader) {
    return new EntryId(reader.readLong(), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(high).writeLong(low);
  }

  public boolean isSequence() {
    return high == 0;
  }

  /** Throws {@link IllegalStateException} for a payment id. */
  public long getSequence() {
    if (!isSequence()) {
      throw new IllegalStateException("id=" + this + " is a payment id, not a sequence number");
    }
    return low;
  }

  public String toHex() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }

  /** A hash table uses this order if a sender chooses ids with equal hash codes. */
  @Override
  public int compareTo(EntryId other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  /** Returns a sequence number in decimal, and a payment id as 32 hexadecimal digits. */
  @Override
  public String toString() {
    return isSequence() ? Long.toString(low) : toHex();
  }

  private static EntryId createPaymentId(long high, long low) {
    return new EntryId(high == 0 ? 1 : high, low);
  }
}
