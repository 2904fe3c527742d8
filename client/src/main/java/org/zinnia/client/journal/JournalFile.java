package org.zinnia.client.journal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;

/** The journal's files: a header frame and frames of entries, and a lock. One thread uses it. */
final class JournalFile implements Closeable {
  static final int MAXIMUM_FRAME_ENTRY_COUNT = 4096;
  private static final int FORMAT_VERSION = 1;

  /**
   * On POSIX, closing any descriptor of a file drops the process's lock, so none is opened twice.
   */
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final Path path;
  private final Digest chainId;
  private final int gatewayId;
  private @Nullable FileChannel lockFile;
  private @Nullable FileChannel file;
  private long compactedLength;
  private long nextSequence = -1;

  private JournalFile(Path directory, Digest chainId, int gatewayId) {
    this.directory = directory;
    this.path = directory.resolve("journal");
    this.chainId = chainId;
    this.gatewayId = gatewayId;
  }

  /**
   * Locks {@code directory}, drops a torn tail, and passes the stored entries to {@code consumer}.
   */
  static JournalFile open(
      Path directory, Digest chainId, int gatewayId, Consumer<JournalEntry> consumer)
      throws IOException {
    Path realDirectory = Files.createDirectories(directory).toRealPath();
    if (!OPEN_DIRECTORIES.add(realDirectory)) {
      throw new IOException("it is locked by another client in this process");
    }
    JournalFile journalFile = new JournalFile(realDirectory, chainId, gatewayId);
    try {
      journalFile.loadEntries(consumer);
      return journalFile;
    } catch (IOException | RuntimeException exception) {
      journalFile.close();
      throw exception;
    }
  }

  /** Returns one more than the highest sequence number that the journal has ever stored. */
  long getNextSequence() {
    return nextSequence;
  }

  /**
   * Returns whether the file has grown by more than its compacted length plus {@code slackBytes}.
   */
  boolean needsCompaction(long slackBytes) throws IOException {
    return Objects.requireNonNull(file).size() > 2 * compactedLength + slackBytes;
  }

  void appendAndSync(List<JournalEntry> entries) throws IOException {
    FileChannel target = Objects.requireNonNull(file);
    writeEntries(target, entries);
    target.force(false);
  }

  /** Atomically replaces the file by one that holds only {@code entries}. */
  void replaceEntries(List<JournalEntry> entries) throws IOException {
    Path temporaryPath = directory.resolve("journal.new");
    try (FileChannel target =
        FileChannel.open(
            temporaryPath,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      FrameFile.writeFrame(
          target,
          new ByteWriter()
              .writeByte(FORMAT_VERSION)
              .write(chainId)
              .writeInt(gatewayId)
              .writeLong(nextSequence)
              .toBuffer());
      for (int start = 0; start < entries.size(); start += MAXIMUM_FRAME_ENTRY_COUNT) {
        writeEntries(
            target,
            entries.subList(start, Math.min(entries.size(), start + MAXIMUM_FRAME_ENTRY_COUNT)));
      }
      // An empty last frame makes damage to the compacted entries distinguishable from a torn tail.
      writeEntries(target, List.of());
      target.force(false);
    }
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncParentDirectory(path);
    if (file != null) {
      file.close();
    }
    file = FileChannel.open(path, StandardOpenOption.APPEND);
    compactedLength = file.size();
  }

  @Override
  public void close() throws IOException {
    try (FileChannel _ = lockFile;
        FileChannel _ = file) {
      file = null;
    } finally {
      OPEN_DIRECTORIES.remove(directory);
    }
  }

  private void loadEntries(Consumer<JournalEntry> consumer) throws IOException {
    lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      throw new IOException("it is locked by another process");
    }
    if (Files.notExists(path)) {
      nextSequence = 0;
      replaceEntries(List.of());
      DurableFiles.syncParentDirectory(directory);
      return;
    }
    FileChannel existing =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    file = existing;
    long intactLength = FrameFile.recoverFrames(existing, payload -> readFrame(payload, consumer));
    InvalidDataException.require(nextSequence >= 0, "the header is corrupt");
    existing.truncate(intactLength).position(intactLength);
    // The previous process may have ended between a write or a rename and its sync.
    existing.force(false);
    DurableFiles.syncParentDirectory(path);
  }

  private void readFrame(ByteBuffer payload, Consumer<JournalEntry> consumer) {
    ByteReader reader = new ByteReader(payload);
    if (nextSequence < 0) {
      reader.readVersion("the journal", FORMAT_VERSION);
      Digest storedChainId = Digest.read(reader);
      int storedGatewayId = reader.readInt();
      InvalidDataException.require(
          storedChainId.equals(chainId) && storedGatewayId == gatewayId,
          "it belongs to gateway %s of chain %s",
          Ids.formatGatewayId(storedGatewayId),
          storedChainId.toHex());
      nextSequence = reader.readCounter("nextSequence");
    } else {
      List<JournalEntry> entries =
          reader.readList("entries", MAXIMUM_FRAME_ENTRY_COUNT, JournalEntry::read);
      advanceSequence(entries);
      entries.forEach(consumer);
    }
  }

  private void writeEntries(FileChannel target, List<JournalEntry> entries) throws IOException {
    advanceSequence(entries);
    FrameFile.writeFrame(target, new ByteWriter().writeList(entries).toBuffer());
  }

  private void advanceSequence(List<JournalEntry> entries) {
    entries.forEach(entry -> nextSequence = Math.max(nextSequence, entry.content().sequence() + 1));
  }
}
