package org.zinnia.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;

/** A growable big-endian output buffer. */
public final class ByteWriter {
  private ByteBuffer buffer;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int initialCapacity) {
    buffer = ByteBuffer.allocate(initialCapacity);
  }

  public ByteWriter writeByte(int value) {
    reserveBytes(1).put((byte) value);
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeInt(int value) {
    reserveBytes(4).putInt(value);
    return this;
  }

  public ByteWriter writeLong(long value) {
    reserveBytes(8).putLong(value);
    return this;
  }

  public ByteWriter writeLongs(long[] values, int offset, int count) {
    ByteBuffer target = reserveBytes(count * Long.BYTES);
    target.asLongBuffer().put(values, offset, count);
    target.position(target.position() + count * Long.BYTES);
    return this;
  }

  public ByteWriter writeBytes(byte[] bytes) {
    return writeBytes(bytes, 0, bytes.length);
  }

  public ByteWriter writeBytes(byte[] bytes, int offset, int length) {
    reserveBytes(length).put(bytes, offset, length);
    return this;
  }

  public ByteWriter writeSizedBytes(byte[] bytes) {
    return writeInt(bytes.length).writeBytes(bytes);
  }

  public ByteWriter writeString(String value) {
    return writeSizedBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter writeKey(PublicKey key) {
    return writeBytes(key.toBytes());
  }

  public ByteWriter writeSignature(Signature signature) {
    return writeBytes(signature.toBytes());
  }

  public ByteWriter write(Encodable value) {
    value.write(this);
    return this;
  }

  public ByteWriter writeOptional(@Nullable Encodable value) {
    writeBoolean(value != null);
    return value == null ? this : write(value);
  }

  public ByteWriter writeList(List<? extends Encodable> values) {
    return writeList(values, ByteWriter::write);
  }

  public <T> ByteWriter writeList(List<? extends T> values, BiConsumer<ByteWriter, T> encoder) {
    writeInt(values.size());
    for (T value : values) {
      encoder.accept(this, value);
    }
    return this;
  }

  public int getLength() {
    return buffer.position();
  }

  /** Returns the written bytes without copying; valid until the next write or {@link #clear}. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(buffer.array(), 0, buffer.position());
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  /** Discards the content and keeps the capacity. */
  public ByteWriter clear() {
    buffer.clear();
    return this;
  }

  private ByteBuffer reserveBytes(int length) {
    if (buffer.remaining() < length) {
      int capacity = Math.max(Math.addExact(buffer.position(), length), 2 * buffer.capacity());
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
