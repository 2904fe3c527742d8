package org.zinnia.client.journal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

/**
 * A final submission in a fixed length, under the hash by which it is looked up.
 *
 * @param entry has no idempotency key and no receipt
 * @param isClaimed whether an idempotency key has been bound to this imported entry. It is false in
 *     exactly one record of each abort and reservation.
 */
record FinalRecord(Key key, JournalEntry entry, boolean isClaimed) {
  static final int LENGTH = 96;

  /**
   * Another journal's transfer without a reference has this one's hash, because an order with any
   * values can repeat it.
   */
  static final Operation.Transfer NIL_TRANSFER = new Operation.Transfer(0, 0, 0, new UUID(0, 0));

  private static final int CHECKSUM_OFFSET = LENGTH - Integer.BYTES;

  /** The first 128 bits of a SHA-256 hash, and a sequence number that orders equal hashes. */
  record Key(long hashHigh, long hashLow, long sequence) implements Comparable<Key> {
    private static final Comparator<Key> ORDER =
        Comparator.comparingLong(Key::hashHigh)
            .thenComparingLong(Key::hashLow)
            .thenComparingLong(Key::sequence);

    static Key forIdempotencyKey(String idempotencyKey, long sequence) {
      return computeKey(new ByteWriter().writeByte(0).writeString(idempotencyKey), sequence);
    }

    /**
     * For an imported entry or any reservation. Transfers with one reference have one hash, and
     * reservations another. A transfer without a reference has the hash of its accounts and amount,
     * because a repeat can have another deadline.
     */
    static Key forOperation(Operation operation, long sequence) {
      Operation identity =
          operation instanceof Operation.Transfer transfer
              ? ClientJournal.getTransferIdentity(transfer)
              : operation instanceof Operation.Reservation reservation
                  ? new Operation.Reservation(reservation.reference(), new UUID(0, 0), 0)
                  : operation;
      return computeKey(new ByteWriter().writeByte(1).write(identity), sequence);
    }

    static Key forReference(UUID reference, long sequence) {
      return computeKey(new ByteWriter().writeByte(2).writeString(reference.toString()), sequence);
    }

    static Key forSupersededSequence(long sequence) {
      return computeKey(new ByteWriter().writeByte(3).writeLong(sequence), sequence);
    }

    static Key forAbortedKey(Abort abort, long sequence) {
      return computeKey(
          new ByteWriter()
              .writeByte(4)
              .writeLong(abort.keyHashHigh())
              .writeLong(abort.keyHashLow()),
          sequence);
    }

    static Key forAbortedSequence(long failedSequence, long sequence) {
      return computeKey(new ByteWriter().writeByte(5).writeLong(failedSequence), sequence);
    }

    static Key forGap(long sequence) {
      return computeKey(new ByteWriter().writeByte(6).writeLong(sequence), sequence);
    }

    static Key forReservedKey(UUID keyHash, long sequence) {
      return computeKey(new ByteWriter().writeByte(7).writeString(keyHash.toString()), sequence);
    }

    static Key forCancelledSequence(long sequence) {
      return computeKey(new ByteWriter().writeByte(8).writeLong(sequence), sequence);
    }

    /** One hash for each {@link ClientJournal#isSkippedPayment} that cannot be an own one. */
    static Key forSkippedPayment(long sequence) {
      return computeKey(new ByteWriter().writeByte(9), sequence);
    }

    /**
     * One hash for each {@link ClientJournal#isSkippedPayment} that a compaction can have dropped.
     */
    static Key forPossiblyExpiredPayment(long sequence) {
      return computeKey(new ByteWriter().writeByte(10), sequence);
    }

    Key withSequence(long newSequence) {
      return new Key(hashHigh, hashLow, newSequence);
    }

    @Override
    public int compareTo(Key other) {
      return ORDER.compare(this, other);
    }

    private static Key computeKey(ByteWriter input, long sequence) {
      Digest hash = Digest.compute(input);
      return new Key(hash.word0(), hash.word1(), sequence);
    }
  }

