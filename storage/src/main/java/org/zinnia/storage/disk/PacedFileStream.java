package org.zinnia.storage.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Writes a file from its start, with the syncs and pauses of a {@link WritePacer}. */
final class PacedFileStream extends OutputStream {
  /** The idle time of a busy log advances slowly, so the end of a pause is polled. */
  private static final long MINIMUM_SLEEP_NANOS = Duration.ofMillis(1).toNanos();

  private final Disk.OpenFile file;
  private final WritePacer pacer;
  private long fileLength;
  private long syncedLength;

  PacedFileStream(Disk.OpenFile file, WritePacer pacer) {
    this.file = file;
    this.pacer = pacer;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    // The channel copies each write to a cached native buffer of the same length.
    for (int copiedBytes = 0; copiedBytes < length; copiedBytes += Disk.STREAM_BUFFER_BYTES) {
      int byteCount = Math.min(Disk.STREAM_BUFFER_BYTES, length - copiedBytes);
      if (fileLength - syncedLength + byteCount > pacer.getPartBytes()) {
        syncAndPause();
      }
      file.writeBytes(ByteBuffer.wrap(bytes, offset + copiedBytes, byteCount), fileLength);
      fileLength += byteCount;
    }
  }

  private void syncAndPause() throws IOException {
    long startNanos = System.nanoTime();
    file.syncData();
    pacer.recordSync(fileLength - syncedLength, System.nanoTime() - startNanos);
    syncedLength = fileLength;
    long pauseNanos;
    while ((pauseNanos = pacer.getPauseNanos()) > 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(Math.max(MINIMUM_SLEEP_NANOS, pauseNanos));
    }
  }
}
