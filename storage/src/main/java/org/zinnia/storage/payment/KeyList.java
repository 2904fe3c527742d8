package org.zinnia.storage.payment;

import java.util.Arrays;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;

/**
 * A growing list of keys with their log positions. A key is a namespace, which is its bank and
 * kind, and two words. A position is the height followed by {@link #LEAF_BITS} of the leaf index.
 * The order of keys is by namespace, unsigned words and position.
 */
final class KeyList {
  static final int LEAF_BITS = 16;
  static final int LEAF_MASK = (1 << LEAF_BITS) - 1;
  static final int NAMESPACE_BITS = 13;

  private static final int POSITION_BITS = Long.SIZE - NAMESPACE_BITS;
  private static final int WORD_COUNT = 3;

  /** Two keys for each entry of the lowest cell of {@link RunLayout#STANDARD}, and of one block. */
  private static final int FULL_TABLE_KEY_COUNT =
      2 * ((1 << 18) + LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES);

  /** For each key: the namespace and the position, the high word, the low word. */
  private long[] words;

  private int size;

  KeyList(int capacity) {
    this(new long[WORD_COUNT * Math.max(1, capacity)], 0);
  }

  private KeyList(long[] words, int size) {
    this.words = words;
    this.size = size;
  }

  /** Doubles, but stops at a full table, which would otherwise take twice its share of the heap. */
  static int computeGrownCapacity(int keyCount) {
    return keyCount < FULL_TABLE_KEY_COUNT
        ? Math.min(2 * keyCount, FULL_TABLE_KEY_COUNT)
        : 2 * keyCount;
  }

  static int createNamespace(int bank, PaymentKey.Kind kind) {
    return bank << 1 | kind.ordinal();
  }

  /** Returns the highest position at {@code height}. */
  static long getLastPosition(long height) {
    return height << LEAF_BITS | LEAF_MASK;
  }

  /** Returns a list of the present keys, which later additions to this one do not change. */
  KeyList createSnapshot() {
    return new KeyList(words, size);
  }

  int getSize() {
    return size;
  }

  int getNamespace(int index) {
    return (int) (words[WORD_COUNT * index] >>> POSITION_BITS);
  }

  long getPosition(int index) {
    return words[WORD_COUNT * index] & -1L >>> NAMESPACE_BITS;
  }

  long getHeight(int index) {
    return getPosition(index) >>> LEAF_BITS;
  }

  long getHigh(int index) {
    return words[WORD_COUNT * index + 1];
  }

  long getLow(int index) {
    return words[WORD_COUNT * index + 2];
  }

  /** Returns a number that is not negative, and orders two keys unless it is the same for both. */
  long getPrefix(int index) {
    return (long) getNamespace(index) << (POSITION_BITS - 1)
        | getHigh(index) >>> (NAMESPACE_BITS + 1);
  }

  void clear() {
    size = 0;
  }

  void addKey(int namespace, long high, long low, long position) {
    if (WORD_COUNT * size == words.length) {
      words = Arrays.copyOf(words, WORD_COUNT * computeGrownCapacity(size));
    }
    setKey(size++, namespace, high, low, position);
  }

  /** The key must fit. */
  void addKey(KeyList source, int index) {
    long[] sourceWords = source.words;
    int offset = WORD_COUNT * size++;
    words[offset] = sourceWords[WORD_COUNT * index];
    words[offset + 1] = sourceWords[WORD_COUNT * index + 1];
    words[offset + 2] = sourceWords[WORD_COUNT * index + 2];
  }

  /** {@code newSize} keys must fit. Call {@link #setKey} for each new one. */
  void setSize(int newSize) {
    size = newSize;
  }

  void setKey(int index, int namespace, long high, long low, long position) {
    words[WORD_COUNT * index] = (long) namespace << POSITION_BITS | position;
    words[WORD_COUNT * index + 1] = high;
    words[WORD_COUNT * index + 2] = low;
  }

  void addBlock(FullBlock block) {
    long firstPosition = block.getHeader().height() << LEAF_BITS;
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          if (!batch.hasSequence(index)) {
            addId(batch, index, firstPosition + leafIndex);
          }
          if (outcome == Outcome.APPLIED && batch.hasReference(index)) {
            addReference(batch, index, firstPosition + leafIndex);
          }
        });
  }

  void addId(Batch batch, int index, long position) {
    addKey(
        createNamespace(Ids.getGatewayBank(batch.getGatewayId(index)), PaymentKey.Kind.ID),
        batch.getIdHigh(index),
        batch.getIdLow(index),
        position);
  }

  void addReference(Batch batch, int index, long position) {
    addKey(
        createNamespace(Ids.getGatewayBank(batch.getGatewayId(index)), PaymentKey.Kind.REFERENCE),
        batch.getReferenceHigh(index),
        batch.getReferenceLow(index),
        position);
  }

  /** Ignores the positions. */
  boolean hasSameKey(int index, KeyList other, int otherIndex) {
    return getHigh(index) == other.getHigh(otherIndex)
        && getLow(index) == other.getLow(otherIndex)
        && getNamespace(index) == other.getNamespace(otherIndex);
  }

  int compareKey(int index, KeyList other, int otherIndex) {
    return compareKey(
        index,
        other.getNamespace(otherIndex),
        other.getHigh(otherIndex),
        other.getLow(otherIndex),
        other.getPosition(otherIndex));
  }

  int compareKey(int index, int namespace, long high, long low, long position) {
    int order = Integer.compare(getNamespace(index), namespace);
    order = order != 0 ? order : Long.compareUnsigned(getHigh(index), high);
    order = order != 0 ? order : Long.compareUnsigned(getLow(index), low);
    return order != 0 ? order : Long.compare(getPosition(index), position);
  }

  /**
   * Replaces the content by {@code count} keys of {@code source}, which must fit. The loop is
   * short, so its cache misses overlap.
   */
  void gatherKeys(KeyList source, int[] indexes, int firstRank, int count) {
    for (int index = 0; index < count; index++) {
      int offset = WORD_COUNT * indexes[firstRank + index];
      words[WORD_COUNT * index] = source.words[offset];
      words[WORD_COUNT * index + 1] = source.words[offset + 1];
      words[WORD_COUNT * index + 2] = source.words[offset + 2];
    }
    size = count;
  }

  /** Returns the indexes in the order of their keys. */
  int[] sortIndexes() {
    return KeySorter.sortIndexes(this);
  }

  /** Removes the keys outside those heights. */
  void retainHeights(long firstHeight, long lastHeight) {
    int count = size;
    size = 0;
    for (int index = 0; index < count; index++) {
      if (getHeight(index) >= firstHeight && getHeight(index) <= lastHeight) {
        addKey(this, index);
      }
    }
  }
}