  /** Returns a record for each way in which {@code entry} can be looked up. */
  static List<FinalRecord> createRecords(JournalEntry entry) {
    String idempotencyKey = entry.idempotencyKey();
    long sequence = entry.content().sequence();
    JournalEntry stored = entry.withIdempotencyKey(null);
    List<FinalRecord> records = new ArrayList<>(3);
    if (idempotencyKey != null) {
      records.add(new FinalRecord(Key.forIdempotencyKey(idempotencyKey, sequence), stored, true));
    }
    if (entry.isSuperseded()) {
      records.add(new FinalRecord(Key.forSupersededSequence(sequence), stored, true));
      return records;
    }
    Abort abort = Abort.fromContent(entry.content());
    if (abort != null) {
      if (abort.hasKey()) {
        records.add(new FinalRecord(Key.forAbortedKey(abort, sequence), stored, true));
      }
      if (entry.content().operation() instanceof Operation.Cancel) {
        return records;
      }
      Key key =
          abort.failedSequence() == sequence
              ? Key.forGap(sequence)
              : Key.forAbortedSequence(abort.failedSequence(), sequence);
      records.add(new FinalRecord(key, stored, false));
      return records;
    }
    if (entry.content().operation() instanceof Operation.Cancel) {
      // It has no flags, because a cancel of a bare number is no order's cancel request.
      JournalEntry cancel =
          new JournalEntry(
              JournalEntry.NO_ID,
              null,
              entry.content(),
              0,
              null,
              null,
              null,
              entry.finalMillis(),
              entry.importedOutcome());
      records.add(new FinalRecord(Key.forCancelledSequence(sequence), cancel, true));
      return records;
    }
    if (entry.content().operation() instanceof Operation.Reservation reservation) {
      records.add(new FinalRecord(Key.forOperation(reservation, sequence), stored, false));
      if (entry.importedOutcome() == Outcome.APPLIED) {
        records.add(
            new FinalRecord(Key.forReservedKey(reservation.keyHash(), sequence), stored, true));
      }
      return records;
    }
    if (entry.content().operation() instanceof Operation.Transfer transfer) {
      records.add(new FinalRecord(Key.forReference(transfer.reference(), sequence), stored, true));
    }
    if (entry.importedOutcome() != null) {
      Operation operation = entry.content().operation();
      boolean matchesAnyValues =
          hasNilReference(operation) && !entry.hasFlag(JournalEntry.UNKNOWN_SENDER_FLAG);
      records.add(
          new FinalRecord(
              Key.forOperation(matchesAnyValues ? NIL_TRANSFER : operation, sequence),
              stored,
              idempotencyKey != null));
    }
    return records;
  }

  static boolean hasNilReference(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        && transfer.reference().equals(NIL_TRANSFER.reference());
  }

  /** Returns whether {@code bytes}, of {@link #LENGTH}, end with their checksum. */
  static boolean isIntact(ByteBuffer bytes) {
    return bytes.getInt(CHECKSUM_OFFSET)
        == FrameFile.computeChecksum(bytes.slice(0, CHECKSUM_OFFSET));
  }

  /** Returns whether this is the one record by which an abort, or a reservation, is counted. */
  boolean countsAsAbort() {
    return !isClaimed && isAuxiliary(entry.content().operation());
  }

  /** Such an entry takes a sequence number, and is not one of the retention's submissions. */
  static boolean isAuxiliary(Operation operation) {
    return operation instanceof Operation.Reservation || Abort.fromOperation(operation) != null;
  }

  /** Like {@link #countsAsAbort()}, and decodes {@code bytes} only if isClaimed is false. */
  static boolean countsAsAbort(ByteBuffer bytes) {
    return bytes.get(2 * Long.BYTES) == 0 && decode(bytes).countsAsAbort();
  }

  static Key decodeKey(ByteBuffer bytes) {
    return new Key(
        bytes.getLong(0),
        bytes.getLong(Long.BYTES),
        bytes.getLong(2 * Long.BYTES + 2 + Integer.BYTES));
  }

  static FinalRecord decode(ByteBuffer bytes) {
    ByteReader reader =
        new ByteReader(bytes.slice(2 * Long.BYTES, CHECKSUM_OFFSET - 2 * Long.BYTES));
    boolean isClaimed = reader.readBoolean();
    return new FinalRecord(
        decodeKey(bytes), JournalEntry.read(reader, JournalFile.FORMAT_VERSION), isClaimed);
  }

  byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(LENGTH).putLong(key.hashHigh).putLong(key.hashLow);
    bytes.put(new ByteWriter(LENGTH).writeBoolean(isClaimed).write(entry).toBuffer());
    return bytes
        .putInt(CHECKSUM_OFFSET, FrameFile.computeChecksum(bytes.slice(0, CHECKSUM_OFFSET)))
        .array();
  }
}
