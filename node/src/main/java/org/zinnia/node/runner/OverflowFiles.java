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
import org.zinnia.protocol.receipt.AccountProof;

/**
 * Maps files that have no name, so the kernel can evict their pages, and frees their space with the
 * mapping or the process. Nothing in them must be durable.
 */
final class OverflowFiles implements StateMemory.OverflowStore {
  /** A process has at most 65,530 mappings by default. */
  private static final int FILE_BYTES = 4 << 20;

  private static final int PAGE_BYTES = AccountProof.Page.SIZE * Long.BYTES;
  private static final long RETRY_DELAY_MILLIS = 1_000;
  private static final ThrottledLog LOG = new ThrottledLog(OverflowFiles.class);

  private final Path directory;
  private final SlotAllocator pages = new SlotAllocator(PAGE_BYTES, () -> mapFile(FILE_BYTES));

  /** For the chunks of a download or of a save, which become garbage together. */
  private ByteBuffer chunks = ByteBuffer.allocate(0);

  private long nextAttemptMillis = Long.MIN_VALUE;
  private long allocatedBytes;

  OverflowFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns the sum of all buffers so far. */
  synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  @Override
  public synchronized @Nullable ByteBuffer allocateBuffer(int byteCount) {
    ByteBuffer buffer = byteCount == PAGE_BYTES ? pages.allocateSlot() : allocateChunk(byteCount);
    allocatedBytes += buffer == null ? 0 : byteCount;
    return buffer;
  }

  /** Call this periodically, because no allocation may follow. */
  synchronized void releaseUnusedFiles() {
    pages.releaseCollectedSlots();
  }

  private @Nullable ByteBuffer allocateChunk(int byteCount) {
    if (chunks.remaining() < byteCount) {
      ByteBuffer next = mapFile(Math.max(FILE_BYTES, byteCount));
      if (next == null) {
        return null;
      }
      chunks = next;
    }
    ByteBuffer buffer = chunks.slice(chunks.position(), byteCount);
    chunks.position(chunks.position() + byteCount);
    return buffer;
  }

  private @Nullable ByteBuffer mapFile(int byteCount) {
    if (MonotonicClock.getMillis() < nextAttemptMillis) {
      return null;
    }
    Path path = directory.resolve("overflow-" + UUID.randomUUID() + ".tmp");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      Files.delete(path);
      // A full disk fails this write, whereas a write to a hole of the mapping would be a fault.
      byte[] zeros = new byte[64 << 10];
      for (int offset = 0; offset < byteCount; offset += zeros.length) {
        file.write(zeros);
      }
      return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, byteCount);
    } catch (IOException exception) {
      nextAttemptMillis = MonotonicClock.getMillis() + RETRY_DELAY_MILLIS;
      LOG.atWarn()
          .addKeyValue("reason", exception.toString())
          .log("cannot keep balances outside the full heap; free disk space, or raise -Xmx");
      return null;
    }
  }
}
