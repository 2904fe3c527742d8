package org.zinnia.protocol.entry;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.hash.Digest;

/**
 * An immutable list of groups, whose entries are read in place. A parameter {@code index} selects
 * an entry, and {@code group} a group.
 *
 * <p>In an {@link UnsignedBatchBuilder unsigned batch}, each entry is a group with the batch's
 * epoch, horizon 0 and a zero signature. In a <i>legacy</i> batch, which has the encoding of
 * versions 1 to 3, each entry is a group too, and has a sequence number.
 */
public final class Batch implements Encodable {
  public static final int MAXIMUM_ENTRY_COUNT = 8192;

  /** The origin of a batch that each replica derives from its own replay queue. */
  public static final int REPLAY_ORIGIN = 255;

  /** The origin of a batch that holds the results of a content-only block. */
  public static final int UNKNOWN_ORIGIN = 254;

  private static final int ITEM_LENGTH = Group.Item.LENGTH;
  private static final byte[] ZERO_SIGNATURE = new byte[Signature.LENGTH];

  private final int epoch;
  private final int origin;
  private final boolean isLegacy;
  private final byte[] items;
  private final int[] gatewayIds;
  private final @Nullable GroupTable groups;
  private final boolean hasSequenceEntry;
  private volatile byte @Nullable [] packedGroups;
  private @Nullable Digest digest;
  private volatile @Nullable SignatureChecks signatureChecks;

  /**
   * A memo of signature verification: group {@code i} was checked under {@code keys[i]}, or not at
   * all if that is null. Execution uses a result only if the key is still the gateway's key.
   */
  public record SignatureChecks(
      @Nullable PublicKey[] keys, boolean[] results, @Nullable Object keySetVersion) {
    /** {@code keySetVersion} identifies the state of the set from which the keys were selected. */
    public SignatureChecks(@Nullable PublicKey[] keys, boolean[] results) {
      this(keys, results, null);
    }

    /** Returns whether the result of {@code group} is for {@code key}. */
    public boolean hasKey(int group, PublicKey key) {
      return key == keys[group] || key.equals(keys[group]);
    }
  }

  /** Takes ownership of the arrays. */
  Batch(
      int epoch,
      int origin,
      boolean isLegacy,
      byte[] items,
      int[] gatewayIds,
      @Nullable GroupTable groups) {
    int entryCount = gatewayIds.length;
    if (items.length != entryCount * ITEM_LENGTH
        || entryCount < 1
        || entryCount > MAXIMUM_ENTRY_COUNT) {
      throw new InvalidDataException(
          "batch of " + items.length + " bytes is not 1.." + MAXIMUM_ENTRY_COUNT + " entries");
    }
    this.epoch = epoch;
    this.origin = origin;
    this.isLegacy = isLegacy;
    this.items = items;
    this.gatewayIds = gatewayIds;
    this.groups = groups;
    int index = 0;
    while (index < entryCount && BigEndian.getLong(items, index * ITEM_LENGTH) != 0) {
      index++;
    }
    hasSequenceEntry = index < entryCount;
  }

  static Batch createSigned(
      int epoch, int origin, boolean isLegacy, byte[] items, byte[] headers, byte[] signatures) {
    int[] gatewayIds = new int[items.length / ITEM_LENGTH];
    GroupTable groups = new GroupTable(headers, signatures, gatewayIds.length);
    for (int index = 0; index < gatewayIds.length; index++) {
      int group = groups.getGroupIndex(index);
      gatewayIds[index] = groups.getGatewayId(group);
      if (BigEndian.getLong(items, index * ITEM_LENGTH) == 0) {
        Group.checkSequenceGroup(groups.getSize(group), groups.getHorizon(group));
      }
    }
    return new Batch(epoch, origin, isLegacy, items, gatewayIds, groups);
  }

  /** {@code origin} is the bank that formed the batch. */
  public static Batch of(int epoch, int origin, List<Group> groups) {
    ByteWriter writer = new ByteWriter();
    groups.forEach(writer::write);
    return decodeGroups(epoch, origin, writer.toBuffer());
  }

  /** Returns the batch of the concatenated groups that remain in {@code encodedGroups}. */
  public static Batch decodeGroups(int epoch, int origin, ByteBuffer encodedGroups) {
    SignedBatchBuilder builder = new SignedBatchBuilder(encodedGroups.remaining());
    ByteReader reader = new ByteReader(encodedGroups);
    while (reader.hasRemaining()) {
      builder.readGroup(reader);
    }
    return builder.buildBatch(epoch, origin);
  }

  public static Batch ofLegacyEntries(int epoch, int origin, List<Entry> entries) {
    ByteWriter writer = new ByteWriter(entries.size() * Entry.LENGTH);
    entries.forEach(writer::write);
    return decodeLegacyEntries(epoch, origin, writer.toBytes());
  }

  /** Returns the legacy batch of the concatenated {@code entries}. */
  public static Batch decodeLegacyEntries(int epoch, int origin, byte[] entries) {
    return BatchCodec.decodeLegacyEntries(epoch, origin, entries);
  }

