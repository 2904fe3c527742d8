package org.zinnia.protocol.codec;

/** A value with exactly one byte encoding. Each implementation has a static {@code read} method. */
public interface Encodable {
  void write(ByteWriter writer);

  default byte[] encode() {
    return new ByteWriter().write(this).toBytes();
  }
}
