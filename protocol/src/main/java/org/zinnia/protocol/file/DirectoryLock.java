package org.zinnia.protocol.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An exclusive lock on a directory. The operating system releases it when the process exits. */
public final class DirectoryLock implements Closeable {
  static final String FILE_NAME = "LOCK";

  // Closing any descriptor of a file releases the process's POSIX lock on it, so a second attempt
  // within this process must fail before it opens the file.
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel channel;

  private DirectoryLock(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  public static DirectoryLock acquireLock(Path directory) throws IOException {
    Path path = directory.toRealPath().resolve(FILE_NAME);
    if (LOCKED_FILES.add(path)) {
      boolean isLocked = false;
      try {
        FileChannel channel =
            FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        isLocked = channel.tryLock() != null;
        if (isLocked) {
          return new DirectoryLock(path, channel);
        }
        channel.close();
      } finally {
        if (!isLocked) {
          LOCKED_FILES.remove(path);
        }
      }
    }
    throw new IOException(
        "directory "
            + directory
            + " is locked by another replica process; stop that process first");
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_FILES.remove(path);
    }
  }
}
