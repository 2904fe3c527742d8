package org.zinnia.storage.disk;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.storage.disk.FaultInjector.FileOperation;

/** The durable file operations of one store. */
public final class Disk {
  /** The alignment of direct writes. */
  public static final int PAGE_BYTES = 4096;

  static final int STREAM_BUFFER_BYTES = 256 << 10;

  /** Above every file that is read through a {@link FileWindow}. */
  private static final int MAXIMUM_WINDOW_FILE_BYTES = 512 << 20;

  private static final String TEMPORARY_SUFFIX = ".tmp";

  @FunctionalInterface
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  /** The device cannot open a file, or cannot read a long range of it. */
  public static final class DefectiveFileException extends IOException {
    private static final long serialVersionUID = 1;

    DefectiveFileException(String message) {
      super(message);
    }
  }

  private final FaultInjector faultInjector;
  private final StorageMetrics metrics = new StorageMetrics();
  private final LogActivity logActivity = new LogActivity(System::nanoTime);

  public Disk(FaultInjector faultInjector) {
    this.faultInjector = faultInjector;
  }

  public StorageMetrics getMetrics() {
    return metrics;
  }

  public long getFreeBytes(Path directory) throws IOException {
    return faultInjector.limitFreeBytes(Files.getFileStore(directory).getUsableSpace());
  }

