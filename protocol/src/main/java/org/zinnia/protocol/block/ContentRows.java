package org.zinnia.protocol.block;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

/**
 * The content of entries, without epochs and signatures, in about 28 bytes for a transfer instead
 * of 121. docs/formats.md has the encoding.
 */
final class ContentRows {
  private static final int REFERENCE_LENGTH = 16;
  private static final int CONTENT_OFFSET = Integer.BYTES;
  private static final int REFERENCE_OFFSET =
      CONTENT_OFFSET + EntryContent.LENGTH - REFERENCE_LENGTH;

  /** Five varints of 32 bits, two of 64 bits, and the reference. */
  static final int MAXIMUM_ROW_LENGTH = 5 * 5 + 2 * 10 + REFERENCE_LENGTH;

  private ContentRows() {}

  static byte[] encodeRows(List<Batch> batches) {
    int entryCount = batches.stream().mapToInt(Batch::getEntryCount).sum();
    ByteBuffer output = ByteBuffer.allocate(entryCount * MAXIMUM_ROW_LENGTH);
    int previousGatewayId = 0;
    for (Batch batch : batches) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        encodeRow(batch, index, previousGatewayId, output);
        previousGatewayId = batch.getGatewayId(index);
      }
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Returns full batches of {@code entryCount} entries with {@code epoch} and zero signatures. */
  static List<Batch> decodeRows(byte[] rows, int entryCount, int epoch, int origin) {
    ByteBuffer input = ByteBuffer.wrap(rows);
    List<Batch> batches = new ArrayList<>();
    int gatewayId = 0;
    try {
      for (int start = 0; start < entryCount; start += Batch.MAXIMUM_ENTRY_COUNT) {
        int count = Math.min(Batch.MAXIMUM_ENTRY_COUNT, entryCount - start);
        ByteBuffer output = ByteBuffer.allocate(count * Entry.LENGTH);
        for (int index = 0; index < count; index++) {
          gatewayId =
              decodeRow(input, gatewayId, output.position(index * Entry.LENGTH).putInt(epoch));
        }
        batches.add(new Batch(epoch, origin, output.array()));
      }
    } catch (BufferUnderflowException unused) {
      throw new InvalidDataException(
          "rows of " + rows.length + " bytes end before entryCount=" + entryCount);
    }
    InvalidDataException.require(
        !input.hasRemaining(), "%d bytes follow the last row", input.remaining());
    return batches;
  }

  private static void encodeRow(Batch batch, int index, int previousGatewayId, ByteBuffer output) {
    int offset = index * Entry.LENGTH;
    if (batch.getOperationKind(index) != Operation.TRANSFER) {
      output.put((byte) 0).put(batch.getEntryBytes(), offset + CONTENT_OFFSET, EntryContent.LENGTH);
      return;
    }
    int difference = batch.getGatewayId(index) - previousGatewayId;
    writeVarint(1 + Integer.toUnsignedLong(difference << 1 ^ difference >> 31), output);
    writeVarint(batch.getSequence(index), output);
    writeAccount(batch.getDebitAccount(index), output);
    writeAccount(batch.getCreditAccount(index), output);
    writeVarint(batch.getAmount(index), output);
    output.put(batch.getEntryBytes(), offset + REFERENCE_OFFSET, REFERENCE_LENGTH);
  }

  /** Returns the row's gateway id. */
  private static int decodeRow(ByteBuffer input, int previousGatewayId, ByteBuffer output) {
    long tag = readVarint(input);
    if (tag == 0) {
      int gatewayId = input.getInt();
      input.get(
          output.putInt(gatewayId).array(), output.position(), EntryContent.LENGTH - Integer.BYTES);
      return gatewayId;
    }
    int zigzag = (int) (tag - 1);
    int gatewayId = previousGatewayId + (zigzag >>> 1 ^ -(zigzag & 1));
    output
        .putInt(gatewayId)
        .putLong(readVarint(input))
        .put((byte) Operation.TRANSFER)
        .putLong(readAccount(input))
        .putLong(readAccount(input))
        .putLong(readVarint(input))
        .putLong(input.getLong())
        .putLong(input.getLong());
    return gatewayId;
  }

  private static void writeAccount(long accountId, ByteBuffer output) {
    writeVarint(accountId >>> Integer.SIZE, output);
    writeVarint(Integer.toUnsignedLong((int) accountId), output);
  }

  private static long readAccount(ByteBuffer input) {
    return readVarint(input) << Integer.SIZE | readVarint(input);
  }

  private static void writeVarint(long value, ByteBuffer output) {
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      output.put((byte) (remaining | 0x80));
    }
    output.put((byte) remaining);
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new InvalidDataException("a varint exceeds 10 bytes");
  }
}
