package org.zinnia.storage;

import com.google.common.io.Closer;
import java.io.IOException;
import org.zinnia.protocol.file.DirectoryLock;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.index.SequenceFiles;
import org.zinnia.storage.log.SegmentFiles;

/** The access to each kind of file in a data directory. */
record StoreFiles(
    DataDirectory directory,
    Digest chainId,
    Disk disk,
    SegmentFiles segments,
    SequenceFiles sequences,
    SnapshotFiles snapshots) {
  /** Opens no file. */
  static StoreFiles create(DataDirectory directory, Digest chainId, StoreOptions options)
      throws IOException {
    Disk disk = new Disk(options.faultInjector());
    SegmentFiles segments =
        new SegmentFiles(
            new Archive(disk, options.archive(), directory.getFormatFile()),
            directory.getLogDirectory());
    return new StoreFiles(
        directory,
        chainId,
        disk,
        segments,
        new SequenceFiles(directory.getIndexDirectory(), segments),
        new SnapshotFiles(directory.getSnapshotDirectory(), disk));
  }

  /** Locks the directory until {@code resources} close, and creates what a writable store needs. */
  void prepareForWrites(
      ArchiveMover archiveMover, StoreOptions options, int directoryVersion, Closer resources)
      throws IOException {
    disk.createDirectory(directory.root());
    resources.register(DirectoryLock.acquireLock(directory.root()));
    directory.prepareLayout(disk, chainId);
    archiveMover.moveFilesForSpace();
    directory.prepareReserve(disk, options.reserveBytes(), options.segmentBytes());
    if (options.reserveBytes() > 0 || segments.archive().isObjectStore()) {
      archiveMover.archiver().prepareReferenceReserve();
    }
    directory.upgradeFormatFile(disk, directoryVersion);
    segments.prepareLog();
    archiveMover.markArchiveDirectory();
  }
}
