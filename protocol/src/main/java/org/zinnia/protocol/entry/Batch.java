package org.zinnia.protocol.entry;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;

/**
 * An immutable run of fixed-length entries in one array, read in place. Every byte pattern is a
 * well-formed entry, so decoding checks only the length.
 *
 * <p>The array of an {@link Builder unsigned batch} omits the signatures, which are zero. That
 * halves the memory traffic of a recovery, and changes neither the encoding nor the digest.
 */
public final class Batch implements Encodable {
  public static final int MAXIMUM_ENTRY_COUNT = 8192;

  /** The origin of a batch that each replica derives from its own replay queue. */
  public static final int REPLAY_ORIGIN = 255;

  /** The origin of a batch that holds the results of a content-only block. */
  public static final int UNKNOWN_ORIGIN = 254;

  private static final int CONTENT_OFFSET = 4;
  private static final int HASH_STEP_ENTRY_COUNT = 64;
  private static final byte[] ZERO_SIGNATURE = new byte[Entry.LENGTH - Entry.UNSIGNED_LENGTH];
  private static final int OPERATION_OFFSET = CONTENT_OFFSET + 12;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final int epoch;
  private final int origin;
  private final byte[] entries;
  private final int entryLength;
  private final int entryCount;
  private volatile byte @Nullable [] expandedEntries;
  private @Nullable Digest digest;
  private volatile @Nullable SignatureChecks signatureChecks;

  /**
   * A memo of signature verification: entry {@code i} was checked under {@code keys[i]}, or not at
   * all if that is null. Execution uses a result only if the key is still the gateway's key.
   */
  public record SignatureChecks(@Nullable PublicKey[] keys, boolean[] results) {
    /** Returns whether the result at {@code index} is for {@code key}. */
    public boolean hasKey(int index, PublicKey key) {
      return key == keys[index] || key.equals(keys[index]);
    }
  }

  /** Collects contents into full batches whose entries have one epoch and a zero signature. */
  public static final class Builder {
    private final int epoch;
    private final int origin;
    private final List<Batch> batches = new ArrayList<>();
    private int remainingCount;
    private byte[] entries = {};
    private int length;

    /** At most {@code maximumCount} entries may be added. */
    public Builder(int epoch, int origin, int maximumCount) {
      this.epoch = epoch;
      this.origin = origin;
      remainingCount = maximumCount;
    }

    public void addContent(byte[] source, int offset) {
      int target = addEntry();
      System.arraycopy(source, offset, entries, target, EntryContent.LENGTH);
    }

    public void addContent(Batch source, int index) {
      addContent(source.entries, index * source.entryLength + CONTENT_OFFSET);
    }

    public void addTransfer(
        int gatewayId,
        long sequence,
        long debitAccount,
        long creditAccount,
        long amount,
        long referenceHigh,
        long referenceLow) {
      int offset = addEntry() - CONTENT_OFFSET;
      INT_VIEW.set(entries, offset + CONTENT_OFFSET, gatewayId);
      LONG_VIEW.set(entries, offset + CONTENT_OFFSET + 4, sequence);
      entries[offset + OPERATION_OFFSET] = Operation.TRANSFER;
      LONG_VIEW.set(entries, offset + OPERATION_OFFSET + 1, debitAccount);
      LONG_VIEW.set(entries, offset + OPERATION_OFFSET + 9, creditAccount);
      LONG_VIEW.set(entries, offset + OPERATION_OFFSET + 17, amount);
      LONG_VIEW.set(entries, offset + OPERATION_OFFSET + 25, referenceHigh);
      LONG_VIEW.set(entries, offset + OPERATION_OFFSET + 33, referenceLow);
    }

    /** Gives the transfer that was just added a deadline. Its bank ids must be below 256. */
    public void addDeadline(long notAfterMillis) {
      int offset = length - Operation.LENGTH;
      long debitAccount = (long) LONG_VIEW.get(entries, offset + 1);
      long creditAccount = (long) LONG_VIEW.get(entries, offset + 9);
      entries[offset] = Operation.TRANSFER_WITH_DEADLINE;
      LONG_VIEW.set(
          entries, offset + 1, Operation.Transfer.packFirstWord(notAfterMillis, debitAccount));
      LONG_VIEW.set(
          entries, offset + 9, Operation.Transfer.packSecondWord(debitAccount, creditAccount));
    }

