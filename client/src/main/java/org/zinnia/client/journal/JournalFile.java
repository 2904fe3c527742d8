package org.zinnia.client.journal;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;

/**
 * The journal's main file, a header frame and frames of entries, and its lock. One thread at a time
 * uses it.
 */
final class JournalFile implements Closeable {
  static final int MAXIMUM_FRAME_ENTRY_COUNT = 4096;

  /**
   * Version 1 has no tables, no known sequence number and no imported entries. Up to version 2, an
   * entry has no id and always a sequence number. The tables of versions 2 and 3 have one layout.
   */
  static final int FORMAT_VERSION = 3;

  private static final String FILE_NAME = "journal";
  private static final int MAXIMUM_TABLE_COUNT = 1 << 20;

  /**
   * @param retention null before version 3
   * @param unverifiedEndSequence see {@link ClientJournal#getUnverifiedEndSequence}; if it is 0, it
   *     and the later fields are omitted
   * @param expiredEndSequence see {@link ClientJournal#mayHaveExpired}; {@code nextSequence} before
   *     version 3, because only the compaction that writes a header drops entries
   * @param isFromFirstFormat see {@link ClientJournal#isFromFirstFormat}
   */
  record Header(
      long nextSequence,
      long knownSequence,
      List<RecordTable.Descriptor> tables,
      @Nullable Retention retention,
      long unverifiedEndSequence,
      long expiredEndSequence,
      boolean isFromFirstFormat) {}

  interface Visitor {
    void visitHeader(Header header) throws IOException;

    void visitFrame(List<JournalEntry> entries, long knownSequence) throws IOException;
  }

  private final Path directory;
  private final Path path;
  private final Digest chainId;
  private final int gatewayId;
  private final Path lockPath;
  private final JournalLock lock;
  private @Nullable FileChannel file;
  private long compactedLength;

  private JournalFile(Path directory, Digest chainId, int gatewayId) throws IOException {
    lockPath = directory.resolve("lock");
    lock = JournalLock.acquireLock(lockPath);
    this.directory = directory;
    this.path = directory.resolve(FILE_NAME);
    this.chainId = chainId;
    this.gatewayId = gatewayId;
  }

  /** Creates {@code directory} if needed, and locks it. */
  static JournalFile lock(Path directory, Digest chainId, int gatewayId) throws IOException {
    return new JournalFile(Files.createDirectories(directory).toRealPath(), chainId, gatewayId);
  }

  /**
   * Passes the stored content to {@code visitor} and drops a torn tail. Returns false if the file
   * is absent or of an older version; then {@link #replaceEntries} must precede any append.
   */
  boolean loadEntries(Visitor visitor) throws IOException {
    if (Files.notExists(path)) {
      requireNewDirectory();
      DurableFiles.syncParentDirectory(directory);
      return false;
    }
    FileChannel existing =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    file = existing;
    FrameDecoder decoder = new FrameDecoder(chainId, gatewayId);
    long intactLength =
        FrameFile.recoverFrames(existing, payload -> decoder.readFrame(payload, visitor));
    decoder.requireHeader();
    existing.truncate(intactLength).position(intactLength);
    // The previous process may have ended between a write or a rename and its sync.
    existing.force(false);
    DurableFiles.syncParentDirectory(path);
    markInitialized();
    return decoder.storedVersion == FORMAT_VERSION;
  }

  /** Passes the stored content to {@code visitor}, without a lock or a write. */
  static void readEntries(Path directory, Digest chainId, int gatewayId, Visitor visitor)
      throws IOException {
    FrameDecoder decoder = new FrameDecoder(chainId, gatewayId);
    try (FileChannel existing = FileChannel.open(directory.resolve(FILE_NAME))) {
      FrameFile.readFrames(existing, payload -> decoder.readFrame(payload, visitor));
    }
    decoder.requireHeader();
  }

  /**
   * Returns whether the file has grown by more than its compacted length plus {@code slackBytes}.
   */
  boolean needsCompaction(long slackBytes) throws IOException {
    return Objects.requireNonNull(file).size() > 2 * compactedLength + slackBytes;
  }

  void appendAndSync(List<JournalEntry> entries, long knownSequence) throws IOException {
    FileChannel target = Objects.requireNonNull(file);
    writeEntries(target, entries, knownSequence);
    target.force(false);
  }

