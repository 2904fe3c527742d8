package org.zinnia.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/**
 * Models what survives a power loss in one directory tree: of a file, its content at its last sync,
 * and of a directory, its entries at its last sync. It observes the channels themselves, so it
 * notices a missing call of {@link FileChannel#force}.
 */
public final class PageCache implements FaultInjector {
  private record Entry(Object inode, boolean isDirectory) {}

  private final Path root;
  private final Path linkDirectory;
  private final Map<Object, byte[]> durableContent = new HashMap<>();
  private final Map<Path, Map<Path, Entry>> durableEntries = new HashMap<>();
  private final Map<Object, Path> links = new HashMap<>();

  /** Everything in {@code root} is durable now. {@code linkDirectory} is outside it. */
  public PageCache(Path root, Path linkDirectory) throws IOException {
    this.root = root;
    this.linkDirectory = Files.createDirectories(linkDirectory);
    try (Stream<Path> paths = Files.walk(Files.createDirectories(root))) {
      for (Path path : paths.toList()) {
        recordSync(Files.isDirectory(path) ? path : linkFile(path));
      }
    }
  }

  @Override
  public void checkOperation(FileOperation operation, Path path) {}

  @Override
  public FileChannel wrapChannel(Path path, FileChannel channel) throws IOException {
    return new ObservedChannel(
        Files.isDirectory(path) ? path.normalize() : linkFile(path), channel);
  }

  /** Writes to {@code target} what {@link #root} would hold after a power loss now. */
  public synchronized Path copyDurableFiles(Path target) throws IOException {
    copyDirectory(root, target);
    return target;
  }

  private void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (var entry : durableEntries.getOrDefault(source, Map.of()).entrySet()) {
      if (entry.getValue().isDirectory) {
        copyDirectory(source.resolve(entry.getKey()), target.resolve(entry.getKey()));
      } else {
        Files.write(
            target.resolve(entry.getKey()),
            durableContent.getOrDefault(entry.getValue().inode, new byte[0]));
      }
    }
  }

  /**
   * The link follows the file through renames, and keeps its inode number from being used again.
   */
  private synchronized Path linkFile(Path path) throws IOException {
    Object inode = readInode(path);
    if (!links.containsKey(inode)) {
      links.put(
          inode, Files.createLink(linkDirectory.resolve(Integer.toString(links.size())), path));
    }
    return links.get(inode);
  }

  private synchronized void recordSync(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      durableContent.put(readInode(path), Files.readAllBytes(path));
      return;
    }
    Map<Path, Entry> entries = new HashMap<>();
    for (Path child : Disk.listFiles(path, ".*")) {
      try {
        entries.put(child.getFileName(), new Entry(readInode(child), Files.isDirectory(child)));
      } catch (NoSuchFileException _) {
        // Another thread has renamed or deleted it. A rename is followed by its own sync.
      }
    }
    durableEntries.put(path, entries);
  }

  private static Object readInode(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  /** Supports only the operations that the stores use. */
  private final class ObservedChannel extends FileChannel {
    private final Path path;
    private final FileChannel channel;

    ObservedChannel(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
      recordSync(path);
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
      return channel.write(source, position);
    }

    @Override
    protected void implCloseChannel() throws IOException {
      channel.close();
    }

    @Override
    public int write(ByteBuffer source) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int read(ByteBuffer target, long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long size, boolean isShared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long position, long size, boolean isShared) {
      throw new UnsupportedOperationException();
    }
  }
}