    /** Call this once. */
    public List<Batch> buildBatches() {
      closeBatch();
      return batches;
    }

    /** Returns the offset of the new entry's content. */
    private int addEntry() {
      if (length == entries.length) {
        closeBatch();
        entries = new byte[Math.min(remainingCount, MAXIMUM_ENTRY_COUNT) * Entry.UNSIGNED_LENGTH];
      }
      INT_VIEW.set(entries, length, epoch);
      remainingCount--;
      length += Entry.UNSIGNED_LENGTH;
      return length - EntryContent.LENGTH;
    }

    private void closeBatch() {
      if (length > 0) {
        byte[] used = length == entries.length ? entries : Arrays.copyOf(entries, length);
        batches.add(new Batch(epoch, origin, used, Entry.UNSIGNED_LENGTH));
        length = 0;
      }
    }
  }

  /** Takes ownership of {@code entries}. {@code origin} is the bank that formed the batch. */
  public Batch(int epoch, int origin, byte[] entries) {
    this(epoch, origin, entries, Entry.LENGTH);
  }

  private Batch(int epoch, int origin, byte[] entries, int entryLength) {
    entryCount = entries.length / entryLength;
    if (entries.length % entryLength != 0 || entryCount < 1 || entryCount > MAXIMUM_ENTRY_COUNT) {
      throw new InvalidDataException(
          "batch of " + entries.length + " bytes is not 1.." + MAXIMUM_ENTRY_COUNT + " entries");
    }
    this.epoch = epoch;
    this.origin = origin;
    this.entries = entries;
    this.entryLength = entryLength;
  }

  public static Batch of(int epoch, int origin, List<Entry> entries) {
    ByteWriter writer = new ByteWriter(entries.size() * Entry.LENGTH);
    entries.forEach(writer::write);
    return new Batch(epoch, origin, writer.toBytes());
  }

  public static Batch read(ByteReader reader) {
    return new Batch(
        reader.readEpoch(),
        reader.readByte(),
        reader.readSizedBytes("batch length", MAXIMUM_ENTRY_COUNT * Entry.LENGTH));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeInt(epoch).writeByte(origin).writeSizedBytes(getEntryBytes());
  }

  public Digest getDigest() {
    // A race only repeats the computation: Digest is immutable.
    Digest result = digest;
    if (result == null) {
      MessageDigest hasher = Digest.getHasher();
      hasher.update(Domain.BATCH.createWriter().writeInt(epoch).writeByte(origin).toBuffer());
      hashEntries(hasher);
      result = Digest.fromBytes(hasher.digest(), 0);
      digest = result;
    }
    return result;
  }

  public int getEpoch() {
    return epoch;
  }

