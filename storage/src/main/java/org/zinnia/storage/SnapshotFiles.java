package org.zinnia.storage;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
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
import org.zinnia.storage.disk.Checksums;
import org.zinnia.storage.disk.DataDirectory;
import org.zinnia.storage.disk.Disk;

/** Saved snapshots. A file's name is the end position of the log at the time of the offer. */
record SnapshotFiles(Path directory, Disk disk) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiles.class);

  /** The older snapshot is the starting point if the newer one is corrupt. */
  private static final int RETAINED_COUNT = 2;

  private static final String RESTART_FILE_NAME = "restart.snapshot";
  private static final int MAXIMUM_FRAME_BYTES = 16 << 20;

  /** Returns the paths, oldest first. */
  static List<Path> listSnapshots(Path directory) throws IOException {
    return Disk.listFiles(directory, "[0-7][0-9a-f]{15}\\.snapshot");
  }

  /** Returns -1 if there is no snapshot. */
  long findNewestPosition() throws IOException {
    List<Path> paths = listSnapshots(directory);
    return paths.isEmpty() ? -1 : parsePosition(paths.getLast());
  }

  void saveSnapshot(long position, CertifiedSnapshot certified) throws IOException {
    writeFile(
        directory.resolve(HexFormat.of().toHexDigits(position) + ".snapshot"),
        certified.checkpoint(),
        certified.snapshot());
    Files.deleteIfExists(directory.resolve(RESTART_FILE_NAME));
    for (Path path : listSnapshots(directory).reversed().stream().skip(RETAINED_COUNT).toList()) {
      Files.deleteIfExists(path);
    }
  }

  void saveRestartSnapshot(RestartSnapshot state) throws IOException {
    writeFile(directory.resolve(RESTART_FILE_NAME), state.id(), state.snapshot());
  }

  /** It needs no log position, because the caller uses it only if its block is committed. */
  @Nullable RestartSnapshot loadRestartSnapshot() throws IOException {
    Path path = directory.resolve(RESTART_FILE_NAME);
    try {
      return readFile(path, BlockId::read, RestartSnapshot::new);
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
    for (Path path : listSnapshots(directory)) {
      if (parsePosition(path) > endPosition) {
        Files.delete(path);
      }
    }
    disk.syncPath(directory);
  }

  /** Returns the newest intact snapshot up to {@code endPosition}. */
  @Nullable CertifiedSnapshot loadSnapshot(long endPosition, boolean deletesCorruptFiles)
      throws IOException {
    for (Path path : listSnapshots(directory).reversed()) {
      try {
        if (parsePosition(path) <= endPosition) {
          return readSnapshot(path);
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
    for (Path path : listSnapshots(directory)) {
      try {
        readSnapshot(path);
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
    return readFile(path, Certificate::read, CertifiedSnapshot::new);
  }

  private void reportCorruption(Path path, InvalidDataException exception) {
    disk.getMetrics().corruptionCount.increment();
    LOGGER.error("snapshot {} is corrupt: {}", path, exception.getMessage());
  }

  /** {@code label} identifies the block of {@code snapshot}. */
  private void writeFile(Path path, Encodable label, LedgerSnapshot snapshot) throws IOException {
    ByteWriter header =
        new ByteWriter()
            .writeByte(DataDirectory.FORMAT_VERSION)
            .write(label)
            .writeInt(snapshot.getChunkCount());
    disk.replaceFile(
        path,
        stream -> {
          DataOutputStream output = new DataOutputStream(stream);
          writeFrame(output, -1, header.toBytes());
          for (int index = 0; index < snapshot.getChunkCount(); index++) {
            writeFrame(output, index, snapshot.getChunk(index));
          }
        });
  }

  private <L, T> T readFile(
      Path path, Function<ByteReader, L> labelDecoder, BiFunction<L, LedgerSnapshot, T> constructor)
      throws IOException {
    try (RandomAccessFile file = Disk.openForReading(path)) {
      ByteReader header = new ByteReader(ByteBuffer.wrap(readFrame(path, file, -1)));
      header.readVersion("snapshot", DataDirectory.FORMAT_VERSION);
      L label = labelDecoder.apply(header);
      int chunkCount = header.readInt();
      List<byte[]> chunks = new ArrayList<>();
      for (int index = 0; index < chunkCount; index++) {
        chunks.add(readFrame(path, file, index));
      }
      return constructor.apply(label, LedgerSnapshot.fromChunks(chunks));
    }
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

  private byte[] readFrame(Path path, RandomAccessFile file, int index) throws IOException {
    int length = readBytes(path, file, Integer.BYTES).getInt();
    InvalidDataException.require(
        length >= 0 && length <= MAXIMUM_FRAME_BYTES, "frame %d has length %d", index, length);
    byte[] content = readBytes(path, file, length).array();
    InvalidDataException.require(
        readBytes(path, file, Integer.BYTES).getInt()
            == Checksums.computeChecksum(index, content, 0, length),
        "frame %d has a wrong checksum",
        index);
    return content;
  }

  private ByteBuffer readBytes(Path path, RandomAccessFile file, int length) throws IOException {
    byte[] bytes = new byte[length];
    long offset = file.getFilePointer();
    InvalidDataException.require(
        disk.tryReadBytes(path, file, offset, bytes, 0, length),
        "file is truncated or unreadable at offset %d",
        offset);
    return ByteBuffer.wrap(bytes);
  }
}
