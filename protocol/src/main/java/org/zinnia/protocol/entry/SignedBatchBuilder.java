package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;

/** Collects signed groups into one batch, without decoding their entries. */
public final class SignedBatchBuilder {
  private final ByteWriter items = new ByteWriter();
  private final ByteWriter rows = new ByteWriter();
  private final byte[] row = new byte[GroupTable.ROW_LENGTH];

  public void addGroup(Batch source, int group) {
    source.copyGroupHeader(group, row, 0);
    source.copySignature(group, row, Group.HEADER_LENGTH);
    rows.writeBytes(row);
    items.writeBytes(
        source.getItems(),
        source.getGroupStart(group) * Group.Item.LENGTH,
        source.getGroupSize(group) * Group.Item.LENGTH);
  }

  /**
   * Adds the next encoded {@link Group}. Throws {@link InvalidDataException} if it is truncated.
   */
  public void readGroup(ByteReader reader) {
    byte[] header = reader.readBytes(Group.HEADER_LENGTH);
    int itemCount = (header[GroupTable.COUNT_OFFSET] & 0xff) + 1;
    byte[] groupItems = reader.readBytes(itemCount * Group.Item.LENGTH);
    byte[] signature = reader.readBytes(Signature.LENGTH);
    rows.writeBytes(header).writeBytes(signature);
    items.writeBytes(groupItems);
  }

  public int getEntryCount() {
    return items.getLength() / Group.Item.LENGTH;
  }

  /**
   * Throws {@link InvalidDataException} for a malformed group, or unless there are 1 to {@link
   * Batch#MAXIMUM_ENTRY_COUNT} entries.
   */
  public Batch buildBatch(int epoch, int origin) {
    return Batch.createSigned(
        epoch, origin, /* isLegacy= */ false, items.toBytes(), rows.toBytes());
  }
}
