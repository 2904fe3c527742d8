package org.zinnia.testbed.record;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.protocol.codec.Encodable;

/** A buffered file of zigzag varints and sized byte strings. Not thread-safe. */
final class VarintOutput implements Closeable {
  private final OutputStream output;
  private final byte[] buffer = new byte[1 << 16];
  private int length;

  /** {@code formatName} includes the format's version. */
  VarintOutput(Path file, String formatName) throws IOException {
    output = Files.newOutputStream(file);
    writeBytes(formatName.getBytes(StandardCharsets.US_ASCII));
  }

  VarintOutput writeNumber(long value) {
    if (length > buffer.length - 10) {
      flush();
    }
    long bits = value << 1 ^ value >> 63;
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      buffer[length++] = (byte) (bits | 0x80);
    }
    buffer[length++] = (byte) bits;
    return this;
  }

  VarintOutput writeBoolean(boolean value) {
    return writeNumber(value ? 1 : 0);
  }

  VarintOutput writeValue(Encodable value) {
    writeBytes(value.encode());
    return this;
  }

  void flush() {
    try {
      output.write(buffer, 0, length);
      length = 0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    try (output) {
      flush();
    }
  }

  private void writeBytes(byte[] bytes) {
    writeNumber(bytes.length);
    for (byte value : bytes) {
      if (length == buffer.length) {
        flush();
      }
      buffer[length++] = value;
    }
  }
}
