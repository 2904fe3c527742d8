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
  // Closing any descriptor of a file releases the process's POSIX lock on it, so a second attempt
  // within this process must fail before it opens the file.
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel channel;

  private DirectoryLock(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Locks a directory of a replica. */
  public static DirectoryLock acquireLock(Path directory) throws IOException {
    return acquireLock(directory, "LOCK", "replica process");
  }

  /** {@code ownerName} describes the other holder in the error message. */
  public static DirectoryLock acquireLock(Path directory, String fileName, String ownerName)
      throws IOException {
    Path path = directory.toRealPath().resolve(fileName);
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
        "directory %s is locked by another %s; stop it first".formatted(directory, ownerName));
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_FILES.remove(path);
    }
  }
}
