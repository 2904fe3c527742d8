package org.zinnia.cli.journal.legacy;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The stored state of one submission.
 *
 * @param isCancelRequested also true after a saved failure, because the application may have paid
 *     another way
 * @param isForeign whether it was read from the log, since another journal sent it
 */
record JournalEntry(
    @Nullable String key,
    int gatewayId,
    long sequence,
    Operation operation,
    OldOrder.State state,
    boolean isCancelRequested,
    boolean isForeign) {
  private static final int CANCEL_REQUESTED_FLAG = 1;
  private static final int SUPERSEDED_FLAG = 2;
  private static final int ABORTED_FLAG = 8;
  private static final long NOT_FINAL = -1;

  static JournalEntry read(ByteReader reader, int formatVersion) {
    String key =
        reader.readOptional(
            field -> field.readString("idempotencyKey", EntryId.MAXIMUM_KEY_LENGTH));
    int gatewayId = reader.readInt();
    long sequence = reader.readLong();
    Operation operation = Operation.read(reader);
    int flags = reader.readByte();
    Receipt savedReceipt = reader.readOptional(Receipt::read);
    reader.readOptional(field -> field.readEnum(Disposition.values()));
    Outcome displacedOutcome = reader.readOptional(Outcome::read);
    boolean isFinal = reader.readLong() != NOT_FINAL;
    boolean isForeign = formatVersion > 1 && reader.readOptional(Outcome::read) != null;
    Outcome outcome = savedReceipt == null ? displacedOutcome : savedReceipt.outcome();
    return new JournalEntry(
        key,
        gatewayId,
        sequence,
        operation,
        isFinal ? decodeFinalState(flags) : OldOrder.State.OPEN,
        (flags & CANCEL_REQUESTED_FLAG) != 0
            || operation instanceof Operation.Cancel
            || (outcome != null && outcome != Outcome.APPLIED),
        isForeign);
  }

  OldOrder createOrder(@Nullable EntryId id) {
    return new OldOrder(id, key, gatewayId, sequence, operation, state, isCancelRequested);
  }

  private static OldOrder.State decodeFinalState(int flags) {
    if ((flags & SUPERSEDED_FLAG) != 0) {
      return OldOrder.State.SUPERSEDED;
    }
    return (flags & ABORTED_FLAG) != 0 ? OldOrder.State.ABORTED : OldOrder.State.FINISHED;
  }
}
