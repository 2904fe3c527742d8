package org.zinnia.protocol.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Serializes the threads and processes that read a file and then replace it. */
public final class UpdateLock {
  /** A file lock belongs to the whole process, so its threads must not request it concurrently. */
  private static final Object PROCESS_LOCK = new Object();

  /** Reads and replaces the file. */
  public interface Update<T> {
    T updateFile() throws IOException;
  }

  private UpdateLock() {}

  /** Locks {@code file} with the suffix {@code .lock}, because {@code file} itself is replaced. */
  public static <T> T runUpdate(Path file, Update<T> update) throws IOException {
    Path lockFile = file.resolveSibling(file.getFileName() + ".lock");
    synchronized (PROCESS_LOCK) {
      try (FileChannel channel =
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.lock();
        return update.updateFile();
      }
    }
  }
}
