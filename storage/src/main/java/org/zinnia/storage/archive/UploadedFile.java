package org.zinnia.storage.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FileWindow;

/**
 * A local file as the content of its object. Each read checks it against {@code reference}, because
 * a write-once store would keep wrong content under the object's name.
 */
record UploadedFile(Disk disk, Path path, ObjectReference reference)
    implements ObjectStore.Content {
  static UploadedFile hashFile(Disk disk, Path path) throws IOException {
    try (FileWindow file = disk.openWindow(path)) {
      UploadedFile upload =
          new UploadedFile(disk, path, ObjectReference.create(path.getFileName().toString(), file));
      if (file.hasUnreadablePage()) {
        // Zeros may replace only the pages that stay unreadable.
        try (InputStream input = upload.openStream()) {
          input.skipNBytes(upload.getLength());
        }
      }
      return upload;
    }
  }

  @Override
  public int getLength() {
    return reference.length();
  }

  @Override
  public InputStream openStream() throws IOException {
    return new CheckedStream(disk.openWindow(path));
  }

  private final class CheckedStream extends InputStream {
    private final FileWindow file;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private int nextOffset;

    CheckedStream(FileWindow file) {
      this.file = file;
    }

    @Override
    public int read() throws IOException {
      return tryFillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (!tryFillChunk()) {
        return length == 0 ? 0 : -1;
      }
      int byteCount = Math.min(length, chunk.remaining());
      chunk.get(bytes, offset, byteCount);
      return byteCount;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    /** Returns false at the end of the file. */
    private boolean tryFillChunk() throws IOException {
      if (!chunk.hasRemaining() && nextOffset < getLength()) {
        ByteBuffer next = file.readRange(nextOffset, ObjectReference.CHUNK_BYTES);
        if (!reference.matchesChunk(nextOffset, next)) {
          throw new IOException("two reads of " + path + " have returned different content");
        }
        chunk = next;
        nextOffset += ObjectReference.CHUNK_BYTES;
      }
      return chunk.hasRemaining();
    }
  }
}
