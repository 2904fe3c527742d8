package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.storage.disk.FailureLatch;

/** Moves the files that {@code archiver} selects. It changes files only while the store is open. */
record ArchiveMover(FileChainStore store, Archiver archiver, StoreOptions options) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveMover.class);

  /** A start on a full disk archives until this many segments fit. */
  private static final long TARGET_SEGMENT_COUNT = 4;

  /** Returns false if no file is due, or the store is closed. */
  boolean moveNextFile(int retainedSegmentCount) throws IOException {
    try {
      Path path;
      synchronized (store) {
        path =
            store.isClosed()
                ? null
                : archiver.findNextFile(retainedSegmentCount, options.segmentBytes());
      }
      if (path == null) {
        return false;
      }
      requireArchivedSegments();
      FailureLatch.FileTask move = archiver.segments().archive().prepareMove(path);
      store.changeFiles(
          () -> {
            // Only while the store opens, because later the log could take the released space.
            if (store.isOpening()) {
              archiver.releaseReferenceReserve();
            }
            move.run();
            recordBucket();
          });
      return true;
    } catch (IOException exception) {
      if (store.isClosed()) {
        return false;
      }
      store.getMetrics().archiveFailureCount.increment();
      throw exception;
    }
  }

  /** A start needs free space, so it archives even the segments that would be retained. */
  void moveFilesForSpace() {
    Path root = archiver.directory().root();
    try {
      while (options.archive() != null
          && archiver.segments().disk().getFreeBytes(root)
              < TARGET_SEGMENT_COUNT * options.segmentBytes()
          && moveNextFile(1)) {
        LOGGER.warn("moved a segment to {}, because {} is full", options.archive(), root);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot move segments to {}: {}", options.archive(), exception.toString());
    }
  }

  void checkObjectStore() throws IOException {
    if (archiver.segments().archive().isObjectStore()) {
      try {
        requireArchivedSegments();
        archiver.uploadFormatFile();
        recordBucket();
      } catch (IOException exception) {
        store.getMetrics().archiveFailureCount.increment();
        throw exception;
      }
    }
  }

  void markArchiveDirectory() {
    try {
      archiver.markArchiveDirectory();
    } catch (IOException exception) {
      LOGGER.warn("cannot mark the archive directory: {}", exception.toString());
    }
  }

  private void requireArchivedSegments() throws IOException {
    // While the store opens, no index shows a repair.
    archiver.requireArchivedSegments(
        segment -> !store.isOpening() && store.createScrubber().isSegmentRepaired(segment));
  }

  /** A full disk must not stop the moves, so a failure is only logged. */
  private void recordBucket() {
    try {
      store.changeFiles(archiver::recordBucket);
    } catch (IOException exception) {
      LOGGER.warn("cannot record the address of the object store: {}", exception.toString());
    }
  }
}
