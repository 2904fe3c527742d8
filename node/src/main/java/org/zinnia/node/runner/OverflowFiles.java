package org.zinnia.node.runner;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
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

  private final Path directory;
  private final SlotAllocator pages = new SlotAllocator(PAGE_BYTES, () -> mapFile(FILE_BYTES));

  /** For the chunks of a download or of a save, which become garbage together. */
  private ByteBuffer chunks = ByteBuffer.allocate(0);

  private boolean hasFailed;
  private long allocatedBytes;

  OverflowFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns the sum of all buffers so far. */
  synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  @Override
  public synchronized ByteBuffer allocateBuffer(int byteCount) {
    ByteBuffer buffer = byteCount == PAGE_BYTES ? pages.allocateSlot() : allocateChunk(byteCount);
    allocatedBytes += byteCount;
    return buffer;
  }

  /** Call this periodically, because no allocation may follow. */
  synchronized void releaseUnusedFiles() {
    pages.releaseCollectedSlots();
  }

  /** Returns whether an allocation has failed since the last call. */
  synchronized boolean pollFailure() {
    boolean result = hasFailed;
    hasFailed = false;
    return result;
  }

  private ByteBuffer allocateChunk(int byteCount) {
    if (chunks.remaining() < byteCount) {
      chunks = mapFile(Math.max(FILE_BYTES, byteCount));
    }
    ByteBuffer buffer = chunks.slice(chunks.position(), byteCount);
    chunks.position(chunks.position() + byteCount);
    return buffer;
  }

  private ByteBuffer mapFile(int byteCount) {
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
      hasFailed = true;
      throw new OverflowFileException(exception);
    }
  }
}
