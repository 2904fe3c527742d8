package org.zinnia.protocol.entry;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.hash.Digest;

/** The three encodings of a batch. The first byte tells them apart; see docs/formats.md. */
final class BatchCodec {
  /** A legacy batch starts with its epoch, whose first byte is below both forms. */
  private static final int SIGNED_FORM = 0x80;

  private static final int UNSIGNED_FORM = 0x81;
  private static final int MAXIMUM_ITEMS_LENGTH = Batch.MAXIMUM_ENTRY_COUNT * Group.Item.LENGTH;

  /** After the count and the mask of the items, and those of the headers. */
  private static final int PACKED_ITEMS_OFFSET = 2 * (Integer.BYTES + Long.BYTES);

  private static final int MAXIMUM_PACKED_LENGTH =
      PACKED_ITEMS_OFFSET
          + MAXIMUM_ITEMS_LENGTH
          + Batch.MAXIMUM_ENTRY_COUNT * (Group.HEADER_LENGTH + Signature.LENGTH);

  /** Each item keeps its id, so unpacking never makes a batch four times as long. */
  private static final long ID_MASK = (1L << EntryId.LENGTH) - 1;

  private static final int LEGACY_CONTENT_OFFSET = 8;
  private static final int LEGACY_ITEM_LENGTH = Group.Item.LENGTH - Long.BYTES;

  private BatchCodec() {}

  static Batch readBatch(ByteReader reader) {
    if (reader.peekByte() < SIGNED_FORM) {
      return decodeLegacyEntries(
          reader.readEpoch(),
          reader.readByte(),
          reader.readSizedBytes("batch length", Batch.MAXIMUM_ENTRY_COUNT * Entry.LENGTH));
    }
    int form = reader.readByte();
    InvalidDataException.require(form <= UNSIGNED_FORM, "unknown batch form %d", form);
    int epoch = reader.readEpoch();
    int origin = reader.readByte();
    if (form == SIGNED_FORM) {
      return unpackGroups(
          epoch, origin, reader.readSizedBytes("batch groups", MAXIMUM_PACKED_LENGTH));
    }
    byte[] items = reader.readSizedBytes("batch items", MAXIMUM_ITEMS_LENGTH);
    int[] gatewayIds = new int[items.length / Group.Item.LENGTH];
    for (int index = 0; index < gatewayIds.length; index++) {
      gatewayIds[index] = reader.readInt();
    }
    return new Batch(epoch, origin, /* isLegacy= */ false, items, gatewayIds, null);
  }

  static void writeBatch(Batch batch, ByteWriter writer) {
    if (batch.isLegacy()) {
      writer.writeInt(batch.getEpoch()).writeByte(batch.getOrigin());
      writer.writeSizedBytes(batch.getLegacyEntryBytes());
      return;
    }
    if (!batch.isUnsigned()) {
      writePrefix(batch, SIGNED_FORM, writer).writeSizedBytes(batch.getPackedGroups());
      return;
    }
    writePrefix(batch, UNSIGNED_FORM, writer).writeSizedBytes(batch.getItems());
    for (int index = 0; index < batch.getEntryCount(); index++) {
      writer.writeInt(batch.getGatewayId(index));
    }
  }

  static int computeLength(Batch batch) {
    if (batch.isLegacy()) {
      return 9 + batch.getEntryCount() * Entry.LENGTH;
    }
    return 10
        + (batch.isUnsigned()
            ? batch.getItems().length + Integer.BYTES * batch.getEntryCount()
            : batch.getPackedGroups().length);
  }

  static Digest computeDigest(Batch batch) {
    MessageDigest hasher = Digest.getHasher();
    if (batch.isLegacy()) {
      ByteWriter prefix = Domain.BATCH.createWriter();
      hasher.update(prefix.writeInt(batch.getEpoch()).writeByte(batch.getOrigin()).toBuffer());
      hasher.update(batch.getLegacyEntryBytes());
    } else if (batch.isUnsigned()) {
      hasher.update(Domain.GROUP_BATCH.createWriter().toBuffer());
      hasher.update(new ByteWriter(computeLength(batch)).write(batch).toBuffer());
    } else {
      byte[] packed = batch.getPackedGroups();
      ByteWriter prefix = writePrefix(batch, SIGNED_FORM, Domain.GROUP_BATCH.createWriter());
      hasher.update(prefix.writeInt(packed.length).toBuffer());
      hasher.update(packed);
    }
    return Digest.fromBytes(hasher.digest(), 0);
  }