  /** Atomically replaces the file by one that holds only {@code entries}. */
  void replaceEntries(Header header, List<JournalEntry> entries) throws IOException {
    Retention retention = Objects.requireNonNull(header.retention);
    Path temporaryPath = directory.resolve("journal.new");
    try (FileChannel target =
        FileChannel.open(
            temporaryPath,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      ByteWriter headerWriter =
          new ByteWriter()
              .writeByte(FORMAT_VERSION)
              .write(chainId)
              .writeInt(gatewayId)
              .writeLong(header.nextSequence)
              .writeLong(header.knownSequence)
              .writeList(header.tables)
              .writeLong(retention.duration().toMillis())
              .writeInt(retention.entryCount());
      if (header.unverifiedEndSequence > 0) {
        headerWriter
            .writeLong(header.unverifiedEndSequence)
            .writeLong(header.expiredEndSequence)
            .writeBoolean(header.isFromFirstFormat);
      }
      FrameFile.writeFrame(target, headerWriter.toBuffer());
      for (List<JournalEntry> frame : Lists.partition(entries, MAXIMUM_FRAME_ENTRY_COUNT)) {
        writeEntries(target, frame, header.knownSequence);
      }
      // An empty last frame makes damage to the compacted entries distinguishable from a torn tail.
      writeEntries(target, List.of(), header.knownSequence);
      target.force(false);
    }
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncParentDirectory(path);
    markInitialized();
    if (file != null) {
      file.close();
    }
    file = FileChannel.open(path, StandardOpenOption.APPEND);
    compactedLength = file.size();
  }

  @Override
  public void close() throws IOException {
    try (lock;
        FileChannel unusedFile = file) {
      file = null;
    }
  }

  /** A new journal would forget the keys of a missing main file, and overwrite its tables. */
  private void requireNewDirectory() throws IOException {
    try (DirectoryStream<Path> tables =
        Files.newDirectoryStream(directory, RecordTable.FILE_PREFIX + "[0-9]*")) {
      Path existing = Iterables.getFirst(tables, Files.size(lockPath) > 0 ? lockPath : null);
      if (existing != null) {
        throw new InvalidDataException(
            "it has the file %s and lacks the file journal; restore the whole directory, or use an empty one"
                .formatted(existing.getFileName()));
      }
    }
  }

  /** The lock file is empty only until the directory has a durable main file. */
  private void markInitialized() throws IOException {
    if (Files.size(lockPath) == 0) {
      Files.write(lockPath, new byte[] {1}, StandardOpenOption.WRITE);
    }
  }

  /** Decodes the frames of one file, in their order. */
  private static final class FrameDecoder {
    private final Digest chainId;
    private final int gatewayId;

    /** 0 until the header is read. */
    private int storedVersion;

    FrameDecoder(Digest chainId, int gatewayId) {
      this.chainId = chainId;
      this.gatewayId = gatewayId;
    }

    void requireHeader() {
      InvalidDataException.require(storedVersion > 0, "the header is corrupt");
    }

    void readFrame(ByteBuffer payload, Visitor visitor) throws IOException {
      ByteReader reader = new ByteReader(payload);
      if (storedVersion == 0) {
        visitor.visitHeader(readHeader(reader));
        return;
      }
      List<JournalEntry> entries =
          reader.readList("entries", MAXIMUM_FRAME_ENTRY_COUNT, this::readEntry);
      // The numbers that version 1 skipped are below ClientJournal.getUnverifiedEndSequence().
      long knownSequence =
          storedVersion == 1
              ? entries.stream().mapToLong(entry -> entry.content().sequence() + 1).max().orElse(0)
              : reader.readCounter("knownSequence");
      visitor.visitFrame(entries, knownSequence);
    }

    private JournalEntry readEntry(ByteReader reader) {
      JournalEntry entry = JournalEntry.read(reader, storedVersion);
      return storedVersion < 3 ? entry : entry.withId(reader.readLong());
    }

    private Header readHeader(ByteReader reader) {
      storedVersion = reader.readByte();
      InvalidDataException.require(
          storedVersion >= 1 && storedVersion <= FORMAT_VERSION,
          "its format version is %d, expected 1 to %d",
          storedVersion,
          FORMAT_VERSION);
      Digest storedChainId = Digest.read(reader);
      int storedGatewayId = reader.readInt();
      InvalidDataException.require(
          storedChainId.equals(chainId) && storedGatewayId == gatewayId,
          "it belongs to gateway %s of chain %s",
          Ids.formatGatewayId(storedGatewayId),
          storedChainId.toHex());
      long nextSequence = reader.readCounter("nextSequence");
      return storedVersion == 1
          ? new Header(nextSequence, nextSequence, List.of(), null, 0, nextSequence, true)
          : new Header(
              nextSequence,
              reader.readCounter("knownSequence"),
              reader.readList("tables", MAXIMUM_TABLE_COUNT, RecordTable.Descriptor::read),
              storedVersion == 2
                  ? null
                  : new Retention(Duration.ofMillis(reader.readLong()), reader.readInt()),
              reader.hasRemaining() ? reader.readCounter("unverifiedEndSequence") : 0,
              reader.hasRemaining() ? reader.readCounter("expiredEndSequence") : nextSequence,
              reader.hasRemaining() && reader.readBoolean());
    }
  }

  private static void writeEntries(
      FileChannel target, List<JournalEntry> entries, long knownSequence) throws IOException {
    List<Encodable> elements =
        Lists.transform(entries, entry -> writer -> writer.write(entry).writeLong(entry.id()));
    FrameFile.writeFrame(
        target, new ByteWriter().writeList(elements).writeLong(knownSequence).toBuffer());
  }
}
