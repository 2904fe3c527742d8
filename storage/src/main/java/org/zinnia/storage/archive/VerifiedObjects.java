package org.zinnia.storage.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.cache.BoundedCache;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FileWindow;
import org.zinnia.storage.disk.StorageMetrics;

/** Writes and reads objects, and returns only bytes that their reference authenticates. */
final class VerifiedObjects {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerifiedObjects.class);
  private static final int MAXIMUM_REQUEST_BYTES = 8 << 20;

  /** The download of a whole object holds two such parts at a time. */
  private static final int DOWNLOAD_PART_BYTES = 4 << 20;

  /** Holds the chunks at the ends of a range, which have the neighboring records too. */
  private static final int CACHE_BYTES = 2 << 20;

  /** After a request without an answer, reads fail for this long instead of waiting too. */
  private static final long PAUSE_NANOS = 1_000_000_000;

  private static final long LOG_INTERVAL_NANOS = 10_000_000_000L;

  private record ChunkId(String objectName, int offset) {}

  /** The store has the range, but it differs from the reference's digests. */
  private static final class WrongContentException extends ObjectStore.MissingObjectException {
    private static final long serialVersionUID = 1;

    WrongContentException(String message) {
      super(message);
    }
  }

  private final ObjectStore store;
  private final Disk disk;
  private final StorageMetrics metrics;
  private final @Nullable Path probeFile;
  private final BoundedCache<ChunkId, byte[]> chunks =
      new BoundedCache<>(CACHE_BYTES, chunk -> chunk.length);
  private volatile long pauseEndNanos = System.nanoTime();
  private volatile long nextLogNanos = System.nanoTime();
  private volatile boolean isProbeRefused;
  private volatile boolean isClosed;

  VerifiedObjects(ObjectStore store, Disk disk, @Nullable Path probeFile) {
    this.probeFile = probeFile;
    this.store = store;
    this.disk = disk;
    metrics = disk.getMetrics();
  }

  /** Ends the reads and uploads in progress after their current request. */
  void close() {
    isClosed = true;
  }

  boolean isProbeRefused() {
    return isProbeRefused;
  }

  /** Returns once all of {@code content} has been read back from the store. */
  ObjectReference uploadObject(UploadedFile content) throws IOException {
    ObjectReference reference = content.reference();
    try {
      // An earlier attempt can have stored it, and a write-once store may refuse a second upload.
      return verifyObject(reference);
    } catch (ObjectStore.MissingObjectException _) {
      // Only after an answer: each upload adds a version that retention keeps.
      requireOpen();
      store.putObject(reference.name(), content);
      return verifyObject(reference);
    }
  }

  /** Fills {@code bytes} from {@code bytesOffset}. The range must lie within the file. */
  void readRange(ObjectReference reference, int offset, byte[] bytes, int bytesOffset, int length)
      throws ArchiveUnavailableException {
    int end = offset + length;
    for (int position = offset; position < end; ) {
      int start = position / ObjectReference.CHUNK_BYTES * ObjectReference.CHUNK_BYTES;
      byte[] range = chunks.getValue(new ChunkId(reference.name(), start));
      if (range == null) {
        int alignedEnd =
            Math.ceilDiv(end, ObjectReference.CHUNK_BYTES) * ObjectReference.CHUNK_BYTES;
        range = fetchChunks(reference, start, alignedEnd);
      }
      int byteCount = Math.min(end, start + range.length) - position;
      System.arraycopy(range, position - start, bytes, bytesOffset + position - offset, byteCount);
      position += byteCount;
    }
  }

  /** Reads the store, not the cache. Later reads of a chunk that it lacks fail too. */
  FileWindow openObject(ObjectReference reference) {
    for (int offset = 0; offset < reference.length(); offset += ObjectReference.CHUNK_BYTES) {
      chunks.removeValue(new ChunkId(reference.name(), offset));
    }
    return new FileWindow(
        reference.length(),
        DOWNLOAD_PART_BYTES,
        (fileOffset, bytes, offset, length) -> {
          readRange(reference, fileOffset, bytes, offset, length);
          return true;
        },
        () -> {});
  }

  /** Writes the content before the first missing chunk, with zeros for each wrong chunk. */
  void copyIntactChunks(ObjectReference reference, OutputStream output) throws IOException {
    int requestBytes = MAXIMUM_REQUEST_BYTES;
    for (int offset = 0; offset < reference.length(); ) {
      try {
        byte[] range = fetchChunks(reference, offset, offset + requestBytes);
        output.write(range);
        offset += range.length;
        requestBytes = Math.min(MAXIMUM_REQUEST_BYTES, 2 * requestBytes);
      } catch (ArchiveUnavailableException exception) {
        if (!exception.isObjectLost()) {
          throw exception;
        } else if (requestBytes > ObjectReference.CHUNK_BYTES) {
          requestBytes /= 2;
        } else if (exception.getCause() instanceof WrongContentException) {
          output.write(allocateRange(reference, offset, offset + ObjectReference.CHUNK_BYTES));
          offset += ObjectReference.CHUNK_BYTES;
        } else {
          return;
        }
      }
    }
  }

  void probeObject(ObjectReference reference) throws ArchiveUnavailableException {
    if (reference.length() > 0) {
      fetchChunks(reference, 0, ObjectReference.CHUNK_BYTES);
    }
  }

  private ObjectReference verifyObject(ObjectReference reference) throws IOException {
    String version = ObjectStore.NEWEST_VERSION;
    for (int offset = 0; offset < reference.length(); offset += MAXIMUM_REQUEST_BYTES) {
      String rangeVersion =
          readChunks(
              reference,
              ObjectStore.NEWEST_VERSION,
              offset,
              allocateRange(reference, offset, reference.length()));
      if (offset > 0 && !rangeVersion.equals(version)) {
        throw new IOException("object " + reference.name() + " changed while it was read back");
      }
      version = rangeVersion;
    }
    return reference.withVersion(version);
  }

  private byte[] fetchChunks(ObjectReference reference, int start, int end)
      throws ArchiveUnavailableException {
    if (!ArchiveWaits.mayWait()) {
      throw new ArchiveUnavailableException.WaitForbiddenException(reference.name());
    }
    if (System.nanoTime() - pauseEndNanos < 0) {
      throw new ArchiveUnavailableException("the last request to " + store + " has failed");
    }
    byte[] range = allocateRange(reference, start, end);
    metrics.archiveReadCount.increment();
    long startNanos = System.nanoTime();
    try {
      readAnyVersion(reference, start, range);
    } catch (ObjectStore.AmbiguousRefusalException refusal) {
      throw recordFailure(classifyRefusal(refusal));
    } catch (IOException exception) {
      throw recordFailure(exception);
    } finally {
      ArchiveWaits.recordWait(startNanos);
    }
    cacheChunk(reference, start, range, 0);
    cacheChunk(reference, start, range, (range.length - 1) / ObjectReference.CHUNK_BYTES);
    return range;
  }

  /** An object is lost only if the store supplies the probe file's object to the same caller. */
  private IOException classifyRefusal(ObjectStore.AmbiguousRefusalException refusal) {
    try {
      if (probeFile != null) {
        verifyObject(UploadedFile.hashFile(disk, probeFile).reference());
        isProbeRefused = false;
        return refusal;
      }
    } catch (IOException exception) {
      isProbeRefused = exception instanceof ObjectStore.MissingObjectException;
    }
    return new IOException(refusal.getMessage() + "; check archive_url and the credentials");
  }

  /**
   * Write-once retention protects a version, not a name, so the newest version can be a deletion or
   * other content. It comes first, because a copy of the bucket has other version ids.
   */
  private void readAnyVersion(ObjectReference reference, int offset, byte[] range)
      throws IOException {
    try {
      readChunks(reference, ObjectStore.NEWEST_VERSION, offset, range);
    } catch (ObjectStore.MissingObjectException exception) {
      if (reference.version().equals(ObjectStore.NEWEST_VERSION)) {
        throw exception;
      }
      readChunks(reference, reference.version(), offset, range);
    }
  }

  private String readChunks(ObjectReference reference, String version, int offset, byte[] range)
      throws IOException {
    requireOpen();
    String readVersion = store.readRange(reference.name(), version, offset, range);
    if (!reference.matchesChunks(offset, range)
        || readVersion.getBytes(StandardCharsets.UTF_8).length
            > ObjectReference.MAXIMUM_TEXT_BYTES) {
      throw new WrongContentException(
          "%s has wrong content in object %s, within %d bytes from offset %d"
              .formatted(store, reference.name(), range.length, offset));
    }
    return readVersion;
  }

  private ArchiveUnavailableException recordFailure(IOException cause) {
    metrics.archiveFailureCount.increment();
    long nowNanos = System.nanoTime();
    // One lost object says nothing about the others.
    if (!(cause instanceof ObjectStore.MissingObjectException)) {
      pauseEndNanos = nowNanos + PAUSE_NANOS;
    }
    if (nowNanos - nextLogNanos >= 0 && !isClosed) {
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOGGER.warn("cannot read from the archive: {}", cause.getMessage());
    }
    return new ArchiveUnavailableException(cause);
  }

  private void cacheChunk(ObjectReference reference, int start, byte[] range, int chunkIndex) {
    int offset = chunkIndex * ObjectReference.CHUNK_BYTES;
    int end = Math.min(range.length, offset + ObjectReference.CHUNK_BYTES);
    chunks.putValue(
        new ChunkId(reference.name(), start + offset), Arrays.copyOfRange(range, offset, end));
  }

  private void requireOpen() throws IOException {
    if (isClosed) {
      throw new IOException("the archive is closed");
    }
  }

  private static byte[] allocateRange(ObjectReference reference, int start, int end) {
    return new byte[Math.min(MAXIMUM_REQUEST_BYTES, Math.min(end, reference.length()) - start)];
  }
}
