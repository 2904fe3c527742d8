package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;

/** The three encodings of a batch. The first byte tells them apart; see docs/formats.md. */
final class BatchCodec {
  /** A legacy batch starts with its epoch, whose first byte is below both forms. */
  private static final int SIGNED_FORM = 0x80;

  private static final int UNSIGNED_FORM = 0x81;
  private static final int MAXIMUM_ITEMS_LENGTH = Batch.MAXIMUM_ENTRY_COUNT * Group.Item.LENGTH;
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
    byte[] items = reader.readSizedBytes("batch items", MAXIMUM_ITEMS_LENGTH);
    if (form == SIGNED_FORM) {
      byte[] rows =
          reader.readSizedBytes("batch groups", Batch.MAXIMUM_ENTRY_COUNT * GroupTable.ROW_LENGTH);
      return Batch.createSigned(epoch, origin, /* isLegacy= */ false, items, rows);
    }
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
    GroupTable groups = batch.getGroupTable();
    writer.writeByte(groups == null ? UNSIGNED_FORM : SIGNED_FORM);
    writer.writeInt(batch.getEpoch()).writeByte(batch.getOrigin());
    writer.writeSizedBytes(batch.getItems());
    if (groups != null) {
      writer.writeSizedBytes(groups.getRows());
      return;
    }
    for (int index = 0; index < batch.getEntryCount(); index++) {
      writer.writeInt(batch.getGatewayId(index));
    }
  }

  static int computeLength(Batch batch) {
    if (batch.isLegacy()) {
      return 9 + batch.getEntryCount() * Entry.LENGTH;
    }
    GroupTable groups = batch.getGroupTable();
    return 10
        + batch.getItems().length
        + (groups == null ? Integer.BYTES * batch.getEntryCount() : 4 + groups.getRows().length);
  }

  static Batch decodeLegacyEntries(int epoch, int origin, byte[] entries) {
    InvalidDataException.require(
        entries.length % Entry.LENGTH == 0,
        "batch of %d bytes is not 1..%d entries",
        entries.length,
        Batch.MAXIMUM_ENTRY_COUNT);
    int entryCount = entries.length / Entry.LENGTH;
    byte[] items = new byte[entryCount * Group.Item.LENGTH];
    byte[] rows = new byte[entryCount * GroupTable.ROW_LENGTH];
    for (int index = 0; index < entryCount; index++) {
      int offset = index * Entry.LENGTH;
      int rowOffset = index * GroupTable.ROW_LENGTH;
      System.arraycopy(entries, offset, rows, rowOffset, LEGACY_CONTENT_OFFSET);
      System.arraycopy(
          entries,
          offset + LEGACY_CONTENT_OFFSET,
          items,
          index * Group.Item.LENGTH + Long.BYTES,
          LEGACY_ITEM_LENGTH);
      System.arraycopy(
          entries,
          offset + Entry.UNSIGNED_LENGTH,
          rows,
          rowOffset + Group.HEADER_LENGTH,
          Entry.LENGTH - Entry.UNSIGNED_LENGTH);
    }
    return Batch.createSigned(epoch, origin, /* isLegacy= */ true, items, rows);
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
