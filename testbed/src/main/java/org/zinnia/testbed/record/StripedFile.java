package org.zinnia.testbed.record;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Several independent streams in one file, as chunks that each start with their stripe and their
 * length. Threads can write, and read, different stripes at once.
 */
final class StripedFile implements Closeable {
  private static final int HEADER_LENGTH = 2 * Integer.BYTES;

  private final OutputStream output;

  /** Creates {@code file} for writing. */
  StripedFile(Path file) throws IOException {
    output = new FileOutputStream(file.toFile());
  }

  /** Each write becomes one chunk. Closing the stream leaves the file open. */
  OutputStream openOutput(int stripe) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        ByteBuffer chunk = ByteBuffer.allocate(HEADER_LENGTH + length);
        writeChunk(chunk.putInt(stripe).putInt(length).put(bytes, offset, length).array());
      }
    };
  }

  static InputStream openInput(Path file, int stripe) throws IOException {
    return new StripeInput(file, stripe);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private synchronized void writeChunk(byte[] chunk) throws IOException {
    output.write(chunk);
  }

  private static final class StripeInput extends InputStream {
    private final Path file;
    private final int stripe;
    private final InputStream input;
    private int remainingLength;

    StripeInput(Path file, int stripe) throws IOException {
      this.file = file;
      this.stripe = stripe;
      input = Files.newInputStream(file);
    }

    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      while (remainingLength == 0) {
        byte[] headerBytes = input.readNBytes(HEADER_LENGTH);
        if (headerBytes.length < HEADER_LENGTH) {
          return -1;
        }
        ByteBuffer header = ByteBuffer.wrap(headerBytes);
        int chunkStripe = header.getInt();
        int chunkLength = header.getInt();
        InvalidDataException.require(
            chunkLength >= 0, "%s is corrupt: a chunk has the length %d", file, chunkLength);
        if (chunkStripe == stripe) {
          remainingLength = chunkLength;
        } else {
          input.skipNBytes(chunkLength);
        }
      }
      int readLength = input.read(bytes, offset, Math.min(length, remainingLength));
      remainingLength -= Math.max(0, readLength);
      return readLength;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