  /** Runs a write or a sync of the log, to which the other files leave time on the disk. */
  public void runLogOperation(FileOperation operation, FailureLatch.FileTask task)
      throws IOException {
    logActivity.beginOperation();
    try {
      task.run();
    } finally {
      logActivity.endOperation(operation == FileOperation.SYNC);
    }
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

  /** A start deletes the files with such a name. */
  public static Path getTemporaryPath(Path path) {
    return path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
  }

  public static void deleteTemporaryFiles(Path directory) throws IOException {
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

  /** Creates the file if it does not exist. */
  public OpenFile openForWriting(Path path) throws IOException {
    return new OpenFile(
        path, FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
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
    try (FileChannel channel =
        faultInjector.wrapChannel(path, FileChannel.open(path, StandardOpenOption.READ))) {
      channel.force(true);
    }
  }

  /** Creates or replaces {@code path} atomically and durably. Other links keep the old content. */
  public void replaceFile(Path path, ContentWriter content) throws IOException {
    Path temporaryPath = getTemporaryPath(path);
    try {
      FileChannel channel =
          FileChannel.open(
              temporaryPath,
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.WRITE);
      try (OpenFile file = new OpenFile(temporaryPath, channel)) {
        WritePacer pacer = new WritePacer(logActivity, DeferrableWrites.findUrgency());
        OutputStream output =
            new BufferedOutputStream(new PacedFileStream(file, pacer), STREAM_BUFFER_BYTES);
        content.writeContent(output);
        output.flush();
        file.syncData();
      }
      renameFile(temporaryPath, path);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  /** Unreadable pages become zeros, which the checksums of the copy detect. */
  public void copyFile(Path source, Path target) throws IOException {
    try (RandomAccessFile file = openForReading(source)) {
      byte[] buffer = new byte[STREAM_BUFFER_BYTES];
      long length = file.length();
      replaceFile(
          target,
          output -> {
            for (long offset = 0; offset < length; offset += buffer.length) {
              int byteCount = (int) Math.min(buffer.length, length - offset);
              salvageBytes(source, file, offset, buffer, 0, byteCount);
              output.write(buffer, 0, byteCount);
            }
          });
    }
  }

  /** Copies the file if it cannot be linked. */
  public void linkFile(Path source, Path link) throws IOException {
    try {
      Files.createLink(link, source.toRealPath());
    } catch (FileSystemException | UnsupportedOperationException _) {
      // A link cannot cross file systems. Any other cause recurs in the copy.
      copyFile(source, link);
    }
  }

  /** Compares two files as {@link #copyFile} reads them. */
  public boolean hasEqualContent(Path first, Path second) throws IOException {
    try (RandomAccessFile firstFile = openForReading(first);
        RandomAccessFile secondFile = openForReading(second)) {
      byte[] firstBytes = new byte[STREAM_BUFFER_BYTES];
      byte[] secondBytes = new byte[STREAM_BUFFER_BYTES];
      long length = firstFile.length();
      boolean isEqual = length == secondFile.length();
      for (long offset = 0; isEqual && offset < length; offset += STREAM_BUFFER_BYTES) {
        int byteCount = (int) Math.min(STREAM_BUFFER_BYTES, length - offset);
        salvageBytes(first, firstFile, offset, firstBytes, 0, byteCount);
        salvageBytes(second, secondFile, offset, secondBytes, 0, byteCount);
        isEqual = Arrays.equals(firstBytes, secondBytes);
      }
      return isEqual;
    }
  }

  /**
   * Throws {@link NoSuchFileException} only if the file does not exist. Unlike a FileChannel, the
   * result is not closed by an interrupt of the reader.
   */
  public static RandomAccessFile openForReading(Path path) throws IOException {
    try {
      return new RandomAccessFile(path.toFile(), "r");
    } catch (FileNotFoundException exception) {
      // This exception also reports a denied permission and an exhausted descriptor limit.
      if (Files.notExists(path)) {
        throw new NoSuchFileException(path.toString());
      }
      throw isDefective(path)
          ? new DefectiveFileException(String.valueOf(exception.getMessage()))
          : exception;
    }
  }

  /** Returns whether an open fails for a cause that is neither a permission nor a process limit. */
  private static boolean isDefective(Path path) throws IOException {
    try (FileChannel _ = FileChannel.open(path)) {
      return false;
    } catch (AccessDeniedException _) {
      return false;
    } catch (FileSystemException _) {
      FileChannel.open(getParent(path)).close();
      return true;
    }
  }

  /** Returns false if the range is beyond the end of the file, or the device cannot read it. */
  public boolean tryReadBytes(
      Path path, RandomAccessFile file, long fileOffset, byte[] bytes, int offset, int length) {
    try {
      faultInjector.checkRead(path, fileOffset, length);
      file.seek(fileOffset);
      file.readFully(bytes, offset, length);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Unreadable pages become zeros. */
  public FileWindow openWindow(Path path) throws IOException {
    RandomAccessFile file = openForReading(path);
    try {
      return new FileWindow(
          (int) Math.min(file.length(), MAXIMUM_WINDOW_FILE_BYTES),
          STREAM_BUFFER_BYTES,
          (fileOffset, bytes, offset, length) ->
              salvageBytes(path, file, fileOffset, bytes, offset, length),
          file);
    } catch (IOException exception) {
      file.close();
      throw exception;
    }
  }

  /** Reads up to {@code maximumLength} bytes from the start of a small file. */
  public byte[] readFile(Path path, int maximumLength) throws IOException {
    try (FileWindow file = openWindow(path)) {
      ByteBuffer range = file.readRange(0, maximumLength);
      return Arrays.copyOf(range.array(), range.limit());
    }
  }

  /**
   * Puts zeros for each unreadable page, and returns whether there was none. Throws if a whole
   * buffer is unreadable, because then the device has failed, and its content may come back.
   */
  private boolean salvageBytes(
      Path path, RandomAccessFile file, long fileOffset, byte[] bytes, int offset, int length)
      throws IOException {
    if (tryReadBytes(path, file, fileOffset, bytes, offset, length)) {
      return true;
    }
    int lostBytes = 0;
    for (int start = 0; start < length; start += PAGE_BYTES) {
      int byteCount = Math.min(PAGE_BYTES, length - start);
      if (!tryReadBytes(path, file, fileOffset + start, bytes, offset + start, byteCount)) {
        Arrays.fill(bytes, offset + start, offset + start + byteCount, (byte) 0);
        lostBytes += byteCount;
      }
    }
    if (lostBytes == STREAM_BUFFER_BYTES) {
      throw new DefectiveFileException(
          "cannot read " + length + " bytes of " + path + " at offset " + fileOffset);
    }
    return lostBytes == 0;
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

    private OpenFile(Path path, FileChannel channel) throws IOException {
      this.path = path;
      this.channel = faultInjector.wrapChannel(path, channel);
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
}
