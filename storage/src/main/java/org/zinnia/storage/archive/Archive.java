package org.zinnia.storage.archive;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.FileWindow;

/**
 * Reads the immutable files of a data directory wherever they are, and moves them. A file is named
 * by its local path. A move creates the copy before it deletes the original, so each method looks
 * in the data directory first. Any thread may call it.
 */
public final class Archive implements Closeable {
  /** Beside a moved file's local path: the directory with its {@link ObjectReference}. */
  public static final String REFERENCE_DIRECTORY_NAME = "archived";

  /** An empty file that shows that an archive directory is mounted. */
  public static final String MARKER_FILE_NAME = "MOUNTED";

  private static final int MAXIMUM_REFERENCE_BYTES = 1 << 20;

  @FunctionalInterface
  private interface Reader<S, T> {
    T readSource(S source) throws IOException;
  }

  private final Disk disk;
  private final @Nullable ArchiveLocation location;
  private final @Nullable VerifiedObjects objects;

  public Archive(Disk disk, @Nullable ArchiveLocation location) {
    this(disk, location, null);
  }

  /**
   * @param probeFile a file that the node uploads at its start. Without it, an {@link
   *     ObjectStore.AmbiguousRefusalException} is always an outage.
   */
  public Archive(Disk disk, @Nullable ArchiveLocation location, @Nullable Path probeFile) {
    this.disk = disk;
    this.location = location;
    objects =
        location instanceof ArchiveLocation.Bucket(ObjectStore store)
            ? new VerifiedObjects(store, disk, probeFile)
            : null;
  }

  public Disk getDisk() {
    return disk;
  }

  public @Nullable ArchiveLocation getLocation() {
    return location;
  }

  /** Returns null unless the archive is a directory. */
  public @Nullable Path getDirectory() {
    return location instanceof ArchiveLocation.Directory(Path path) ? path : null;
  }

  public boolean isObjectStore() {
    return objects != null;
  }

  /** Returns whether the object store has refused the last read of the probe file's object. */
  public boolean isProbeRefused() {
    return objects != null && objects.isProbeRefused();
  }

  public boolean isInObjectStore(Path localPath) {
    return !Files.exists(localPath) && Files.exists(getReferencePath(localPath));
  }

  /** Returns the path of the file, of its copy in the archive directory, or of its reference. */
  public Path findPath(Path localPath) {
    Path directory = getDirectory();
    if (isInObjectStore(localPath)) {
      return getReferencePath(localPath);
    }
    return directory == null || Files.exists(localPath)
        ? localPath
        : directory.resolve(localPath.getFileName());
  }

  /** Returns the local paths of the matching files, also of those that have moved. */
  public NavigableSet<Path> listFiles(Path localDirectory, String pattern) throws IOException {
    NavigableSet<Path> paths = new TreeSet<>();
    for (Path directory : listDirectories(localDirectory)) {
      for (Path path : Disk.listFiles(directory, pattern)) {
        paths.add(localDirectory.resolve(path.getFileName()));
      }
    }
    return paths;
  }

  /** Deletes the file, its copy in the archive directory and its reference, but no object. */
  public void deleteFile(Path localPath) throws IOException {
    for (Path directory : listDirectories(getParent(localPath))) {
      Files.deleteIfExists(directory.resolve(localPath.getFileName()));
    }
  }

  /**
   * Fills the start of {@code bytes}. Returns false if the file is missing, too short or
   * unreadable. Throws {@link ArchiveUnavailableException} if the object store does not supply it.
   */
  public boolean tryReadRange(Path localPath, int offset, byte[] bytes, int length)
      throws IOException {
    try {
      return readAnywhere(
          localPath,
          path -> {
            try (RandomAccessFile file = Disk.openForReading(path)) {
              return disk.tryReadBytes(path, file, offset, bytes, 0, length);
            }
          },
          reference -> {
            boolean isWithinFile = length <= reference.length() - offset;
            if (isWithinFile) {
              getObjects(localPath).readRange(reference, offset, bytes, 0, length);
            }
            return isWithinFile;
          });
    } catch (NoSuchFileException | Disk.DefectiveFileException _) {
      return false;
    }
  }

  /**
   * Throws unless the object store supplies the start of a moved file now, whatever is cached.
   * Returns the file's length. An empty file needs no request.
   */
  public long probeObject(Path localPath) throws IOException {
    return readAnywhere(
        localPath,
        Files::size,
        reference -> {
          getObjects(localPath).probeObject(reference);
          return (long) reference.length();
        });
  }

  /** Returns whether the object store answers, but not with that range of the moved file. */
  public boolean isRangeLost(Path localPath, int offset, int length) throws IOException {
    try {
      tryReadRange(localPath, offset, new byte[length], length);
      return false;
    } catch (ArchiveUnavailableException exception) {
      return exception.isObjectLost();
    }
  }

  /** Reads past any cache. Throws {@link NoSuchFileException} if the file is nowhere. */
  public FileWindow openFile(Path localPath) throws IOException {
    return readAnywhere(
        localPath, disk::openWindow, reference -> getObjects(localPath).openObject(reference));
  }

