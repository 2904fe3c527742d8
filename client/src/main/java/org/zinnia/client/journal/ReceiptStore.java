package org.zinnia.client.journal;

import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.file.DurableFiles;

/**
 * The last open entry, with its receipt, of each of the newest final submissions. The journal's
 * main file has them until a compaction, which moves them to a file {@code receipts-INDEX-COUNT}.
 * Each file has a format version, its content and a checksum. Thread-safe.
 */
public final class ReceiptStore {
  public static final int CAPACITY = 32_768;

  private static final Pattern FILE_NAME = Pattern.compile("receipts-(\\d{1,18})-(\\d{1,9})");
  private static final String AUDIT_FILE_NAME = "audit";

  /** No stored receipt that is below both limits is displaced. */
  public record Audit(int endEpoch, long endSequence) {
    public boolean coversReceipt(int epoch, long sequence) {
      return epoch < endEpoch && sequence < endSequence;
    }
  }

  private record StoredFile(Path path, long index, int entryCount) {}

  private final Path directory;

  /** Has its own lock, so that adding an entry never waits for a file. */
  private final Queue<JournalEntry> buffered = EvictingQueue.create(CAPACITY);

  private boolean isClosed;

  ReceiptStore(Path directory) {
    this.directory = directory;
  }

  /** Returns up to {@code limit} entries, newest first. A sequence number can recur. */
  public synchronized List<JournalEntry> readEntries(int limit) throws IOException {
    List<JournalEntry> entries;
    synchronized (buffered) {
      entries = new ArrayList<>(List.copyOf(buffered).reversed());
    }
    for (StoredFile file : listFiles()) {
      if (entries.size() < limit) {
        entries.addAll(
            readFile(file.path)
                .readList(
                    "entries",
                    CAPACITY,
                    reader -> JournalEntry.read(reader, JournalFile.FORMAT_VERSION))
                .reversed());
      }
    }
    return entries.subList(0, Math.min(limit, entries.size()));
  }

  /** Returns the last argument of {@link #writeAudit}, or an audit that covers nothing. */
  public synchronized Audit readAudit() throws IOException {
    Path path = directory.resolve(AUDIT_FILE_NAME);
    if (Files.notExists(path)) {
      return new Audit(0, 0);
    }
    ByteReader reader = readFile(path);
    return new Audit(reader.readInt(), reader.readLong());
  }

  public synchronized void writeAudit(Audit audit) throws IOException {
    if (!isClosed) {
      writeFile(
          AUDIT_FILE_NAME, writer -> writer.writeInt(audit.endEpoch).writeLong(audit.endSequence));
    }
  }

  void addEntry(JournalEntry entry) {
    synchronized (buffered) {
      buffered.add(entry);
    }
  }

  /** Makes the added entries durable, and deletes the files beyond the capacity. */
  synchronized void flushEntries() throws IOException {
    List<JournalEntry> entries;
    synchronized (buffered) {
      entries = List.copyOf(buffered);
      buffered.clear();
    }
    if (entries.isEmpty()) {
      return;
    }
    List<StoredFile> files = listFiles();
    long index = files.isEmpty() ? 0 : files.getFirst().index + 1;
    writeFile("receipts-" + index + "-" + entries.size(), writer -> writer.writeList(entries));
    long newerCount = entries.size();
    for (StoredFile file : files) {
      if (newerCount >= CAPACITY) {
        Files.delete(file.path);
      }
      newerCount += file.entryCount;
    }
  }

  synchronized void close() {
    isClosed = true;
  }

  /** Newest first. */
  private List<StoredFile> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> FILE_NAME.matcher(path.getFileName().toString()))
          .filter(Matcher::matches)
          .map(
              name ->
                  new StoredFile(
                      directory.resolve(name.group()),
                      Long.parseLong(name.group(1)),
                      Integer.parseInt(name.group(2))))
          .sorted(Comparator.comparingLong(StoredFile::index).reversed())
          .toList();
    }
  }

  private void writeFile(String name, Encodable content) throws IOException {
    ByteWriter writer = new ByteWriter().writeByte(JournalFile.FORMAT_VERSION).write(content);
    writer.writeInt(FrameFile.computeChecksum(writer.toBuffer()));
    DurableFiles.replaceFile(directory.resolve(name), writer.toBytes());
  }

  private static ByteReader readFile(Path path) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    int length = bytes.remaining() - Integer.BYTES;
    InvalidDataException.require(
        length > 0
            && bytes.getInt(length) == FrameFile.computeChecksum(bytes.slice(0, length))
            && bytes.get(0) == JournalFile.FORMAT_VERSION,
        "%s is corrupt, or does not have format version %d",
        path,
        JournalFile.FORMAT_VERSION);
    return new ByteReader(bytes.slice(1, length - 1));
  }
}
