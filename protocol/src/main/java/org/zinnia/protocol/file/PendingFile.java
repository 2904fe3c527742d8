package org.zinnia.protocol.file;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** A new file with mode 0600 that gets its name only when it is complete and durable. */
public final class PendingFile implements Closeable {
  private final Path file;
  private final Path temporaryFile;
  private final OutputStream output;

  public PendingFile(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    this.file = file;
    temporaryFile =
        Files.createTempFile(
            Objects.requireNonNull(file.toAbsolutePath().getParent()), ".zinnia-", ".tmp");
    output = new BufferedOutputStream(Files.newOutputStream(temporaryFile));
  }

  public OutputStream getOutput() {
    return output;
  }

  public void publishFile() throws IOException {
    output.close();
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    Files.move(temporaryFile, file);
    DurableFiles.syncParentDirectory(file);
  }

  /** Deletes the content unless it is published. */
  @Override
  public void close() throws IOException {
    try (output) {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
