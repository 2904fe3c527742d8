package org.zinnia.history.audit;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.hash.Digest;

/**
 * The framing of an incident bundle: a text line with the format version, then frames of a type, a
 * length and a payload, and last the SHA-256 of everything before it.
 */
public final class BundleFile {
  private static final String NAME = "zinnia-incident-bundle ";

  /**
   * Version 1 has no content-only block, no end path, and only the original ledger rules. Versions
   * 1 and 2 have no missing certificates, and their net changes omit cancels. Only version 4 can
   * have payment ids.
   */
  private static final int VERSION = 4;

  private static final int BUFFER_LENGTH = 1 << 16;

  /** Ordinals are part of the format, and frames appear in this order. */
  public enum FrameType {
    MANIFEST,
    SURVIVING_BLOCK,
    DISPLACED_BLOCK,
    STATE_CHUNK,
    END
  }

  record Frame(FrameType type, byte[] payload) {}

  private BundleFile() {}

  /** Returns whether {@code file} starts as a bundle of any version. */
  public static boolean isBundle(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return isBundle(input);
    }
  }

  /** Consumes the first bytes of {@code input}. */
  public static boolean isBundle(InputStream input) throws IOException {
    return NAME.equals(new String(input.readNBytes(NAME.length()), StandardCharsets.US_ASCII));
  }

  private static byte[] formatHeader(int version) {
    return (NAME + version + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  public static final class Writer {
    private final MessageDigest hasher = Digest.createHasher();
    private final DataOutputStream output;

    public Writer(OutputStream target) throws IOException {
      output =
          new DataOutputStream(
              new DigestOutputStream(new BufferedOutputStream(target, BUFFER_LENGTH), hasher));
      output.write(formatHeader(VERSION));
    }

    public void writeFrame(FrameType type, byte[] payload) throws IOException {
      InvalidDataException.require(
          payload.length <= Documents.MAXIMUM_LENGTH,
          "the %s frame exceeds %d bytes",
          type,
          Documents.MAXIMUM_LENGTH);
      output.writeByte(type.ordinal());
      output.writeInt(payload.length);
      output.write(payload);
    }

    /** Returns the checksum. */
    public Digest finishFile() throws IOException {
      writeFrame(FrameType.END, new byte[0]);
      byte[] checksum = hasher.digest();
      output.write(checksum);
      output.flush();
      return Digest.fromBytes(checksum, 0);
    }
  }

  public static final class Reader {
    private final MessageDigest hasher = Digest.createHasher();
    private final InputStream input;
    private final int version;
    private Frame next;

    public Reader(InputStream source) throws IOException {
      input = new DigestInputStream(new BufferedInputStream(source, BUFFER_LENGTH), hasher);
      byte[] header = input.readNBytes(formatHeader(VERSION).length);
      version =
          IntStream.rangeClosed(1, VERSION)
              .filter(known -> Arrays.equals(header, formatHeader(known)))
              .findFirst()
              .orElseThrow(
                  () ->
                      new InvalidDataException(
                          "the file is not an incident bundle of format version 1 to " + VERSION));
      next = readFrame(input);
    }

    int getVersion() {
      return version;
    }

    /** Returns the payload of the next frame, or null if that frame has another type. */
    public byte @Nullable [] pollFrame(FrameType type) throws IOException {
      if (next.type != type) {
        return null;
      }
      byte[] payload = next.payload;
      next = readFrame(input);
      return payload;
    }

    /** Returns the checksum, or throws unless it is correct and ends the file. */
    Digest finishFile() throws IOException {
      InvalidDataException.require(
          next.type == FrameType.END, "the bundle has a misplaced %s frame", next.type);
      byte[] checksum = hasher.digest();
      InvalidDataException.require(
          Arrays.equals(readBytes(input, Digest.LENGTH), checksum),
          "the checksum does not match: the bundle was changed after its export");
      InvalidDataException.require(input.read() < 0, "the bundle has bytes after its checksum");
      return Digest.fromBytes(checksum, 0);
    }

    private static Frame readFrame(InputStream input) throws IOException {
      ByteReader header = new ByteReader(ByteBuffer.wrap(readBytes(input, 1 + Integer.BYTES)));
      FrameType type = header.readEnum(FrameType.values());
      return new Frame(
          type, readBytes(input, header.readInt("frame length", Documents.MAXIMUM_LENGTH)));
    }

    private static byte[] readBytes(InputStream input, int length) throws IOException {
      byte[] bytes = input.readNBytes(length);
      InvalidDataException.require(bytes.length == length, "the bundle is truncated");
      return bytes;
    }
  }
}
