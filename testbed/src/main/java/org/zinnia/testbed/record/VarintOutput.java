package org.zinnia.testbed.record;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.zinnia.protocol.codec.Encodable;

/**
 * A compressed stream of zigzag varints and sized byte strings. Only Huffman coding pays for itself
 * on such data. Not thread-safe.
 */
final class VarintOutput implements Closeable {
  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
  private final OutputStream output;
  private final byte[] buffer = new byte[1 << 15];
  private int length;

  /** {@code formatName} includes the format's version. */
  VarintOutput(Path file, String formatName) throws IOException {
    this(Files.newOutputStream(file), formatName);
  }

  VarintOutput(OutputStream target, String formatName) {
    deflater.setStrategy(Deflater.HUFFMAN_ONLY);
    output =
        new DeflaterOutputStream(
            new BufferedOutputStream(target, buffer.length), deflater, buffer.length);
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

  private void flush() {
    try {
      output.write(buffer, 0, length);
      length = 0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    try (deflater;
        output) {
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