  public int getOrigin() {
    return origin;
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** Returns the entries, with entry {@code i} at {@code i * Entry.LENGTH}. Do not modify. */
  public byte[] getEntryBytes() {
    if (entryLength == Entry.LENGTH) {
      return entries;
    }
    byte[] expanded = expandedEntries;
    if (expanded == null) {
      expanded = expandEntries(0, entryCount, new byte[entryCount * Entry.LENGTH]);
      expandedEntries = expanded;
    }
    return expanded;
  }

  public Entry getEntry(int index) {
    return ByteReader.decode(expandEntries(index, 1, new byte[Entry.LENGTH]), Entry::read);
  }

  /** Returns a batch of that one entry. */
  public Batch copyEntry(int index) {
    int offset = index * entryLength;
    return new Batch(
        epoch, origin, Arrays.copyOfRange(entries, offset, offset + entryLength), entryLength);
  }

  public boolean hasSameEntries(Batch other) {
    return entryLength == other.entryLength
        ? Arrays.equals(entries, other.entries)
        : Arrays.equals(getEntryBytes(), other.getEntryBytes());
  }

  public int getEntryEpoch(int index) {
    return (int) INT_VIEW.get(entries, index * entryLength);
  }

  public int getGatewayId(int index) {
    return (int) INT_VIEW.get(entries, index * entryLength + CONTENT_OFFSET);
  }

  public long getSequence(int index) {
    return (long) LONG_VIEW.get(entries, index * entryLength + CONTENT_OFFSET + 4);
  }

  /** Returns one of the kind constants of {@link Operation}, or any other byte if malformed. */
  public int getOperationKind(int index) {
    return entries[index * entryLength + OPERATION_OFFSET] & 0xff;
  }

  /** Returns whether the entry is a transfer, with or without a deadline. */
  public boolean isTransfer(int index) {
    return getOperationKind(index) == Operation.TRANSFER || hasDeadline(index);
  }

  public boolean hasDeadline(int index) {
    return getOperationKind(index) == Operation.TRANSFER_WITH_DEADLINE;
  }

  /** The entry must have a deadline. */
  public long getNotAfterMillis(int index) {
    return getOperationWord(index, 1) >>> (Long.SIZE - Operation.Transfer.DEADLINE_BITS);
  }

  public long getDebitAccount(int index) {
    return hasDeadline(index)
        ? getOperationWord(index, 4) & Operation.Transfer.SHORT_ACCOUNT_MASK
        : getOperationWord(index, 1);
  }

  public long getCreditAccount(int index) {
    long word = getOperationWord(index, 9);
    return hasDeadline(index) ? word & Operation.Transfer.SHORT_ACCOUNT_MASK : word;
  }

  public long getAmount(int index) {
    return getOperationWord(index, 17);
  }

  public UUID getReference(int index) {
    return new UUID(getReferenceHigh(index), getReferenceLow(index));
  }

  public long getReferenceHigh(int index) {
    return (long) LONG_VIEW.get(entries, index * entryLength + OPERATION_OFFSET + 25);
  }

  public long getReferenceLow(int index) {
    return (long) LONG_VIEW.get(entries, index * entryLength + OPERATION_OFFSET + 33);
  }

  public void copyContent(int index, byte[] target, int offset) {
    int contentOffset = index * entryLength + CONTENT_OFFSET;
    System.arraycopy(entries, contentOffset, target, offset, EntryContent.LENGTH);
  }

  /** Returns whether every entry has this batch's epoch and a zero signature. */
  public boolean isUnsigned() {
    // Only a builder omits the signatures.
    for (int index = 0; entryLength == Entry.LENGTH && index < entryCount; index++) {
      int offset = index * Entry.LENGTH;
      if (getEntryEpoch(index) != epoch
          || !Arrays.equals(
              entries,
              offset + Entry.UNSIGNED_LENGTH,
              offset + Entry.LENGTH,
              ZERO_SIGNATURE,
              0,
              ZERO_SIGNATURE.length)) {
        return false;
      }
    }
    return true;
  }

  public @Nullable SignatureChecks getSignatureChecks() {
    return signatureChecks;
  }

  public void setSignatureChecks(SignatureChecks checks) {
    signatureChecks = checks;
  }

  private void hashEntries(MessageDigest hasher) {
    if (entryLength == Entry.LENGTH) {
      hasher.update(entries);
      return;
    }
    byte[] buffer = new byte[HASH_STEP_ENTRY_COUNT * Entry.LENGTH];
    for (int start = 0; start < entryCount; start += HASH_STEP_ENTRY_COUNT) {
      int count = Math.min(HASH_STEP_ENTRY_COUNT, entryCount - start);
      hasher.update(expandEntries(start, count, buffer), 0, count * Entry.LENGTH);
    }
  }

  /** Copies entries to {@code target}, whose signatures must be zero, and returns it. */
  private byte[] expandEntries(int start, int count, byte[] target) {
    for (int index = 0; index < count; index++) {
      System.arraycopy(
          entries, (start + index) * entryLength, target, index * Entry.LENGTH, entryLength);
    }
    return target;
  }

  private long getOperationWord(int index, int offset) {
    return (long) LONG_VIEW.get(entries, index * entryLength + OPERATION_OFFSET + offset);
  }
}
