package org.zinnia.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Lets a test fail the file operations of a store, as a full or defective disk would. */
@FunctionalInterface
public interface FaultInjector {
  FaultInjector NONE = (_, _) -> {};

  enum FileOperation {
    WRITE,
    SYNC,
    RENAME
  }

  /** Called before each operation, on any thread. An exception replaces the operation. */
  void checkOperation(FileOperation operation, Path path) throws IOException;

  /**
   * Called before each read of a segment, table, snapshot or signer state. An exception replaces
   * it.
   */
  default void checkRead(Path path, long offset, int length) throws IOException {}

  /** Called for each file or directory that is opened for a write or a sync. */
  default FileChannel wrapChannel(Path path, FileChannel channel) throws IOException {
    return channel;
  }

  /** Returns the free space that the store sees, if the file system has {@code freeBytes}. */
  default long limitFreeBytes(long freeBytes) throws IOException {
    return freeBytes;
  }
}
