package org.zinnia.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.FileWindow;

/**
 * What stays of a file that has moved to the object store. It authenticates any range of chunks.
 *
 * @param version the version of the object that was read back after the upload
 * @param chunkDigests the first {@link #DIGEST_BYTES} bytes of each chunk's SHA-256
 */
record ObjectReference(String name, String version, int length, byte[] chunkDigests) {
  static final int CHUNK_BYTES = 64 << 10;
  static final int MAXIMUM_TEXT_BYTES = 1024;

  private static final int FORMAT_VERSION = 1;
  private static final int DIGEST_BYTES = 16;

  /** Equal names imply equal content, so an upload never has to replace an object. */
  static ObjectReference create(String fileName, FileWindow file) throws IOException {
    ByteWriter digests = new ByteWriter();
    for (int offset = 0; offset < file.getLength(); offset += CHUNK_BYTES) {
      digests.writeBytes(computeDigest(file.readRange(offset, CHUNK_BYTES)), 0, DIGEST_BYTES);
    }
    String name = fileName + "-" + Digest.compute(digests).toHex().substring(0, 2 * DIGEST_BYTES);
    return new ObjectReference(
        name, ObjectStore.NEWEST_VERSION, file.getLength(), digests.toBytes());
  }

  /** Returns null if the bytes are corrupt. */
  static @Nullable ObjectReference decode(byte[] bytes) {
    if (bytes.length < Checksums.LENGTH || !Checksums.hasValidTrailer(0, bytes, 0, bytes.length)) {
      return null;
    }
    ByteReader reader = new ByteReader(ByteBuffer.wrap(bytes));
    reader.readVersion("object reference", FORMAT_VERSION);
    return new ObjectReference(
        reader.readString("name", MAXIMUM_TEXT_BYTES),
        reader.readString("version", MAXIMUM_TEXT_BYTES),
        reader.readInt(),
        reader.readSizedBytes("chunkDigests", bytes.length));
  }

  byte[] encode() {
    byte[] bytes =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeString(name)
            .writeString(version)
            .writeInt(length)
            .writeSizedBytes(chunkDigests)
            .writeInt(0)
            .toBytes();
    Checksums.writeTrailer(0, bytes, 0, bytes.length);
    return bytes;
  }

  ObjectReference withVersion(String newVersion) {
    return new ObjectReference(name, newVersion, length, chunkDigests);
  }

  /** Returns whether {@code bytes} are the whole chunks of the file from {@code fileOffset}. */
  boolean matchesChunks(int fileOffset, byte[] bytes) {
    for (int offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
      ByteBuffer chunk =
          ByteBuffer.wrap(bytes, offset, Math.min(CHUNK_BYTES, bytes.length - offset));
      if (!matchesChunk(fileOffset + offset, chunk)) {
        return false;
      }
    }
    return true;
  }

  boolean matchesChunk(int fileOffset, ByteBuffer chunk) {
    int start = fileOffset / CHUNK_BYTES * DIGEST_BYTES;
    return Arrays.equals(
        computeDigest(chunk), 0, DIGEST_BYTES, chunkDigests, start, start + DIGEST_BYTES);
  }

  private static byte[] computeDigest(ByteBuffer chunk) {
    MessageDigest hasher = Digest.getHasher();
    hasher.update(chunk.duplicate());
    return hasher.digest();
  }
}
