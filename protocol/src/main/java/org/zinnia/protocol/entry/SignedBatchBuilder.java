package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;

/** Collects signed groups into one batch, without decoding their entries. */
public final class SignedBatchBuilder {
  private final ByteWriter items;
  private final ByteWriter headers;
  private final ByteWriter signatures;
  private final byte[] buffer = new byte[Signature.LENGTH];

  /** Reserves the memory for groups with {@code encodedLength} bytes together. It can take more. */
  public SignedBatchBuilder(int encodedLength) {
    int groupCount = encodedLength / (Group.HEADER_LENGTH + Group.Item.LENGTH + Signature.LENGTH);
    items = new ByteWriter(encodedLength);
    headers = new ByteWriter(groupCount * Group.HEADER_LENGTH);
    signatures = new ByteWriter(groupCount * Signature.LENGTH);
  }

  public SignedBatchBuilder() {
    this(0);
  }

  public void addGroup(Batch source, int group) {
    source.copyGroupHeader(group, buffer, 0);
    headers.writeBytes(buffer, 0, Group.HEADER_LENGTH);
    source.copySignature(group, buffer, 0);
    signatures.writeBytes(buffer);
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
    headers.writeBytes(header);
    signatures.writeBytes(signature);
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
        epoch,
        origin,
        /* isLegacy= */ false,
        items.toBytes(),
        headers.toBytes(),
        signatures.toBytes());
  }
}
