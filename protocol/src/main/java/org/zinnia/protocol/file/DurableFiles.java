package org.zinnia.protocol.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Writes files that are on disk, with their directory entry, when the call returns. */
public final class DurableFiles {
  /** A step that writes to {@code target}. */
  public interface IoConsumer<T> {
    void accept(T target) throws IOException;
  }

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
    replaceWithNewFile(file, temporaryFile -> createFile(temporaryFile, content));
  }

  /** Like {@link #replaceFile}, for UTF-8 text that need not fit into memory. */
  public static void replaceTextFile(Path file, IoConsumer<Writer> textWriter) throws IOException {
    replaceWithNewFile(
        file,
        temporaryFile -> {
          try (Writer output =
              Files.newBufferedWriter(temporaryFile, StandardOpenOption.CREATE_NEW)) {
            textWriter.accept(output);
          }
          try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            channel.force(true);
          }
        });
  }

  private static void replaceWithNewFile(Path file, IoConsumer<Path> creator) throws IOException {
    Path temporaryFile = file.resolveSibling("." + UUID.randomUUID() + ".tmp");
    try {
      creator.accept(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncParentDirectory(file);
  }

  /**
   * Returns the path to which a user's output {@code file} is written, after any symbolic link.
   * Throws {@link FileAlreadyExistsException} unless that is absent, or is a regular file that is
   * empty or already of this {@code kind}.
   *
   * @param isOfKind tests up to {@code maximumLength} bytes of the present content
   */
  public static Path resolveOutput(
      Path file, String kind, int maximumLength, Predicate<byte[]> isOfKind) throws IOException {
    if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      return file;
    }
    if (Files.isRegularFile(file)) {
      try (InputStream input = Files.newInputStream(file)) {
        byte[] content = input.readNBytes(maximumLength);
        if (content.length == 0 || isOfKind.test(content)) {
          return file.toRealPath();
        }
      }
    }
    throw new FileAlreadyExistsException(file + ", which is no " + kind + " file");
  }

  /** Makes the directory entry of {@code file} durable. */
  public static void syncParentDirectory(Path file) throws IOException {
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
      directory.force(true);
    }
  }
}
