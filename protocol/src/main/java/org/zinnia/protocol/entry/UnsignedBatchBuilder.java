package org.zinnia.protocol.entry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;

/** Collects contents into full batches whose entries have one epoch and no signature. */
public final class UnsignedBatchBuilder {
  private static final int ITEM_LENGTH = Group.Item.LENGTH;

  private final int epoch;
  private final int origin;
  private final boolean isLegacy;
  private final List<Batch> batches = new ArrayList<>();
  private int remainingCount;
  private byte[] items = {};
  private int[] gatewayIds = {};
  private int count;

  /**
   * At most {@code maximumCount} entries may be added.
   *
   * @param isLegacy whether the batches are of a block of versions 1 to 3
   */
  public UnsignedBatchBuilder(int epoch, int origin, int maximumCount, boolean isLegacy) {
    this.epoch = epoch;
    this.origin = origin;
    this.isLegacy = isLegacy;
    remainingCount = maximumCount;
  }

  public void addContent(Batch source, int index) {
    int offset = addEntry(source.getGatewayId(index), source.getIdHigh(index), 0);
    source.copyItem(index, items, offset - EntryId.LENGTH);
  }

  public void addContent(EntryContent content) {
    EntryId id = content.id();
    addContent(content.gatewayId(), id.high(), id.low(), content.operation().encode(), 0);
  }

  /** Adds an entry whose encoded operation is in {@code source} at {@code sourceOffset}. */
  public void addContent(int gatewayId, long idHigh, long idLow, byte[] source, int sourceOffset) {
    int offset = addEntry(gatewayId, idHigh, idLow);
    System.arraycopy(source, sourceOffset, items, offset, Operation.LENGTH);
  }

  public void addTransfer(
      int gatewayId,
      long idHigh,
      long idLow,
      long debitAccount,
      long creditAccount,
      long amount,
      long referenceHigh,
      long referenceLow) {
    int offset = addEntry(gatewayId, idHigh, idLow);
    items[offset] = Operation.TRANSFER;
    BigEndian.setLong(items, offset + 1, debitAccount);
    BigEndian.setLong(items, offset + 9, creditAccount);
    BigEndian.setLong(items, offset + 17, amount);
    BigEndian.setLong(items, offset + 25, referenceHigh);
    BigEndian.setLong(items, offset + 33, referenceLow);
  }

  /** Gives the transfer that was just added a deadline. Its bank ids must be below 256. */
  public void addDeadline(long notAfterMillis) {
    int offset = count * ITEM_LENGTH - Operation.LENGTH;
    long debitAccount = BigEndian.getLong(items, offset + 1);
    long creditAccount = BigEndian.getLong(items, offset + 9);
    items[offset] = Operation.TRANSFER_WITH_DEADLINE;
    BigEndian.setLong(
        items, offset + 1, Operation.Transfer.packFirstWord(notAfterMillis, debitAccount));
    BigEndian.setLong(
        items, offset + 9, Operation.Transfer.packSecondWord(debitAccount, creditAccount));
  }

  /** Call this once. */
  public List<Batch> buildBatches() {
    closeBatch();
    return batches;
  }

  /** Returns the offset of the new entry's operation. */
  private int addEntry(int gatewayId, long idHigh, long idLow) {
    if (isLegacy && idHigh != 0) {
      throw new InvalidDataException("a legacy batch cannot have a payment id");
    }
    if (count == gatewayIds.length) {
      closeBatch();
      gatewayIds = new int[Math.min(remainingCount, Batch.MAXIMUM_ENTRY_COUNT)];
      items = new byte[gatewayIds.length * ITEM_LENGTH];
    }
    int offset = count * ITEM_LENGTH;
    gatewayIds[count++] = gatewayId;
    remainingCount--;
    BigEndian.setLong(items, offset, idHigh);
    BigEndian.setLong(items, offset + Long.BYTES, idLow);
    return offset + EntryId.LENGTH;
  }

  private void closeBatch() {
    if (count == 0) {
      return;
    }
    if (count < gatewayIds.length) {
      items = Arrays.copyOf(items, count * ITEM_LENGTH);
      gatewayIds = Arrays.copyOf(gatewayIds, count);
    }
    batches.add(new Batch(epoch, origin, isLegacy, items, gatewayIds, null));
    count = 0;
  }
}