  /** Writes the intact chunks of a file whose object is damaged, at their offsets. */
  public void copyIntactChunks(Path localPath, OutputStream output) throws IOException {
    try {
      readAnywhere(
          localPath,
          path -> copyContent(disk.openWindow(path), output),
          reference -> {
            getObjects(localPath).copyIntactChunks(reference, output);
            return true;
          });
    } catch (NoSuchFileException | Disk.DefectiveFileException _) {
      // The copy ends where the file is lost.
    }
  }

  /** Links, copies or downloads the file to {@code target}. Returns false if it is nowhere. */
  public boolean exportFile(Path localPath, Path target) throws IOException {
    try {
      return readAnywhere(
          localPath,
          path -> {
            disk.linkFile(path, target);
            return true;
          },
          reference -> {
            disk.replaceFile(
                target, output -> copyContent(getObjects(localPath).openObject(reference), output));
            return true;
          });
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Puts {@code source}, a file outside the data directory, in the archive. */
  public void importFile(Path source, Path localPath) throws IOException {
    Path directory = getDirectory();
    if (directory != null) {
      disk.linkFile(source, directory.resolve(localPath.getFileName()));
    } else {
      saveReference(localPath, uploadFile(source));
    }
  }

  /**
   * Uploads a local file to the object store, which can take long and changes no file. Returns the
   * rest of the move, which needs the data directory's lock. It deletes the file only after all of
   * the copy has been read back.
   */
  public FailureLatch.FileTask prepareMove(Path localPath) throws IOException {
    Path directory = getDirectory();
    ObjectReference reference = directory == null ? uploadFile(localPath) : null;
    return () -> {
      if (reference != null) {
        saveReference(localPath, reference);
      } else {
        copyToDirectory(localPath, Objects.requireNonNull(directory));
      }
      disk.getMetrics().archivedBytes.add(Files.size(localPath));
      Files.delete(localPath);
    };
  }

  /** Reads of the object store fail from now on. Does not wait for those in progress. */
  @Override
  public void close() {
    if (objects != null) {
      objects.close();
    }
  }

  private <T> T readAnywhere(
      Path localPath, Reader<Path, T> fileReader, Reader<ObjectReference, T> objectReader)
      throws IOException {
    try {
      return fileReader.readSource(localPath);
    } catch (NoSuchFileException _) {
      Path path = findPath(localPath);
      if (!path.equals(getReferencePath(localPath))) {
        return fileReader.readSource(path);
      }
      ObjectReference reference =
          ObjectReference.decode(disk.readFile(path, MAXIMUM_REFERENCE_BYTES));
      if (reference == null) {
        throw new NoSuchFileException(localPath.toString(), path.toString(), "is corrupt");
      }
      return objectReader.readSource(reference);
    }
  }

  private ObjectReference uploadFile(Path path) throws IOException {
    return Objects.requireNonNull(objects).uploadObject(UploadedFile.hashFile(disk, path));
  }

  /** Closes {@code file}, and returns true. */
  private static boolean copyContent(FileWindow file, OutputStream output) throws IOException {
    try (file) {
      file.copyBytes(file.getLength(), output);
      return true;
    }
  }

  private void saveReference(Path localPath, ObjectReference reference) throws IOException {
    Path path = getReferencePath(localPath);
    disk.createDirectory(getParent(path));
    disk.replaceFile(path, output -> output.write(reference.encode()));
  }

  private void copyToDirectory(Path source, Path directory) throws IOException {
    disk.createDirectory(directory);
    if (Files.isSameFile(directory, getParent(source))) {
      throw new IOException("archiveDirectory=" + directory + " is part of the data directory");
    }
    Path target = directory.resolve(source.getFileName());
    if (!Files.exists(target)) {
      // A transient read error leaves zeros in the copy, which must not get the final name.
      Path copy = Path.of(target + ".unverified");
      disk.copyFile(source, copy);
      if (!disk.hasEqualContent(source, copy)) {
        throw new IOException("two reads of " + source + " have returned different content");
      }
      disk.renameFile(copy, target);
    } else if (!disk.hasEqualContent(source, target)) {
      throw new IOException(
          target
              + " differs from "
              + source
              + "; each replica needs its own archiveDirectory. If it has, move that copy away");
    }
    disk.syncPath(directory);
  }

  private VerifiedObjects getObjects(Path localPath) throws ArchiveUnavailableException {
    if (objects == null) {
      throw new ArchiveUnavailableException(
          localPath + " has moved to an object store, but no archive_url is configured");
    }
    return objects;
  }

  private List<Path> listDirectories(Path localDirectory) {
    return Stream.concat(
            Stream.of(localDirectory, localDirectory.resolve(REFERENCE_DIRECTORY_NAME)),
            Stream.ofNullable(getDirectory()))
        .toList();
  }

  private static Path getReferencePath(Path localPath) {
    return localPath.resolveSibling(REFERENCE_DIRECTORY_NAME).resolve(localPath.getFileName());
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
