package org.zinnia.storage.payment;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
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

  private static final int NAMESPACE_BITS = 13;
  private static final int POSITION_BITS = Long.SIZE - NAMESPACE_BITS;
  private static final int WORD_COUNT = 3;
  private static final int KEYS_PER_BUCKET = 6;
  private static final int BUCKET_BITS = 18;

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
    int offset = WORD_COUNT * size++;
    if (offset == words.length) {
      words = Arrays.copyOf(words, 2 * offset);
    }
    words[offset] = (long) namespace << POSITION_BITS | position;
    words[offset + 1] = high;
    words[offset + 2] = low;
  }

  /** The key must fit. */
  void addKey(KeyList source, int index) {
    int offset = WORD_COUNT * size++;
    words[offset] = source.words[WORD_COUNT * index];
    words[offset + 1] = source.words[WORD_COUNT * index + 1];
    words[offset + 2] = source.words[WORD_COUNT * index + 2];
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

  /** Returns the indexes in the order of their keys. Chosen keys cost at most a merge sort. */
  int[] sortIndexes() {
    long indexMask = -1L >>> Long.numberOfLeadingZeros(size | 1);
    long[] prefixes = sortPrefixes(indexMask);
    int[] indexes = new int[size];
    Arrays.setAll(indexes, rank -> (int) (prefixes[rank] & indexMask));
    for (int start = 0, end = 1; start < size; start = end++) {
      while (end < size && (prefixes[start] ^ prefixes[end]) <= indexMask) {
        end++;
      }
      if (end - start > 1) {
        int[] ties = Arrays.copyOfRange(indexes, start, end);
        IntArrays.mergeSort(ties, (first, second) -> compareKey(first, this, second));
        System.arraycopy(ties, 0, indexes, start, ties.length);
      }
    }
    return indexes;
  }

  /**
   * Returns the sorted prefixes, each with its key's index in {@code indexMask}. A counting sort by
   * namespace and leading bits leaves only a few random keys in each bucket to compare.
   */
  private long[] sortPrefixes(long indexMask) {
    int[] firstBuckets = new int[(1 << NAMESPACE_BITS) + 1];
    for (int index = 0; index < size; index++) {
      firstBuckets[getNamespace(index) + 1]++;
    }
    for (int next = 1; next < firstBuckets.length; next++) {
      firstBuckets[next] =
          firstBuckets[next - 1] + Math.ceilDiv(firstBuckets[next], KEYS_PER_BUCKET);
    }
    int[] starts = new int[firstBuckets[firstBuckets.length - 1] + 1];
    for (int index = 0; index < size; index++) {
      starts[findBucket(index, firstBuckets)]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    long[] prefixes = new long[size];
    for (int index = 0; index < size; index++) {
      prefixes[--starts[findBucket(index, firstBuckets)]] = (getPrefix(index) & ~indexMask) | index;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      Arrays.sort(prefixes, starts[bucket - 1], starts[bucket]);
    }
    return prefixes;
  }

  /** Uses fewer leading bits than a prefix keeps, so that equal prefixes share a bucket. */
  private int findBucket(int index, int[] firstBuckets) {
    int namespace = getNamespace(index);
    long bucketCount = (long) firstBuckets[namespace + 1] - firstBuckets[namespace];
    return firstBuckets[namespace]
        + (int) (((getHigh(index) >>> (Long.SIZE - BUCKET_BITS)) * bucketCount) >>> BUCKET_BITS);
  }
}
