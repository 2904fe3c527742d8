package org.zinnia.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;

/**
 * Reads the encoding of {@link ByteWriter}. Malformed input throws {@link InvalidDataException},
 * and no allocation exceeds the remaining input.
 */
public final class ByteReader {
  private final ByteBuffer buffer;

  public ByteReader(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /** Decodes one value that must occupy all of {@code bytes}. */
  public static <T> T decode(byte[] bytes, Function<ByteReader, T> decoder) {
    return decode(ByteBuffer.wrap(bytes), decoder);
  }

  /** Decodes one value that must occupy all remaining bytes of {@code buffer}. */
  public static <T> T decode(ByteBuffer buffer, Function<ByteReader, T> decoder) {
    T value = decoder.apply(new ByteReader(buffer));
    InvalidDataException.require(!buffer.hasRemaining(), "%d trailing bytes", buffer.remaining());
    return value;
  }

  public boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  public int readByte() {
    return requireBytes(1).get() & 0xff;
  }

  /** Returns the next byte without consuming it. */
  public int peekByte() {
    return requireBytes(1).get(buffer.position()) & 0xff;
  }

  public void readVersion(String formatName, int expectedVersion) {
    int version = readByte();
    InvalidDataException.require(
        version == expectedVersion,
        "%s has format version %d, expected %d",
        formatName,
        version,
        expectedVersion);
  }

  public boolean readBoolean() {
    return requireRange("boolean", readByte(), 1) == 1;
  }

  /** Reads a constant by its ordinal, so the order of {@code constants} is part of the format. */
  public <T> T readEnum(T[] constants) {
    return constants[(int) requireRange("enum code", readByte(), constants.length - 1)];
  }

  public int readInt() {
    return requireBytes(4).getInt();
  }

  /** Reads an integer from 0 to {@code maximum}. */
  public int readInt(String fieldName, int maximum) {
    return (int) requireRange(fieldName, readInt(), maximum);
  }

  public long readLong() {
    return requireBytes(8).getLong();
  }

  public void readLongs(long[] target, int offset, int count) {
    ByteBuffer source = requireBytes(Math.multiplyExact(count, Long.BYTES));
    source.asLongBuffer().get(target, offset, count);
    source.position(source.position() + count * Long.BYTES);
  }

  /** Reads a view, height or count. It is below 2^62, so adding two cannot overflow. */
  public long readCounter(String fieldName) {
    return requireRange(fieldName, readLong(), (1L << 62) - 1);
  }

  public int readEpoch() {
    return readInt("epoch", Integer.MAX_VALUE - 1);
  }

  public byte[] readBytes(int length) {
    requireBytes(length);
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  public byte[] readSizedBytes(String fieldName, int maximumLength) {
    return readBytes(readInt(fieldName, maximumLength));
  }

  public String readString(String fieldName, int maximumLength) {
    ByteBuffer bytes = ByteBuffer.wrap(readSizedBytes(fieldName, maximumLength));
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException exception) {
      throw new InvalidDataException(fieldName + " is not UTF-8");
    }
  }

  public PublicKey readKey() {
    return PublicKey.of(readBytes(PublicKey.LENGTH));
  }

  public Signature readSignature() {
    return Signature.of(readBytes(Signature.LENGTH));
  }

  public <T> @Nullable T readOptional(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  public <T> List<T> readList(String fieldName, int maximumCount, Function<ByteReader, T> decoder) {
    return readElements(readInt(fieldName, maximumCount), decoder);
  }

  /** Reads the elements of a list whose count has been read. */
  public <T> List<T> readElements(int count, Function<ByteReader, T> decoder) {
    requireBytes(count);
    List<T> values = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      values.add(decoder.apply(this));
    }
    return Collections.unmodifiableList(values);
  }

  private static long requireRange(String fieldName, long value, long maximum) {
    if (value < 0 || value > maximum) {
      throw new InvalidDataException(fieldName + "=" + value + " is outside 0.." + maximum);
    }
    return value;
  }

  private ByteBuffer requireBytes(int length) {
    if (length < 0 || buffer.remaining() < length) {
      throw new InvalidDataException(
          "input is truncated: " + length + " bytes expected, " + buffer.remaining() + " remain");
    }
    return buffer;
  }
}