  public static Batch read(ByteReader reader) {
    return BatchCodec.readBatch(reader);
  }

  @Override
  public void write(ByteWriter writer) {
    BatchCodec.writeBatch(this, writer);
  }

  public int getEncodedLength() {
    return BatchCodec.computeLength(this);
  }

  /** Returns the length of the groups as their gateways send them, which is about their memory. */
  public int getUnpackedLength() {
    return items.length + getGroupCount() * (Group.HEADER_LENGTH + Signature.LENGTH);
  }

  public Digest getDigest() {
    // A race only repeats the computation: Digest is immutable.
    Digest result = digest;
    if (result == null) {
      result = BatchCodec.computeDigest(this);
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

  public boolean isLegacy() {
    return isLegacy;
  }

  /** Returns whether any entry has a sequence number. */
  public boolean hasSequenceEntry() {
    return hasSequenceEntry;
  }

  public int getEntryCount() {
    return gatewayIds.length;
  }

  public int getGroupCount() {
    return groups == null ? getEntryCount() : groups.getGroupCount();
  }

  public int getGroupIndex(int index) {
    return groups == null ? index : groups.getGroupIndex(index);
  }

  /** Returns the index of the group's first entry. */
  public int getGroupStart(int group) {
    return groups == null ? group : groups.getStart(group);
  }

  public int getGroupSize(int group) {
    return groups == null ? 1 : groups.getSize(group);
  }

  public Group getGroup(int group) {
    int start = getGroupStart(group);
    int size = getGroupSize(group);
    byte[] signature = new byte[Signature.LENGTH];
    copySignature(group, signature, 0);
    return new Group(
        getEntryEpoch(start),
        getGatewayId(start),
        getHorizon(start),
        createItemReader(start, size).readElements(size, Group.Item::read),
        Signature.of(signature));
  }

  /**
   * Writes what the group's signature covers after the signing prefix. That is {@link
   * Entry#UNSIGNED_LENGTH} bytes after that of {@link Entry} if the group has a sequence number,
   * and otherwise {@link Group#SIGNED_FIELDS_LENGTH} bytes after that of {@link Group}.
   */
  public void copySignedFields(int group, byte[] target, int offset) {
    int start = getGroupStart(group);
    if (hasSequence(start)) {
      copyEntryFields(start, target, offset);
      return;
    }
    copyGroupHeader(group, target, offset);
    Group.copySignedItems(
        items, start * ITEM_LENGTH, getGroupSize(group), target, offset + Group.HEADER_LENGTH);
  }

  public void copySignature(int group, byte[] target, int offset) {
    if (groups == null) {
      System.arraycopy(ZERO_SIGNATURE, 0, target, offset, Signature.LENGTH);
    } else {
      groups.copySignature(group, target, offset);
    }
  }

  /** Returns all entries as concatenated {@link Entry} values. They must have sequence numbers. */
  public byte[] getLegacyEntryBytes() {
    return BatchCodec.encodeLegacyEntries(this, 0, getEntryCount());
  }

  /** The entry must have a sequence number. */
  public Entry getEntry(int index) {
    return ByteReader.decode(BatchCodec.encodeLegacyEntries(this, index, 1), Entry::read);
  }

  /** Compares the encodings, apart from the epoch and the origin of the batches themselves. */
  public boolean hasSameEntries(Batch other) {
    if (isLegacy || other.isLegacy) {
      return isLegacy == other.isLegacy
          && Arrays.equals(getLegacyEntryBytes(), other.getLegacyEntryBytes());
    }
    if (groups != null && other.groups != null) {
      return Arrays.equals(getPackedGroups(), other.getPackedGroups());
    }
    return groups == other.groups
        && Arrays.equals(items, other.items)
        && Arrays.equals(gatewayIds, other.gatewayIds);
  }

  /** Returns whether the entry has the id and the operation of that of {@code other}. */
  public boolean hasSameItem(int index, Batch other, int otherIndex) {
    int start = index * ITEM_LENGTH;
    int otherStart = otherIndex * ITEM_LENGTH;
    return Arrays.equals(
        items, start, start + ITEM_LENGTH, other.items, otherStart, otherStart + ITEM_LENGTH);
  }

  /** Returns whether an {@link UnsignedBatchBuilder} gives this batch for its contents. */
  public boolean isUnsigned() {
    if (groups == null || !isLegacy) {
      return groups == null;
    }
    byte[] signature = new byte[Signature.LENGTH];
    for (int group = 0; group < groups.getGroupCount(); group++) {
      groups.copySignature(group, signature, 0);
      if (groups.getEpoch(group) != epoch || !Arrays.equals(signature, ZERO_SIGNATURE)) {
        return false;
      }
    }
    return true;
  }

  public int getEntryEpoch(int index) {
    return groups == null ? epoch : groups.getEpoch(groups.getGroupIndex(index));
  }

  /** Returns the horizon that the entry's group names. */
  public Horizon getHorizon(int index) {
    return groups == null ? Horizon.ZERO : groups.getHorizon(groups.getGroupIndex(index));
  }

  public int getGatewayId(int index) {
    return gatewayIds[index];
  }

  public long getIdHigh(int index) {
    return BigEndian.getLong(items, index * ITEM_LENGTH);
  }

  public long getIdLow(int index) {
    return BigEndian.getLong(items, index * ITEM_LENGTH + Long.BYTES);
  }

  public EntryId getId(int index) {
    return new EntryId(getIdHigh(index), getIdLow(index));
  }

  public EntryKey getKey(int index) {
    return EntryKey.of(getGatewayId(index), getId(index));
  }

  /** Returns whether the entry has a sequence number instead of a payment id. */
  public boolean hasSequence(int index) {
    return getIdHigh(index) == 0;
  }

  /** Throws {@link IllegalStateException} if the entry has a payment id. */
  public long getSequence(int index) {
    return hasSequence(index) ? getIdLow(index) : getId(index).getSequence();
  }

  public Operation getOperation(int index) {
    int offset = index * ITEM_LENGTH + EntryId.LENGTH;
    return Operation.read(new ByteReader(ByteBuffer.wrap(items, offset, Operation.LENGTH)));
  }

  public EntryContent getContent(int index) {
    return new EntryContent(getGatewayId(index), getId(index), getOperation(index));
  }

  /** Writes the encoded {@link EntryContent}, and returns its length. */
  public int copyContent(int index, byte[] target, int offset) {
    boolean hasSequence = hasSequence(index);
    int omittedLength = hasSequence ? Long.BYTES : 0;
    int mark = hasSequence ? 0 : EntryContent.PAYMENT_MARK;
    BigEndian.setInt(target, offset, gatewayIds[index] | mark);
    System.arraycopy(
        items,
        index * ITEM_LENGTH + omittedLength,
        target,
        offset + Integer.BYTES,
        ITEM_LENGTH - omittedLength);
    return EntryContent.PAYMENT_LENGTH - omittedLength;
  }

  /** Writes the entry's id and operation, as an encoded {@link Group.Item}. */
  public void copyItem(int index, byte[] target, int offset) {
    System.arraycopy(items, index * ITEM_LENGTH, target, offset, ITEM_LENGTH);
  }

  /** Returns one of the kind constants of {@link Operation}, or any other byte if malformed. */
  public int getOperationKind(int index) {
    return items[index * ITEM_LENGTH + EntryId.LENGTH] & 0xff;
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

  /** Returns whether the entry is a transfer whose reference is not the nil UUID. */
  public boolean hasReference(int index) {
    return isTransfer(index) && (getReferenceHigh(index) | getReferenceLow(index)) != 0;
  }

  public UUID getReference(int index) {
    return new UUID(getReferenceHigh(index), getReferenceLow(index));
  }

  public long getReferenceHigh(int index) {
    return getOperationWord(index, 25);
  }

  public long getReferenceLow(int index) {
    return getOperationWord(index, 33);
  }

  public @Nullable SignatureChecks getSignatureChecks() {
    return signatureChecks;
  }

  /** Returns an equal batch that shares the entries of this one, and has no signature checks. */
  public Batch withoutSignatureChecks() {
    Batch copy = new Batch(epoch, origin, isLegacy, items, gatewayIds, groups);
    copy.packedGroups = packedGroups;
    copy.digest = digest;
    return copy;
  }

  public void setSignatureChecks(SignatureChecks checks) {
    signatureChecks = checks;
  }

  /** Do not modify the result. */
  byte[] getItems() {
    return items;
  }

  /** The batch must be signed. Do not modify the result. */
  byte[] getPackedGroups() {
    byte[] result = packedGroups;
    if (result == null) {
      result = BatchCodec.packGroups(items, Objects.requireNonNull(groups));
      packedGroups = result;
    }
    return result;
  }

  void setPackedGroups(byte[] packed) {
    packedGroups = packed;
  }

  void copyGroupHeader(int group, byte[] target, int offset) {
    if (groups != null) {
      groups.copyHeader(group, target, offset);
      return;
    }
    Arrays.fill(target, offset, offset + Group.HEADER_LENGTH, (byte) 0);
    BigEndian.setInt(target, offset, epoch);
    BigEndian.setInt(target, offset + GroupTable.GATEWAY_OFFSET, gatewayIds[group]);
  }

  /** Writes an {@link Entry} without its signature. */
  void copyEntryFields(int index, byte[] target, int offset) {
    if (!hasSequence(index)) {
      throw new IllegalStateException("the entry at index=" + index + " has no sequence number");
    }
    BigEndian.setInt(target, offset, getEntryEpoch(index));
    copyContent(index, target, offset + Integer.BYTES);
  }

  private ByteReader createItemReader(int start, int count) {
    return new ByteReader(ByteBuffer.wrap(items, start * ITEM_LENGTH, count * ITEM_LENGTH));
  }

  private long getOperationWord(int index, int offset) {
    return BigEndian.getLong(items, index * ITEM_LENGTH + EntryId.LENGTH + offset);
  }
}
