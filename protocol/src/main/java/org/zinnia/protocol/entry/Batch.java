package org.zinnia.protocol.entry;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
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
 */
public final class Batch implements Encodable {
  public static final int MAXIMUM_ENTRY_COUNT = 8192;

  /** The origin of a batch that each replica derives from its own replay queue. */
  public static final int REPLAY_ORIGIN = 255;

  /** The origin of a batch that holds the results of a content-only block. */
  public static final int UNKNOWN_ORIGIN = 254;

  private static final int CONTENT_OFFSET = 4;
  private static final int SIGNATURE_OFFSET = CONTENT_OFFSET + EntryContent.LENGTH;
  private static final byte[] ZERO_SIGNATURE = new byte[Entry.LENGTH - SIGNATURE_OFFSET];
  private static final int OPERATION_OFFSET = CONTENT_OFFSET + 12;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final int epoch;
  private final int origin;
  private final byte[] entries;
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

  /** Takes ownership of {@code entries}. {@code origin} is the bank that formed the batch. */
  public Batch(int epoch, int origin, byte[] entries) {
    int entryCount = entries.length / Entry.LENGTH;
    if (entries.length % Entry.LENGTH != 0 || entryCount < 1 || entryCount > MAXIMUM_ENTRY_COUNT) {
      throw new InvalidDataException(
          "batch of " + entries.length + " bytes is not 1.." + MAXIMUM_ENTRY_COUNT + " entries");
    }
    this.epoch = epoch;
    this.origin = origin;
    this.entries = entries;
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
    writer.writeInt(epoch).writeByte(origin).writeSizedBytes(entries);
  }

  public Digest getDigest() {
    // A race only repeats the computation: Digest is immutable.
    Digest result = digest;
    if (result == null) {
      MessageDigest hasher = Digest.getHasher();
      hasher.update(Domain.BATCH.createWriter().writeInt(epoch).writeByte(origin).toBuffer());
      result = Digest.fromBytes(hasher.digest(entries), 0);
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
    return entries.length / Entry.LENGTH;
  }

  /** Returns the backing array, with entry {@code i} at {@code i * Entry.LENGTH}. Do not modify. */
  public byte[] getEntryBytes() {
    return entries;
  }

  public Entry getEntry(int index) {
    return Entry.read(new ByteReader(ByteBuffer.wrap(entries, index * Entry.LENGTH, Entry.LENGTH)));
  }

  public int getEntryEpoch(int index) {
    return (int) INT_VIEW.get(entries, index * Entry.LENGTH);
  }

  public int getGatewayId(int index) {
    return (int) INT_VIEW.get(entries, index * Entry.LENGTH + CONTENT_OFFSET);
  }

  public long getSequence(int index) {
    return (long) LONG_VIEW.get(entries, index * Entry.LENGTH + CONTENT_OFFSET + 4);
  }

  /** Returns one of the kind constants of {@link Operation}, or any other byte if malformed. */
  public int getOperationKind(int index) {
    return entries[index * Entry.LENGTH + OPERATION_OFFSET] & 0xff;
  }

  public long getDebitAccount(int index) {
    return (long) LONG_VIEW.get(entries, index * Entry.LENGTH + OPERATION_OFFSET + 1);
  }

  public long getCreditAccount(int index) {
    return (long) LONG_VIEW.get(entries, index * Entry.LENGTH + OPERATION_OFFSET + 9);
  }

  public long getAmount(int index) {
    return (long) LONG_VIEW.get(entries, index * Entry.LENGTH + OPERATION_OFFSET + 17);
  }

  public UUID getReference(int index) {
    int offset = index * Entry.LENGTH + OPERATION_OFFSET + 25;
    return new UUID(
        (long) LONG_VIEW.get(entries, offset), (long) LONG_VIEW.get(entries, offset + 8));
  }

  public void copyContent(int index, byte[] target, int offset) {
    int contentOffset = index * Entry.LENGTH + CONTENT_OFFSET;
    System.arraycopy(entries, contentOffset, target, offset, EntryContent.LENGTH);
  }

  /** Writes the entry's content with {@code entryEpoch} and a zero signature. */
  public void writeUnsigned(int index, int entryEpoch, ByteWriter writer) {
    writer
        .writeInt(entryEpoch)
        .writeBytes(entries, index * Entry.LENGTH + CONTENT_OFFSET, EntryContent.LENGTH)
        .writeBytes(ZERO_SIGNATURE);
  }

  /** Returns whether every entry has this batch's epoch and a zero signature. */
  public boolean isUnsigned() {
    for (int index = 0; index < getEntryCount(); index++) {
      int offset = index * Entry.LENGTH;
      if (getEntryEpoch(index) != epoch
          || !Arrays.equals(
              entries,
              offset + SIGNATURE_OFFSET,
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
}
