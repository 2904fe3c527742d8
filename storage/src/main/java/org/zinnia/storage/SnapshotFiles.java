package org.zinnia.storage;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.memory.StateBytes;
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;

/**
 * Saved snapshots, and the changes that lead from one to later states. A file's name is the end
 * position of the log at the time of the offer.
 */
record SnapshotFiles(Path directory, Disk disk) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiles.class);

  /** The older snapshot is the starting point if the newer one is corrupt. */
  private static final int RETAINED_COUNT = 2;

  private static final String POSITION_PATTERN = "[0-7][0-9a-f]{15}";
  private static final String RESTART_FILE_NAME = "restart.snapshot";

  /**
   * A saved state.
   *
   * @param paths a snapshot, and the files of changes that lead from it to {@code state}
   * @param snapshotBytes the length of the first file
   */
  record Chain(List<Path> paths, long snapshotBytes, CertifiedSnapshot state) {}

  /** {@code previousRoot} is the state root to which the changes apply. */
  private record ChangesLabel(Digest previousRoot, Certificate checkpoint) implements Encodable {
    static ChangesLabel read(ByteReader reader) {
      return new ChangesLabel(Digest.read(reader), Certificate.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(previousRoot).write(checkpoint);
    }
  }

  /** Returns the paths, oldest first. */
  static List<Path> listSnapshots(Path directory) throws IOException {
    return Disk.listFiles(directory, POSITION_PATTERN + "\\.snapshot");
  }

  /** Returns -1 if there is no snapshot. */
  long findNewestPosition() throws IOException {
    List<Path> paths = listSnapshots(directory);
    return paths.isEmpty() ? -1 : parsePosition(paths.getLast());
  }

  Chain saveSnapshot(long position, CertifiedSnapshot certified) throws IOException {
    Path path = directory.resolve(HexFormat.of().toHexDigits(position) + ".snapshot");
    LedgerSnapshot snapshot = certified.snapshot();
    long byteCount =
        writeFile(path, certified.checkpoint(), snapshot.getChunkCount(), snapshot::getChunk);
    Files.deleteIfExists(directory.resolve(RESTART_FILE_NAME));
    for (Path old : listSnapshots(directory).reversed().stream().skip(RETAINED_COUNT).toList()) {
      Files.deleteIfExists(old);
    }
    long oldestPosition =
        listSnapshots(directory).stream()
            .mapToLong(SnapshotFiles::parsePosition)
            .min()
            .orElse(position);
    for (Path changes : listChanges()) {
      if (parsePosition(changes) <= oldestPosition) {
        Files.deleteIfExists(changes);
      }
    }
    return new Chain(List.of(path), byteCount, certified);
  }

  /** Saves how {@code certified} differs from the state of {@code chain}. */
  Chain saveChanges(long position, CertifiedSnapshot certified, Chain chain) throws IOException {
    Path path = directory.resolve(HexFormat.of().toHexDigits(position) + ".changes");
    List<StateBytes> chunks = certified.snapshot().encodeChanges(chain.state.snapshot());
    Digest previousRoot = chain.state.checkpoint().statement().dataDigest();
    writeFile(
        path,
        new ChangesLabel(previousRoot, certified.checkpoint()),
        chunks.size(),
        index -> chunks.get(index).copyBytes());
    Files.deleteIfExists(directory.resolve(RESTART_FILE_NAME));
    return new Chain(
        Stream.concat(chain.paths.stream(), Stream.of(path)).toList(),
        chain.snapshotBytes,
        certified);
  }

  void saveRestartSnapshot(RestartSnapshot state) throws IOException {
    LedgerSnapshot snapshot = state.snapshot();
    writeFile(
        directory.resolve(RESTART_FILE_NAME),
        state.id(),
        snapshot.getChunkCount(),
        snapshot::getChunk);
  }

  /** It needs no log position, because the caller uses it only if its block is committed. */
  @Nullable RestartSnapshot loadRestartSnapshot() throws IOException {
    Path path = directory.resolve(RESTART_FILE_NAME);
    try (SnapshotReader reader = new SnapshotReader(disk, path)) {
      return new RestartSnapshot(
          reader.readLabel(BlockId::read), LedgerSnapshot.fromChanges(List.of(reader)));
    } catch (NoSuchFileException _) {
      return null;
    } catch (InvalidDataException exception) {
      reportCorruption(path, exception);
      Files.deleteIfExists(path);
      return null;
    }
  }

  /** Deletes the snapshots that depend on a discarded part of the log. */
  void deleteSnapshotsAfter(long endPosition) throws IOException {
    for (Path path : listFiles()) {
      if (parsePosition(path) > endPosition) {
        Files.delete(path);
      }
    }
    disk.syncPath(directory);
  }

  /** Returns the newest intact snapshot up to {@code endPosition}, with its intact changes. */
  @Nullable Chain loadChain(long endPosition, boolean deletesCorruptFiles) throws IOException {
    for (Path path : listSnapshots(directory).reversed()) {
      try {
        if (parsePosition(path) <= endPosition) {
          return readChain(path, endPosition, deletesCorruptFiles);
        }
      } catch (NoSuchFileException _) {
        LOGGER.debug("snapshot {} was replaced by a newer one", path);
      } catch (InvalidDataException exception) {
        reportCorruption(path, exception);
        if (deletesCorruptFiles) {
          Files.deleteIfExists(path);
        }
      }
    }
    return null;
  }

  /** Returns whether it has deleted any. */
  boolean deleteCorruptSnapshots() throws IOException {
    boolean hasDeleted = false;
    for (Path path : listFiles()) {
      try {
        if (isSnapshot(path)) {
          readSnapshot(path);
        } else {
          verifyChanges(path);
        }
      } catch (NoSuchFileException _) {
        // A newer snapshot has replaced it.
      } catch (InvalidDataException exception) {
        reportCorruption(path, exception);
        hasDeleted |= Files.deleteIfExists(path);
      }
    }
    return hasDeleted;
  }

  /** Throws {@link InvalidDataException} if the file is corrupt or has an unreadable page. */
  CertifiedSnapshot readSnapshot(Path path) throws IOException {
    try (SnapshotReader reader = new SnapshotReader(disk, path)) {
      return new CertifiedSnapshot(
          reader.readLabel(Certificate::read), LedgerSnapshot.fromChanges(List.of(reader)));
    }
  }

  /** It looks for a corrupt file of changes only after a failure, because that reads each twice. */
  private Chain readChain(Path path, long endPosition, boolean deletesCorruptFiles)
      throws IOException {
    List<Path> changes = new ArrayList<>(listChanges());
    changes.removeIf(
        other -> parsePosition(other) <= parsePosition(path) || parsePosition(other) > endPosition);
    try {
      return readChain(path, changes);
    } catch (InvalidDataException exception) {
      List<Path> intactChanges = new ArrayList<>();
      for (Path other : changes) {
        if (hasIntactChanges(other, deletesCorruptFiles)) {
          intactChanges.add(other);
        }
      }
      if (intactChanges.equals(changes)) {
        throw exception;
      }
      return readChain(path, intactChanges);
    }
  }

  /** Applies each of {@code changes} that follows the state so far. */
  private Chain readChain(Path path, List<Path> changes) throws IOException {
    List<Path> paths = new ArrayList<>(List.of(path));
    List<SnapshotReader> readers = new ArrayList<>();
    try {
      readers.add(new SnapshotReader(disk, path));
      Certificate checkpoint = readers.getFirst().readLabel(Certificate::read);
      for (Path other : changes) {
        readers.add(new SnapshotReader(disk, other));
        ChangesLabel label = readers.getLast().readLabel(ChangesLabel::read);
        if (label.previousRoot.equals(checkpoint.statement().dataDigest())) {
          paths.add(other);
          checkpoint = label.checkpoint;
        } else {
          readers.removeLast().close();
        }
      }
      return new Chain(
          paths,
          readers.getFirst().getFileLength(),
          new CertifiedSnapshot(checkpoint, LedgerSnapshot.fromChanges(readers)));
    } finally {
      for (SnapshotReader reader : readers) {
        reader.close();
      }
    }
  }

  private boolean hasIntactChanges(Path path, boolean deletesCorruptFiles) throws IOException {
    try {
      verifyChanges(path);
      return true;
    } catch (InvalidDataException exception) {
      reportCorruption(path, exception);
      if (deletesCorruptFiles) {
        Files.deleteIfExists(path);
      }
      return false;
    }
  }

  private void verifyChanges(Path path) throws IOException {
    try (SnapshotReader reader = new SnapshotReader(disk, path)) {
      reader.readLabel(ChangesLabel::read);
      reader.forEachRemaining(_ -> {});
    }
  }

  private List<Path> listChanges() throws IOException {
    return Disk.listFiles(directory, POSITION_PATTERN + "\\.changes");
  }

  List<Path> listFiles() throws IOException {
    return Disk.listFiles(directory, POSITION_PATTERN + "\\.(snapshot|changes)");
  }

  private static boolean isSnapshot(Path path) {
    return path.toString().endsWith(".snapshot");
  }

  private void reportCorruption(Path path, InvalidDataException exception) {
    disk.getMetrics().corruptionCount.increment();
    LOGGER.error("snapshot {} is corrupt: {}", path, exception.getMessage());
  }

  /** {@code label} identifies the state's block. Returns the file's length. */
  private long writeFile(Path path, Encodable label, int chunkCount, IntFunction<byte[]> chunks)
      throws IOException {
    ByteWriter header =
        new ByteWriter().writeByte(DataDirectory.FORMAT_VERSION).write(label).writeInt(chunkCount);
    disk.replaceFile(
        path,
        stream -> {
          DataOutputStream output = new DataOutputStream(stream);
          writeFrame(output, -1, header.toBytes());
          for (int index = 0; index < chunkCount; index++) {
            writeFrame(output, index, chunks.apply(index));
          }
        });
    return path.toFile().length();
  }

  static long parsePosition(Path path) {
    return HexFormat.fromHexDigitsToLong(path.getFileName().toString(), 0, 16);
  }

  private static void writeFrame(DataOutputStream output, int index, byte[] content)
      throws IOException {
    output.writeInt(content.length);
    output.write(content);
    output.writeInt(Checksums.computeChecksum(index, content, 0, content.length));
  }
}
