package org.zinnia.storage.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Writes a file from its start. The writeback of a large one delays the syncs of the log. So it
 * bounds its dirty pages, and while the log is in use it pauses for as long as each sync took.
 */
final class PacedFileStream extends OutputStream {
  private static final int SYNC_BYTES = 4 << 20;
  private static final long MAXIMUM_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Disk.OpenFile file;
  private final LongSupplier logActivity;
  private long lastLogActivity;
  private long fileLength;

  /** {@code logActivity} changes when a sync of the log begins or ends. */
  PacedFileStream(Disk.OpenFile file, LongSupplier logActivity) {
    this.file = file;
    this.logActivity = logActivity;
    lastLogActivity = logActivity.getAsLong();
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
      file.writeBytes(ByteBuffer.wrap(bytes, offset + copiedBytes, byteCount), fileLength);
      fileLength += byteCount;
      if (fileLength % SYNC_BYTES < byteCount) {
        syncAndPause();
      }
    }
  }

  private void syncAndPause() throws IOException {
    long startNanos = System.nanoTime();
    file.syncData();
    long activity = logActivity.getAsLong();
    if (activity != lastLogActivity) {
      lastLogActivity = activity;
      long nowNanos = System.nanoTime();
      long endNanos = nowNanos + Math.min(nowNanos - startNanos, MAXIMUM_PAUSE_NANOS);
      while (endNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
    }
  }
}
