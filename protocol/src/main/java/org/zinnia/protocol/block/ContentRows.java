package org.zinnia.protocol.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;

/**
 * The content of entries, without epochs and signatures, in about 42 bytes for a transfer instead
 * of up to 146. An instance is the position in one array of rows.
 *
 * <p>A varint has 7 bits in each byte, lowest first. A transfer's row has these varints, and then
 * the 16 bytes of the reference: 2 plus the zigzag difference of its gateway id from the previous
 * row's (or 0), the 16 bytes of the id (without flag 32, the sequence number as a varint), the high
 * and low 32 bits of the debit and of the credit account, and the amount. A deadline precedes them
 * as two varints: 1, and its zigzag difference from the previous deadline (or 0). Any other row is
 * a zero byte, the {@code gateway} and the {@code Item}; without flag 32, a zero byte and the 53
 * bytes of its content.
 */
final class ContentRows {
  /** A deadline with its tag, five varints of 32 bits, one of 64 bits, the id and the reference. */
  private static final int MAXIMUM_ROW_LENGTH = 8 + 5 * 5 + 10 + 4 * Long.BYTES;

  private static final int CONTENT_TAG = 0;
  private static final int DEADLINE_TAG = 1;
  private static final int FIRST_TRANSFER_TAG = 2;

  private static final int EXPECTED_ROW_LENGTH = 46;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] rows;
  private int position;
  private int previousGatewayId;
  private long previousDeadlineMillis;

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
  static List<Batch> decodeRows(
      byte[] rows, int entryCount, int epoch, int origin, boolean isLegacy) {
    ContentRows input = new ContentRows(rows);
    UnsignedBatchBuilder batches = new UnsignedBatchBuilder(epoch, origin, entryCount, isLegacy);
    try {
      for (int index = 0; index < entryCount; index++) {
        input.decodeRow(batches, isLegacy);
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
    if (!batch.isTransfer(index)) {
      writeVarint(CONTENT_TAG);
      writeContent(batch, index);
      return;
    }
    if (batch.hasDeadline(index)) {
      long differenceMillis = batch.getNotAfterMillis(index) - previousDeadlineMillis;
      previousDeadlineMillis += differenceMillis;
      writeVarint(DEADLINE_TAG);
      writeVarint(differenceMillis << 1 ^ differenceMillis >> 63);
    }
    writeVarint(FIRST_TRANSFER_TAG + Integer.toUnsignedLong(difference << 1 ^ difference >> 31));
    if (batch.isLegacy()) {
      writeVarint(batch.getSequence(index));
    } else {
      writeLong(batch.getIdHigh(index));
      writeLong(batch.getIdLow(index));
    }
    writeAccount(batch.getDebitAccount(index));
    writeAccount(batch.getCreditAccount(index));
    writeVarint(batch.getAmount(index));
    writeLong(batch.getReferenceHigh(index));
    writeLong(batch.getReferenceLow(index));
  }

  private void decodeRow(UnsignedBatchBuilder batches, boolean isLegacy) {
    long tag = readVarint();
    if (tag == CONTENT_TAG) {
      previousGatewayId = (int) INT_VIEW.get(rows, position);
      position += Integer.BYTES;
      batches.addContent(previousGatewayId, isLegacy ? 0 : readLong(), readLong(), rows, position);
      position += Operation.LENGTH;
      return;
    }
    boolean hasDeadline = tag == DEADLINE_TAG;
    if (hasDeadline) {
      long zigzagMillis = readVarint();
      previousDeadlineMillis += zigzagMillis >>> 1 ^ -(zigzagMillis & 1);
      tag = readVarint();
    }
    int zigzag = (int) (tag - FIRST_TRANSFER_TAG);
    previousGatewayId += zigzag >>> 1 ^ -(zigzag & 1);
    batches.addTransfer(
        previousGatewayId,
        isLegacy ? 0 : readLong(),
        isLegacy ? readVarint() : readLong(),
        readAccount(),
        readAccount(),
        readVarint(),
        readLong(),
        readLong());
    if (hasDeadline) {
      batches.addDeadline(previousDeadlineMillis);
    }
  }

  private void writeContent(Batch batch, int index) {
    if (batch.isLegacy()) {
      position += batch.copyContent(index, rows, position);
      return;
    }
    INT_VIEW.set(rows, position, batch.getGatewayId(index));
    batch.copyItem(index, rows, position + Integer.BYTES);
    position += Integer.BYTES + Group.Item.LENGTH;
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
