package org.zinnia.testbed.record;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;

/** Reads a file of {@link VarintOutput}. A truncated file is an error. */
final class VarintInput implements Closeable {
  private static final int MAXIMUM_VALUE_BYTES = 64 << 20;

  private final Path file;
  private final Inflater inflater = new Inflater();
  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;

  VarintInput(Path file, String formatName) throws IOException {
    this(file, Files.newInputStream(file), formatName);
  }

  /** {@code source} is a part of {@code file}. */
  VarintInput(Path file, InputStream source, String formatName) throws IOException {
    this.file = file;
    input = new InflaterInputStream(source, inflater, buffer.length);
    if (!hasRemaining()
        || readNumber() != formatName.length()
        || !Arrays.equals(
            readBytes(formatName.length()), formatName.getBytes(StandardCharsets.US_ASCII))) {
      close();
      throw new InvalidDataException(file + " does not have the format " + formatName);
    }
  }

  boolean hasRemaining() throws IOException {
    if (position == limit) {
      position = 0;
      try {
        limit = Math.max(0, input.read(buffer));
      } catch (EOFException | ZipException exception) {
        close();
        throw new InvalidDataException(file + " is incomplete, corrupt or of an older format");
      }
    }
    return position < limit;
  }

  long readNumber() throws IOException {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte value = readByte();
      bits |= (value & 0x7fL) << shift;
      if (value >= 0) {
        return bits >>> 1 ^ -(bits & 1);
      }
    }
  }

  int readInt() throws IOException {
    return (int) readNumber();
  }

  /** Reads a number from 0 to {@code size - 1}. */
  int readIndex(int size) throws IOException {
    long index = readNumber();
    if (index < 0 || index >= size) {
      throw new InvalidDataException(
          file + " is corrupt: index=" + index + " is not below " + size);
    }
    return (int) index;
  }

  <T> T readEnum(T[] constants) throws IOException {
    return constants[readIndex(constants.length)];
  }

  boolean readBoolean() throws IOException {
    return readIndex(2) == 1;
  }

  <T> T readValue(Function<ByteReader, T> decoder) throws IOException {
    return ByteReader.decode(readBytes(readIndex(MAXIMUM_VALUE_BYTES)), decoder);
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    input.close();
  }

  private byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = readByte();
    }
    return bytes;
  }

  private byte readByte() throws IOException {
    if (position == limit && !hasRemaining()) {
      throw new InvalidDataException(file + " is truncated");
    }
    return buffer[position++];
  }
}
