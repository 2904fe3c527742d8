package org.zinnia.protocol.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Set;
import java.util.UUID;

/** Writes small files that are on disk, with their directory entry, when the call returns. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Throws {@link java.nio.file.FileAlreadyExistsException} instead of replacing a file. */
  public static void createFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    FileChannel channel =
        FileChannel.open(
            file, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE), attributes);
    try (channel) {
      ByteBuffer buffer = ByteBuffer.wrap(content);
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      channel.force(true);
    } catch (IOException exception) {
      // A partial file would make the repeated command fail with "already exists".
      Files.deleteIfExists(file);
      throw exception;
    }
    syncParentDirectory(file);
  }

  /** After a crash, {@code file} has either its previous or its new content. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling("." + UUID.randomUUID() + ".tmp");
    try {
      createFile(temporaryFile, content);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncParentDirectory(file);
  }

  /** Makes the directory entry of {@code file} durable. */
  public static void syncParentDirectory(Path file) throws IOException {
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
      directory.force(true);
    }
  }
}
