package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.ClusterShape;

/** Every sent transfer by the gateway and number of its order, in 40 bytes each. */
final class TransferTable {
  private static final int MAXIMUM_ROW_COUNT = 1 << 27;
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final int SENT_MICROS = 0;
  private static final int SAVED_MICROS = 1;
  private static final int ACCOUNTS = 2;
  private static final int AMOUNT = 3;

  /** The height of the execution, then one byte for its outcome and two for the flags. */
  private static final int EXECUTION = 4;

  private static final int ROW_LENGTH = 5;

  enum Flag {
    HAS_REVERSAL_PROOF,
    HAS_DISPLACED_RECEIPT,
    HAS_CURRENT_RECEIPT,
    IN_REPLAY_BLOCK,
    /** A gateway has sent a cancel, or holds a rejection that the recovery was allowed to miss. */
    MAY_BE_CANCELLED,
    /** A displaced block rejected the transfer, so a replay rejects it whatever the balance. */
    REJECTED_WHEN_DISPLACED,
    IS_REPEATED,
    HAS_REPEAT_RESULT,
    IS_BULK
  }

  private final long[][] rowsByGateway;

  /** The lower numbers belong to the generated history. */
  private final long firstNumber;

  TransferTable(ClusterShape shape) {
    rowsByGateway = new long[shape.gatewayCount()][0];
    firstNumber = shape.getHistoryOrderCount();
  }

  /** Returns false, and changes nothing, if the order was sent before. */
  boolean addTransfer(TrafficRecord.Sent sent) {
    long index = sent.orderNumber() - firstNumber;
    if (sent.gateway() < 0
        || sent.gateway() >= rowsByGateway.length
        || index < 0
        || index >= MAXIMUM_ROW_COUNT) {
      throw new InvalidDataException("record " + sent + " is outside the cluster");
    }
    int offset = (int) index * ROW_LENGTH;
    long[] rows = rowsByGateway[sent.gateway()];
    if (offset >= rows.length) {
      rows = Arrays.copyOf(rows, ((int) index / 2 * 3 + 16) * ROW_LENGTH);
      rowsByGateway[sent.gateway()] = rows;
    }
    if (rows[offset + SENT_MICROS] != 0) {
      return false;
    }
    rows[offset + SENT_MICROS] = sent.timeMicros();
    rows[offset + ACCOUNTS] = packAccounts(sent.debitAccount(), sent.creditAccount());
    rows[offset + AMOUNT] = sent.amount();
    rows[offset + EXECUTION] = sent.isBulk() ? 1L << Flag.IS_BULK.ordinal() : 0;
    return true;
  }

  /** Returns null if no gateway record shows that this transfer was sent. */
  @Nullable Row findTransfer(int gateway, long orderNumber) {
    if (gateway < 0 || gateway >= rowsByGateway.length || orderNumber < firstNumber) {
      return null;
    }
    long[] rows = rowsByGateway[gateway];
    long index = orderNumber - firstNumber;
    boolean wasSent =
        index < rows.length / ROW_LENGTH && rows[(int) index * ROW_LENGTH + SENT_MICROS] != 0;
    return wasSent ? new Row(gateway, orderNumber, rows, (int) index * ROW_LENGTH) : null;
  }

  void visitTransfers(Consumer<Row> visitor) {
    for (int gateway = 0; gateway < rowsByGateway.length; gateway++) {
      for (int index = 0; index < rowsByGateway[gateway].length / ROW_LENGTH; index++) {
        Row row = findTransfer(gateway, firstNumber + index);
        if (row != null) {
          visitor.accept(row);
        }
      }
    }
  }

  private static long packAccounts(int debitAccount, int creditAccount) {
    return (long) debitAccount << 32 | Integer.toUnsignedLong(creditAccount);
  }

  /** A view of one transfer, valid until the next {@link #addTransfer}. */
  record Row(int gateway, long orderNumber, long[] rows, int offset) {
    long getSentMicros() {
      return getField(SENT_MICROS);
    }

    /** Returns the time of the first receipt, or 0. */
    long getSavedMicros() {
      return getField(SAVED_MICROS);
    }

    void setSavedMicros(long timeMicros) {
      setField(SAVED_MICROS, timeMicros);
    }

    boolean hasContent(ExportedBlock.Result result) {
      return getField(ACCOUNTS) == packAccounts(result.debitAccount(), result.creditAccount())
          && getField(AMOUNT) == result.amount();
    }

    boolean involvesBank(ClusterShape shape, int bank) {
      long accounts = getField(ACCOUNTS);
      return shape.getBank((int) (accounts >>> 32)) == bank
          || shape.getBank((int) accounts) == bank;
    }

    /** Returns 0 if the history does not hold the transfer. */
    long getHeight() {
      return getField(EXECUTION) >>> 24;
    }

    @Nullable Outcome getOutcome() {
      return getHeight() == 0 ? null : OUTCOMES[(int) (getField(EXECUTION) >> 16 & 0xff)];
    }

    void setExecution(long height, Outcome outcome) {
      setField(
          EXECUTION,
          (height << 24) | ((long) outcome.ordinal() << 16) | (getField(EXECUTION) & 0xffff));
    }

    boolean hasFlag(Flag flag) {
      return (getField(EXECUTION) >> flag.ordinal() & 1) == 1;
    }

    void setFlag(Flag flag) {
      setField(EXECUTION, getField(EXECUTION) | 1L << flag.ordinal());
    }

    @Override
    public String toString() {
      return "transfer " + orderNumber + " of gateway " + gateway;
    }

    private long getField(int field) {
      return rows[offset + field];
    }

    private void setField(int field, long value) {
      rows[offset + field] = value;
    }
  }
}
