package org.zinnia.node.runner;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.MonotonicClock;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.memory.StateMemory;

/**
 * Maps files that have no name, so the kernel can evict their pages, and frees their space with the
 * mapping or the process. Nothing in them must be durable.
 */
final class OverflowFiles implements StateMemory.OverflowStore {
  /** One buffer keeps its whole file, and a process has at most 65,530 mappings by default. */
  private static final int FILE_BYTES = 4 << 20;

  private static final long RETRY_DELAY_MILLIS = 1_000;
  private static final ThrottledLog LOG = new ThrottledLog(OverflowFiles.class);

  private final Path directory;
  private ByteBuffer mapping = ByteBuffer.allocate(0);
  private long nextAttemptMillis = Long.MIN_VALUE;
  private long allocatedBytes;

  OverflowFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns the sum of all files so far. */
  synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  @Override
  public synchronized @Nullable ByteBuffer allocateBuffer(int byteCount) {
    int alignedCount = Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
    if (mapping.remaining() < alignedCount && !tryMapFile(Math.max(FILE_BYTES, alignedCount))) {
      return null;
    }
    ByteBuffer buffer = mapping.slice(mapping.position(), byteCount);
    mapping.position(mapping.position() + alignedCount);
    return buffer;
  }

  private boolean tryMapFile(int byteCount) {
    if (MonotonicClock.getMillis() < nextAttemptMillis) {
      return false;
    }
    Path path = directory.resolve("overflow-" + UUID.randomUUID() + ".tmp");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      Files.delete(path);
      // A full disk fails this write, whereas a write to a hole of the mapping would be a fault.
      byte[] zeros = new byte[64 << 10];
      for (int offset = 0; offset < byteCount; offset += zeros.length) {
        file.write(zeros);
      }
      mapping = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, byteCount);
      allocatedBytes += byteCount;
      return true;
    } catch (IOException exception) {
      nextAttemptMillis = MonotonicClock.getMillis() + RETRY_DELAY_MILLIS;
      LOG.atWarn()
          .addKeyValue("reason", exception.toString())
          .log("cannot keep balances outside the full heap; free disk space, or raise -Xmx");
      return false;
    }
  }
}
