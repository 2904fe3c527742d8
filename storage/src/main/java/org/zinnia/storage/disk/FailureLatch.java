package org.zinnia.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the first write failure. After a failed fsync the content of the file is unknown and a
 * second fsync may report success, so no later write may be acknowledged.
 */
public final class FailureLatch {
  @FunctionalInterface
  public interface FileTask {
    void run() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FailureLatch.class);

  private final Path directory;
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();

  public FailureLatch(Path directory) {
    this.directory = directory;
  }

  public @Nullable IOException getFailure() {
    return failure.get();
  }

  public void requireNoFailure() {
    IOException cause = failure.get();
    if (cause != null) {
      throw createException(cause);
    }
  }

  /** Returns the exception for the caller to throw. */
  public UncheckedIOException recordFailure(IOException cause) {
    if (failure.compareAndSet(null, cause)) {
      LOGGER.error("store in {} refuses writes until it is reopened", directory, cause);
    }
    return createException(cause);
  }

  public void runTask(FileTask task) {
    requireNoFailure();
    try {
      task.run();
    } catch (IOException exception) {
      throw recordFailure(exception);
    }
  }

  /** Runs a task that has no caller to report to; the next write or sync reports its failure. */
  public void runBackgroundTask(FileTask task) {
    try {
      runTask(task);
    } catch (RuntimeException | OutOfMemoryError exception) {
      recordFailure(new IOException(exception));
    }
  }

  private UncheckedIOException createException(IOException cause) {
    return new UncheckedIOException(
        "store in " + directory + " failed and must be reopened: " + cause.getMessage(), cause);
  }
}