  static byte[] packGroups(byte[] items, GroupTable groups) {
    var itemPacking = RecordPacking.select(items, Group.Item.LENGTH, ID_MASK);
    var headerPacking = RecordPacking.select(groups.getHeaders(), Group.HEADER_LENGTH, 0);
    int headerOffset = PACKED_ITEMS_OFFSET + itemPacking.getPackedLength();
    int signatureOffset = headerOffset + headerPacking.getPackedLength();
    byte[] packed = new byte[signatureOffset + groups.getGroupCount() * Signature.LENGTH];
    ByteBuffer.wrap(packed)
        .putInt(itemPacking.recordCount())
        .putLong(itemPacking.mask())
        .putInt(headerPacking.recordCount())
        .putLong(headerPacking.mask());
    itemPacking.packRecords(items, packed, PACKED_ITEMS_OFFSET);
    headerPacking.packRecords(groups.getHeaders(), packed, headerOffset);
    groups.copySignatures(packed, signatureOffset);
    return packed;
  }

  private static Batch unpackGroups(int epoch, int origin, byte[] packed) {
    ByteReader reader = new ByteReader(ByteBuffer.wrap(packed));
    int entryCount = reader.readInt("entryCount", Batch.MAXIMUM_ENTRY_COUNT);
    var itemPacking = new RecordPacking(Group.Item.LENGTH, entryCount, reader.readLong());
    int groupCount = reader.readInt("groupCount", entryCount);
    var headerPacking = new RecordPacking(Group.HEADER_LENGTH, groupCount, reader.readLong());
    int headerOffset = PACKED_ITEMS_OFFSET + itemPacking.getPackedLength();
    int length = headerOffset + headerPacking.getPackedLength() + groupCount * Signature.LENGTH;
    InvalidDataException.require(
        groupCount > 0 && (itemPacking.mask() & ID_MASK) == ID_MASK && packed.length == length,
        "batch of %d bytes does not have entryCount=%d ids and groupCount=%d signatures",
        packed.length,
        entryCount,
        groupCount);
    byte[] items = itemPacking.unpackRecords(packed, PACKED_ITEMS_OFFSET, ID_MASK);
    byte[] headers = headerPacking.unpackRecords(packed, headerOffset, 0);
    Batch batch = Batch.createSigned(epoch, origin, /* isLegacy= */ false, items, headers, packed);
    batch.setPackedGroups(packed);
    return batch;
  }

  private static ByteWriter writePrefix(Batch batch, int form, ByteWriter writer) {
    return writer.writeByte(form).writeInt(batch.getEpoch()).writeByte(batch.getOrigin());
  }

  static Batch decodeLegacyEntries(int epoch, int origin, byte[] entries) {
    InvalidDataException.require(
        entries.length % Entry.LENGTH == 0,
        "batch of %d bytes is not 1..%d entries",
        entries.length,
        Batch.MAXIMUM_ENTRY_COUNT);
    int entryCount = entries.length / Entry.LENGTH;
    byte[] items = new byte[entryCount * Group.Item.LENGTH];
    byte[] headers = new byte[entryCount * Group.HEADER_LENGTH];
    byte[] signatures = new byte[entryCount * Signature.LENGTH];
    for (int index = 0; index < entryCount; index++) {
      int offset = index * Entry.LENGTH;
      System.arraycopy(
          entries, offset, headers, index * Group.HEADER_LENGTH, LEGACY_CONTENT_OFFSET);
      System.arraycopy(
          entries,
          offset + LEGACY_CONTENT_OFFSET,
          items,
          index * Group.Item.LENGTH + Long.BYTES,
          LEGACY_ITEM_LENGTH);
      System.arraycopy(
          entries,
          offset + Entry.UNSIGNED_LENGTH,
          signatures,
          index * Signature.LENGTH,
          Signature.LENGTH);
    }
    return Batch.createSigned(epoch, origin, /* isLegacy= */ true, items, headers, signatures);
  }

  /** The entries must have sequence numbers. */
  static byte[] encodeLegacyEntries(Batch batch, int start, int count) {
    byte[] entries = new byte[count * Entry.LENGTH];
    for (int index = start; index < start + count; index++) {
      int offset = (index - start) * Entry.LENGTH;
      batch.copyEntryFields(index, entries, offset);
      batch.copySignature(batch.getGroupIndex(index), entries, offset + Entry.UNSIGNED_LENGTH);
    }
    return entries;
  }
}
