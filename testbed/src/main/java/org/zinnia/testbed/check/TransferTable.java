package org.zinnia.testbed.check;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.scenario.ClusterShape;

/**
 * Every sent transfer by the gateway and number of its order, in 48 bytes each. Threads may change
 * the rows of different gateways at once.
 */
final class TransferTable {
  private static final int MAXIMUM_ROW_COUNT = 1 << 27;
  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final int SENT_MICROS = 0;
  private static final int SAVED_MICROS = 1;
  private static final int ACCOUNTS = 2;
  private static final int AMOUNT = 3;

  /** The height of the execution, then one byte for its outcome and two for the flags. */
  private static final int EXECUTION = 4;

  private static final int FINAL_MICROS = 5;
  private static final int ROW_LENGTH = 6;

  /** Rows are allocated in pages, so that the table never copies them. */
  private static final int PAGE_ROW_COUNT = 256;

  private static final long[] EMPTY_PAGE = new long[PAGE_ROW_COUNT * ROW_LENGTH];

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

  private final long[][][] pagesByGateway;

  /** The lower numbers belong to the generated history. */
  private final long firstNumber;

  TransferTable(ClusterShape shape) {
    pagesByGateway = new long[shape.gatewayCount()][0][];
    firstNumber = shape.getHistoryOrderCount();
  }

  /** Returns false, and changes nothing, if the order was sent before. */
  boolean addTransfer(TrafficRecord.Sent sent) {
    long index = sent.orderNumber() - firstNumber;
    if (sent.gateway() < 0
        || sent.gateway() >= pagesByGateway.length
        || index < 0
        || index >= MAXIMUM_ROW_COUNT) {
      throw new InvalidDataException("record " + sent + " is outside the cluster");
    }
    int page = (int) (index / PAGE_ROW_COUNT);
    int offset = (int) (index % PAGE_ROW_COUNT) * ROW_LENGTH;
    long[][] pages = pagesByGateway[sent.gateway()];
    if (page >= pages.length) {
      int oldLength = pages.length;
      pages = Arrays.copyOf(pages, 2 * page + 1);
      Arrays.fill(pages, oldLength, pages.length, EMPTY_PAGE);
      pagesByGateway[sent.gateway()] = pages;
    }
    if (pages[page] == EMPTY_PAGE) {
      pages[page] = EMPTY_PAGE.clone();
    }
    long[] rows = pages[page];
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
    long index = orderNumber - firstNumber;
    if (gateway < 0
        || gateway >= pagesByGateway.length
        || orderNumber < firstNumber
        || index / PAGE_ROW_COUNT >= pagesByGateway[gateway].length) {
      return null;
    }
    long[] rows = pagesByGateway[gateway][(int) (index / PAGE_ROW_COUNT)];
    int offset = (int) (index % PAGE_ROW_COUNT) * ROW_LENGTH;
    return rows[offset + SENT_MICROS] == 0 ? null : new Row(gateway, orderNumber, rows, offset);
  }

  void visitTransfers(Consumer<Row> visitor) {
    IntStream.range(0, pagesByGateway.length).forEach(gateway -> visitGateway(gateway, visitor));
  }

  void visitTransfersInParallel(Consumer<Row> visitor) {
    IntStream.range(0, pagesByGateway.length)
        .parallel()
        .forEach(gateway -> visitGateway(gateway, visitor));
  }

  private void visitGateway(int gateway, Consumer<Row> visitor) {
    long[][] pages = pagesByGateway[gateway];
    for (int page = 0; page < pages.length; page++) {
      long pageNumber = firstNumber + (long) page * PAGE_ROW_COUNT;
      for (int row = 0; pages[page] != EMPTY_PAGE && row < PAGE_ROW_COUNT; row++) {
        if (pages[page][row * ROW_LENGTH + SENT_MICROS] != 0) {
          visitor.accept(new Row(gateway, pageNumber + row, pages[page], row * ROW_LENGTH));
        }
      }
    }
  }

  private static long packAccounts(int debitAccount, int creditAccount) {
    return (long) debitAccount << 32 | Integer.toUnsignedLong(creditAccount);
  }

  /** A view of one transfer. */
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

    /** Returns the time of the final result, or 0 if it has none or was sent in the warm-up. */
    long getFinalMicros() {
      return getField(FINAL_MICROS);
    }

    void setFinalMicros(long timeMicros) {
      setField(FINAL_MICROS, timeMicros);
    }

    boolean hasContent(ExportedBlock.Result result) {
      return getField(ACCOUNTS) == packAccounts(result.debitAccount(), result.creditAccount())
          && getField(AMOUNT) == result.amount();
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
