package org.zinnia.ledger.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The array in which successive versions of a page share their balances. The newest version writes
 * in place, and first appends the slot's old value to an undo log in the same array. An older
 * version is the current values with the log undone down to its own log position. So a snapshot
 * costs no copy until the log is full. A bare array saves execution one cache miss for each
 * account.
 *
 * <p>One thread writes, and any thread reads older versions meanwhile: the writer publishes a
 * record before it changes the value, and a reader loads the values before the record count.
 */
final class BalanceArrays {
  /** The log position of a version that is still written. */
  static final int NEWEST = Integer.MAX_VALUE;

  private static final int SIZE = AccountPage.SIZE;
  private static final int SLOT_BITS = Integer.numberOfTrailingZeros(SIZE);

  /** A group of records is one word with their slots, followed by their old values. */
  private static final int RECORDS_PER_GROUP = Long.SIZE / SLOT_BITS;

  private static final int GROUP_LENGTH = 1 + RECORDS_PER_GROUP;
  private static final int GROUP_COUNT = 36;
  static final int LOG_CAPACITY = GROUP_COUNT * RECORDS_PER_GROUP;

  private static final int VERSION_INDEX = 0;
  private static final int RECORD_COUNT_INDEX = 1;

  /** One bit for each slot whose next write needs a record. */
  private static final int SHARED_BITS_INDEX = 2;

  private static final int VALUES_INDEX = SHARED_BITS_INDEX + SIZE / Long.SIZE;
  private static final int LOG_INDEX = VALUES_INDEX + SIZE;
  static final int LENGTH_WITH_LOG = LOG_INDEX + GROUP_COUNT * GROUP_LENGTH;

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private BalanceArrays() {}

  /** Returns version 0 of an array without a log, which once frozen any pages may share. */
  static long[] createArray(long[] balances) {
    long[] words = new long[LOG_INDEX];
    System.arraycopy(balances, 0, words, VALUES_INDEX, SIZE);
    return words;
  }

  /** Returns version 0 of an array with an empty log. */
  static long[] createArrayWithLog(long[] balances) {
    long[] words = new long[LENGTH_WITH_LOG];
    System.arraycopy(balances, 0, words, VALUES_INDEX, SIZE);
    return words;
  }

  static boolean hasLog(long[] words) {
    return words.length != LOG_INDEX;
  }

  static long getVersion(long[] words) {
    return (long) WORDS.getAcquire(words, VERSION_INDEX);
  }

  static int getRecordCount(long[] words) {
    return (int) (long) WORDS.getAcquire(words, RECORD_COUNT_INDEX);
  }

  /**
   * Makes the caller the writer of the successor of the frozen {@code version}. Returns false if
   * the array has no log, or if another ledger was first.
   */
  static boolean tryStartVersion(long[] words, long version) {
    if (!hasLog(words) || !WORDS.compareAndSet(words, VERSION_INDEX, version, version + 1)) {
      return false;
    }
    Arrays.fill(words, SHARED_BITS_INDEX, VALUES_INDEX, -1L);
    return true;
  }

  /** Returns false, and changes nothing, if the write needs a record and the log is full. */
  static boolean trySetBalance(long[] words, int slot, long balance) {
    int bitsIndex = SHARED_BITS_INDEX + slot / Long.SIZE;
    if ((words[bitsIndex] & (1L << slot)) != 0) {
      int record = (int) words[RECORD_COUNT_INDEX];
      if (record == LOG_CAPACITY) {
        return false;
      }
      words[getGroupIndex(record)] |= (long) slot << getSlotShift(record);
      words[getOldValueIndex(record)] = words[VALUES_INDEX + slot];
      WORDS.setRelease(words, RECORD_COUNT_INDEX, record + 1L);
      VarHandle.storeStoreFence();
      words[bitsIndex] &= ~(1L << slot);
    }
    words[VALUES_INDEX + slot] = balance;
    return true;
  }

  static long getBalance(long[] words, int logPosition, int slot) {
    long balance = words[VALUES_INDEX + slot];
    if (logPosition != NEWEST) {
      VarHandle.loadLoadFence();
      for (int record = logPosition, end = getRecordCount(words); record < end; record++) {
        if (getSlot(words, record) == slot) {
          return words[getOldValueIndex(record)];
        }
      }
    }
    return balance;
  }

  /** Returns the value of no particular version, in order to load it into the processor's cache. */
  static long prefetchBalance(long[] words, int slot) {
    return words[VALUES_INDEX + slot] + words[SHARED_BITS_INDEX + slot / Long.SIZE];
  }

  /** The same for the words that the next record takes. */
  static long prefetchUndoLog(long[] words) {
    int record = (int) words[RECORD_COUNT_INDEX];
    return getOldValueIndex(record) < words.length
        ? words[getGroupIndex(record)] + words[getOldValueIndex(record)]
        : 0;
  }

  static void copyBalances(long[] words, int logPosition, long[] target) {
    System.arraycopy(words, VALUES_INDEX, target, 0, SIZE);
    undoWrites(words, logPosition, target);
  }

  /** The same for {@code slots} alone. Other elements of {@code target} become arbitrary. */
  static void copyBalances(long[] words, int logPosition, BitSet slots, long[] target) {
    for (int slot = -1; (slot = slots.nextSetBit(slot + 1)) >= 0; ) {
      target[slot] = words[VALUES_INDEX + slot];
    }
    undoWrites(words, logPosition, target);
  }

  private static void undoWrites(long[] words, int logPosition, long[] target) {
    VarHandle.loadLoadFence();
    for (int record = getRecordCount(words) - 1; record >= logPosition; record--) {
      target[getSlot(words, record)] = words[getOldValueIndex(record)];
    }
  }

  /** Adds the slots that were written between two log positions to {@code slots}. */
  static void markWrittenSlots(long[] words, int startPosition, int endPosition, BitSet slots) {
    for (int record = startPosition; record < endPosition; record++) {
      slots.set(getSlot(words, record));
    }
  }

  private static int getSlot(long[] words, int record) {
    return (int) (words[getGroupIndex(record)] >>> getSlotShift(record)) & (SIZE - 1);
  }

  private static int getGroupIndex(int record) {
    return LOG_INDEX + record / RECORDS_PER_GROUP * GROUP_LENGTH;
  }

  private static int getOldValueIndex(int record) {
    return getGroupIndex(record) + 1 + record % RECORDS_PER_GROUP;
  }

  private static int getSlotShift(int record) {
    return record % RECORDS_PER_GROUP * SLOT_BITS;
  }
}
