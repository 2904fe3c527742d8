package org.zinnia.protocol.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/**
 * The content of entries, without epochs and signatures, in about 28 bytes for a transfer instead
 * of 121. docs/formats.md has the encoding. An instance is the position in one array of rows.
 */
final class ContentRows {
  /** Five varints of 32 bits, two of 64 bits, and the reference. */
  private static final int MAXIMUM_ROW_LENGTH = 5 * 5 + 2 * 10 + 2 * Long.BYTES;

  private static final int EXPECTED_ROW_LENGTH = 32;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] rows;
  private int position;
  private int previousGatewayId;

  private ContentRows(byte[] rows) {
    this.rows = rows;
  }

  static byte[] encodeRows(List<Batch> batches) {
    int entryCount = 0;
    for (Batch batch : batches) {
      entryCount += batch.getEntryCount();
    }
    ContentRows output =
        new ContentRows(new byte[entryCount * EXPECTED_ROW_LENGTH + MAXIMUM_ROW_LENGTH]);
    for (Batch batch : batches) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        output.encodeRow(batch, index);
      }
    }
    return Arrays.copyOf(output.rows, output.position);
  }

  /** Returns full batches of {@code entryCount} entries with {@code epoch} and zero signatures. */
  static List<Batch> decodeRows(byte[] rows, int entryCount, int epoch, int origin) {
    ContentRows input = new ContentRows(rows);
    Batch.Builder batches = new Batch.Builder(epoch, origin, entryCount);
    try {
      for (int index = 0; index < entryCount; index++) {
        input.decodeRow(batches);
      }
    } catch (IndexOutOfBoundsException unused) {
      throw new InvalidDataException(
          "rows of " + rows.length + " bytes end before entryCount=" + entryCount);
    }
    InvalidDataException.require(
        input.position == rows.length,
        "%d bytes follow the last row",
        rows.length - input.position);
    return batches.buildBatches();
  }

  private void encodeRow(Batch batch, int index) {
    if (rows.length - position < MAXIMUM_ROW_LENGTH) {
      rows = Arrays.copyOf(rows, 2 * rows.length);
    }
    int difference = batch.getGatewayId(index) - previousGatewayId;
    previousGatewayId += difference;
    if (batch.getOperationKind(index) != Operation.TRANSFER) {
      writeVarint(0);
      batch.copyContent(index, rows, position);
      position += EntryContent.LENGTH;
      return;
    }
    writeVarint(1 + Integer.toUnsignedLong(difference << 1 ^ difference >> 31));
    writeVarint(batch.getSequence(index));
    writeAccount(batch.getDebitAccount(index));
    writeAccount(batch.getCreditAccount(index));
    writeVarint(batch.getAmount(index));
    writeLong(batch.getReferenceHigh(index));
    writeLong(batch.getReferenceLow(index));
  }

  private void decodeRow(Batch.Builder batches) {
    long tag = readVarint();
    if (tag == 0) {
      previousGatewayId = (int) INT_VIEW.get(rows, position);
      batches.addContent(rows, position);
      position += EntryContent.LENGTH;
      return;
    }
    int zigzag = (int) (tag - 1);
    previousGatewayId += zigzag >>> 1 ^ -(zigzag & 1);
    batches.addTransfer(
        previousGatewayId,
        readVarint(),
        readAccount(),
        readAccount(),
        readVarint(),
        readLong(),
        readLong());
  }

  private void writeAccount(long accountId) {
    writeVarint(accountId >>> Integer.SIZE);
    writeVarint(Integer.toUnsignedLong((int) accountId));
  }

  private long readAccount() {
    return readVarint() << Integer.SIZE | readVarint();
  }

  private void writeLong(long value) {
    LONG_VIEW.set(rows, position, value);
    position += Long.BYTES;
  }

  private long readLong() {
    position += Long.BYTES;
    return (long) LONG_VIEW.get(rows, position - Long.BYTES);
  }

  private void writeVarint(long value) {
    int offset = position;
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      rows[offset++] = (byte) (remaining | 0x80);
    }
    rows[offset] = (byte) remaining;
    position = offset + 1;
  }

  private long readVarint() {
    int offset = position;
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = rows[offset++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
    throw new InvalidDataException("a varint exceeds 10 bytes");
  }
}
