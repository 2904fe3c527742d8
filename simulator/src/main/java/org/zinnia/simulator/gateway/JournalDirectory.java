package org.zinnia.simulator.gateway;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A payer's journal and its backup. They are real files, in memory where Linux offers that. */
final class JournalDirectory implements AutoCloseable {
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  private final Path root;
  private Path current;
  private @Nullable Path backup;
  private int copyCount;

  JournalDirectory() {
    try {
      root =
          Files.isWritable(MEMORY_DIRECTORY)
              ? Files.createTempDirectory(MEMORY_DIRECTORY, "zinnia-payer")
              : Files.createTempDirectory("zinnia-payer");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    current = createPath();
  }

  Path getPath() {
    return current;
  }

  void takeBackup() {
    backup = copyDirectory(current);
  }

  /** Continues with a copy, which the writes that are still queued do not reach. */
  void loseQueuedWrites() {
    current = copyDirectory(current);
  }

  /** Continues with the backup, or without one with an empty directory. */
  void restoreBackup() {
    current = backup == null ? createPath() : backup;
    backup = null;
  }

  /** Returns another host's journal: a copy of the backup, or an empty one. */
  JournalDirectory copyBackup() {
    JournalDirectory copy = new JournalDirectory();
    if (backup != null) {
      copy.current = copy.copyDirectory(backup);
    }
    return copy;
  }

  @Override
  public void close() {
    try {
      MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path createPath() {
    return root.resolve("journal-" + copyCount++);
  }

  private Path copyDirectory(Path source) {
    try (Stream<Path> files = Files.list(source)) {
      Path copy = Files.createDirectory(createPath());
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
      return copy;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
