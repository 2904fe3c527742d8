package org.zinnia.storage.disk;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.storage.disk.FaultInjector.FileOperation;

/** The durable file operations of one store. */
public final class Disk {
  /** The alignment of direct writes. */
  public static final int PAGE_BYTES = 4096;

  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int STREAM_BUFFER_BYTES = 256 << 10;

  /** Bounds the dirty pages of a large file, whose writeback delays the syncs of the log. */
  private static final int STREAM_SYNC_BYTES = 4 << 20;

  @FunctionalInterface
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private final FaultInjector faultInjector;
  private final StorageMetrics metrics = new StorageMetrics();

  public Disk(FaultInjector faultInjector) {
    this.faultInjector = faultInjector;
  }

  public StorageMetrics getMetrics() {
    return metrics;
  }

  public static int alignLength(int length) {
    return Math.ceilDiv(length, PAGE_BYTES) * PAGE_BYTES;
  }

  public static ByteBuffer allocateAlignedBuffer(int capacity) {
    return ByteBuffer.allocateDirect(capacity + PAGE_BYTES)
        .alignedSlice(PAGE_BYTES)
        .slice(0, capacity);
  }

  /** Returns the files whose names match {@code pattern}, sorted; none if there is no directory. */
  public static List<Path> listFiles(Path directory, String pattern) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }

  static void deleteTemporaryFiles(Path directory) throws IOException {
    for (Path path : listFiles(directory, ".*\\" + TEMPORARY_SUFFIX)) {
      Files.delete(path);
    }
  }

  /** Opens a file for aligned writes, which bypass the page cache if the file system allows it. */
  public OpenFile openAligned(Path path) throws IOException {
    if (PAGE_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
      try {
        return new OpenFile(
            path, FileChannel.open(path, StandardOpenOption.WRITE, loadDirectOption()));
      } catch (UnsupportedOperationException | FileSystemException _) {
        // The file system rejects O_DIRECT. Any other cause recurs in the buffered open.
      }
    }
    return new OpenFile(path, FileChannel.open(path, StandardOpenOption.WRITE));
  }

  public void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = getParent(directory);
      createDirectory(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Makes a file, or the entries of a directory, durable. */
  public void syncPath(Path path) throws IOException {
    faultInjector.checkOperation(FileOperation.SYNC, path);
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates or replaces {@code path} atomically and durably. Other links keep the old content. */
  public void replaceFile(Path path, ContentWriter content) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
    try {
      FileChannel channel =
          FileChannel.open(
              temporaryPath,
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.WRITE);
      try (OpenFile file = new OpenFile(temporaryPath, channel)) {
        OutputStream output = new BufferedOutputStream(new FileStream(file), STREAM_BUFFER_BYTES);
        content.writeContent(output);
        output.flush();
        file.syncData();
      }
      renameFile(temporaryPath, path);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  public void copyFile(Path source, Path target) throws IOException {
    replaceFile(target, output -> Files.copy(source, output));
  }

  public void renameFile(Path source, Path target) throws IOException {
    faultInjector.checkOperation(FileOperation.RENAME, target);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Uses reflection because javac has no way to suppress its warning about this exported class. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException exception) {
      throw new UnsupportedOperationException(
          "the runtime lacks the module jdk.unsupported", exception);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  public final class OpenFile implements Closeable {
    private final Path path;
    private final FileChannel channel;

    private OpenFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    public void writeBytes(ByteBuffer bytes, long offset) throws IOException {
      faultInjector.checkOperation(FileOperation.WRITE, path);
      metrics.fileBytes.add(bytes.remaining());
      for (long position = offset; bytes.hasRemaining(); ) {
        position += channel.write(bytes, position);
      }
    }

    public void syncData() throws IOException {
      faultInjector.checkOperation(FileOperation.SYNC, path);
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  private static final class FileStream extends OutputStream {
    private final OpenFile file;
    private long fileLength;

    FileStream(OpenFile file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      // The channel copies each write to a cached native buffer of the same length.
      for (int copiedBytes = 0; copiedBytes < length; copiedBytes += STREAM_BUFFER_BYTES) {
        int byteCount = Math.min(STREAM_BUFFER_BYTES, length - copiedBytes);
        file.writeBytes(ByteBuffer.wrap(bytes, offset + copiedBytes, byteCount), fileLength);
        fileLength += byteCount;
        if (fileLength % STREAM_SYNC_BYTES < byteCount) {
          file.syncData();
        }
      }
    }
  }
}
