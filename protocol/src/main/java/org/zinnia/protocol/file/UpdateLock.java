package org.zinnia.protocol.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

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
    Path lockFile = getLockFile(file);
    synchronized (PROCESS_LOCK) {
      try (FileChannel channel =
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.lock();
        return update.updateFile();
      }
    }
  }

  /**
   * Like {@link #runUpdate}, but creates the empty lock file writable for every user, so that only
   * the permissions of the directory and of {@code file} decide who can update it.
   */
  public static <T> T runMultiUserUpdate(Path file, Update<T> update) throws IOException {
    synchronized (PROCESS_LOCK) {
      try {
        Files.setAttribute(
            Files.createFile(getLockFile(file)),
            "posix:permissions",
            PosixFilePermissions.fromString("rw-rw-rw-"),
            LinkOption.NOFOLLOW_LINKS);
      } catch (FileSystemException exception) {
        // It exists, or the file system has fixed permissions. Opening it reports any other cause.
      }
      return runUpdate(file, update);
    }
  }

  private static Path getLockFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".lock");
  }
}
