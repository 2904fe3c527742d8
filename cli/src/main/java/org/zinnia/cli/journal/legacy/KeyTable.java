package org.zinnia.cli.journal.legacy;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * A file {@code keys-NUMBER} of formats 2 and 3, to which a compaction has moved final entries. An
 * entry has one record for each hash by which it was looked up, and no key.
 */
record KeyTable(long number, int recordCount) {
  private static final int RECORD_LENGTH = 96;
  private static final int CHECKSUM_OFFSET = RECORD_LENGTH - Integer.BYTES;
  private static final UUID NO_REFERENCE = new UUID(0, 0);

  static KeyTable read(ByteReader reader) {
    KeyTable table =
        new KeyTable(
            reader.readCounter("table number"), reader.readInt("recordCount", Integer.MAX_VALUE));
    // The highest sequence number and the newest time.
    reader.readBytes(2 * Long.BYTES);
    return table;
  }

  /** Passes each entry with its key's hash, or with null if the record has another hash. */
  void readRecords(Path directory, BiConsumer<JournalEntry, @Nullable EntryId> consumer)
      throws IOException {
    Path path = directory.resolve("keys-" + number);
    long length = (long) recordCount * RECORD_LENGTH;
    InvalidDataException.require(
        Files.exists(path) && Files.size(path) == length,
        "%s is missing or does not have %d bytes",
        path.getFileName(),
        length);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(path))) {
      for (int index = 0; index < recordCount; index++) {
        ByteBuffer record = ByteBuffer.wrap(input.readNBytes(RECORD_LENGTH));
        InvalidDataException.require(
            record.getInt(CHECKSUM_OFFSET)
                == FrameFile.computeChecksum(record.slice(0, CHECKSUM_OFFSET)),
            "record %d of %s is corrupt",
            index,
            path.getFileName());
        ByteReader reader = new ByteReader(record);
        EntryId hash = EntryId.read(reader);
        reader.readBoolean();
        JournalEntry entry = JournalEntry.read(reader, 2);
        consumer.accept(entry, isDerivedHash(hash, entry) ? null : hash);
      }
    }
  }

  static EntryId computeHash(ByteWriter input) {
    Digest hash = Digest.compute(input);
    return new EntryId(hash.word0(), hash.word1());
  }

  /** A record does not name its kind. Every hash but a key's follows from the entry's values. */
  private static boolean isDerivedHash(EntryId hash, JournalEntry entry) {
    List<ByteWriter> inputs = new ArrayList<>();
    List<Operation> identities = new ArrayList<>(List.of(entry.operation()));
    if (entry.operation() instanceof Operation.Transfer transfer) {
      inputs.add(new ByteWriter().writeByte(2).writeString(transfer.reference().toString()));
      identities.add(new Operation.Transfer(0, 0, 0, transfer.reference()));
      identities.add(
          new Operation.Transfer(
              transfer.debitAccount(), transfer.creditAccount(), transfer.amount(), NO_REFERENCE));
    } else if (entry.operation() instanceof Operation.Cancel(UUID keyHash)) {
      inputs.add(new ByteWriter().writeByte(8).writeLong(entry.sequence()));
      if (keyHash != null) {
        inputs.add(
            new ByteWriter()
                .writeByte(4)
                .writeLong(keyHash.getMostSignificantBits())
                .writeLong(keyHash.getLeastSignificantBits()));
      }
    }
    if (entry.state() == OldOrder.State.SUPERSEDED) {
      inputs.add(new ByteWriter().writeByte(3).writeLong(entry.sequence()));
    }
    if (entry.isForeign()) {
      identities.forEach(identity -> inputs.add(new ByteWriter().writeByte(1).write(identity)));
      inputs.add(new ByteWriter().writeByte(9));
      inputs.add(new ByteWriter().writeByte(10));
    }
    return inputs.stream().map(KeyTable::computeHash).anyMatch(hash::equals);
  }
}
