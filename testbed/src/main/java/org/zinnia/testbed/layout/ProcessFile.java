package org.zinnia.testbed.layout;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A process id that counts only while its process holds the file's lock, so it is never stale. */
public record ProcessFile(Path file) {
  /** An unreachable channel would be closed, which releases its lock. */
  private static final List<FileLock> HELD_LOCKS = new ArrayList<>();

  /** Locks the file until this process ends. */
  public void lockForThisProcess() throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    // Byte 0 excludes a second replica. Byte 1 shows that the content is current.
    FileLock exclusion = channel.tryLock(0, 1, false);
    if (exclusion == null) {
      channel.close();
      throw new IOException("another process has locked " + file);
    }
    channel
        .truncate(0)
        .write(StandardCharsets.US_ASCII.encode(ProcessHandle.current().pid() + "\n"));
    HELD_LOCKS.addAll(List.of(exclusion, channel.lock(1, 1, false)));
  }

  /** Returns the process that holds the lock, if any. Must not be called by that process. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ);
        FileLock probe = channel.tryLock(1, 1, true)) {
      return probe != null
          ? Optional.empty()
          : ProcessHandle.of(Long.parseLong(Files.readString(file).strip()));
    }
  }
}
