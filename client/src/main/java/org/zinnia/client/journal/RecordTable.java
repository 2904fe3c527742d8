package org.zinnia.client.journal;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.file.DurableFiles;

/** An immutable file of {@link FinalRecord}s in the order of their keys, mapped into memory. */
final class RecordTable implements AutoCloseable {
  static final String FILE_PREFIX = "keys-";
  private static final int VERIFICATION_RECORD_COUNT = 1024;

  /** What the journal's header says of a table. */
  record Descriptor(long number, int recordCount, long highestSequence, long newestFinalMillis)
      implements Encodable {
    static Descriptor read(ByteReader reader) {
      return new Descriptor(
          reader.readCounter("table number"),
          reader.readInt("recordCount", Integer.MAX_VALUE),
          reader.readLong(),
          reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeLong(number)
          .writeInt(recordCount)
          .writeLong(highestSequence)
          .writeLong(newestFinalMillis);
    }

    String getFileName() {
      return FILE_PREFIX + number;
    }
  }

  private final Descriptor descriptor;
  private final Path path;
  private final MappedFile bytes;
  private int abortCount;

  RecordTable(Path directory, Descriptor descriptor) throws IOException {
    this.descriptor = descriptor;
    path = directory.resolve(descriptor.getFileName());
    long expectedLength = (long) descriptor.recordCount * FinalRecord.LENGTH;
    InvalidDataException.require(
        Files.exists(path) && Files.size(path) == expectedLength,
        "%s is missing or does not have %d bytes",
        path,
        expectedLength);
    try (FileChannel file = FileChannel.open(path)) {
      bytes = new MappedFile(file);
    }
  }

  /** Writes and syncs {@code records}, which are in the order of their keys. */
  static RecordTable writeTable(Path directory, long number, Iterator<FinalRecord> records)
      throws IOException {
    Path path = directory.resolve(FILE_PREFIX + number);
    int recordCount = 0;
    int abortCount = 0;
    long highestSequence = 0;
    long newestFinalMillis = 0;
    try (FileChannel file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      OutputStream output = new BufferedOutputStream(Channels.newOutputStream(file), 1 << 16);
      for (; records.hasNext(); recordCount++) {
        FinalRecord record = records.next();
        output.write(record.encode());
        abortCount += record.countsAsAbort() ? 1 : 0;
        highestSequence = Math.max(highestSequence, record.key().sequence());
        newestFinalMillis = Math.max(newestFinalMillis, record.entry().finalMillis());
      }
      output.flush();
      file.force(false);
    }
    DurableFiles.syncParentDirectory(path);
    RecordTable table =
        new RecordTable(
            directory, new Descriptor(number, recordCount, highestSequence, newestFinalMillis));
    table.abortCount = abortCount;
    return table;
  }

  /** Valid after {@link #writeTable} or {@link #verifyRecords}. */
  int getAbortCount() {
    return abortCount;
  }

  Descriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the records from {@code first} to {@code last}, inclusive. */
  List<FinalRecord> findRecords(FinalRecord.Key first, FinalRecord.Key last) {
    int low = 0;
    int high = descriptor.recordCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (FinalRecord.decodeKey(readBytes(middle)).compareTo(first) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    List<FinalRecord> records = new ArrayList<>();
    for (;
        low < descriptor.recordCount && FinalRecord.decodeKey(readBytes(low)).compareTo(last) <= 0;
        low++) {
      records.add(FinalRecord.decode(readBytes(low)));
    }
    return records;
  }

  /** Throws {@link InvalidDataException} unless every record has its checksum. */
  void verifyRecords() {
    abortCount = 0;
    for (int start = 0; start < descriptor.recordCount; start += VERIFICATION_RECORD_COUNT) {
      int count = Math.min(VERIFICATION_RECORD_COUNT, descriptor.recordCount - start);
      ByteBuffer records =
          bytes.copySlice((long) start * FinalRecord.LENGTH, count * FinalRecord.LENGTH);
      for (int index = 0; index < count; index++) {
        ByteBuffer record = records.slice(index * FinalRecord.LENGTH, FinalRecord.LENGTH);
        if (!FinalRecord.isIntact(record)) {
          throw new InvalidDataException(describeCorruption(start + index));
        }
        abortCount += FinalRecord.countsAsAbort(record) ? 1 : 0;
      }
    }
  }

  Iterator<FinalRecord> iterateRecords() {
    return IntStream.range(0, descriptor.recordCount)
        .mapToObj(index -> FinalRecord.decode(readBytes(index)))
        .iterator();
  }

  @Override
  public void close() {
    bytes.close();
  }

  /** Every record that a search visits is checked, so damage cannot hide an idempotency key. */
  private ByteBuffer readBytes(int index) {
    ByteBuffer record = bytes.copySlice((long) index * FinalRecord.LENGTH, FinalRecord.LENGTH);
    if (!FinalRecord.isIntact(record)) {
      throw new UncheckedIOException(new IOException(describeCorruption(index)));
    }
    return record;
  }

  private String describeCorruption(int index) {
    return "record " + index + " of " + path + " is corrupt";
  }
}
