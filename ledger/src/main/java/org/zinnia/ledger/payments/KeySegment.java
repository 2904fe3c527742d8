package org.zinnia.ledger.payments;

import java.security.SecureRandom;
import java.util.Arrays;
import org.zinnia.ledger.api.KeyTableLimits;

/**
 * Keys in the order of their heights, with a chained hash table over them. A key is 16 bytes and a
 * scope.
 *
 * <p>A bucket is one word: a Bloom filter of its keys, and the number of its newest row. So a
 * search for an absent key and an insertion each read one word, and take no unpredictable branch. A
 * row has the earlier value of its bucket, which links the chain and undoes the insertion.
 */
final class KeySegment {
  /** The low bits of a bucket are its row plus one. Those of a hash select the bucket. */
  private static final int ROW_MASK = KeyTableLimits.MAXIMUM_RESERVABLE_KEY_COUNT;

  private static final int ROW_BITS = Integer.bitCount(ROW_MASK);
  private static final long FILTER_MASK = ~(long) ROW_MASK;
  private static final int KEYS_PER_BUCKET = 2;
  private static final int SCOPE_BITS = 10;
  private static final int SCOPE_MASK = (1 << SCOPE_BITS) - 1;

  /** A row has the key's two words, the height with the scope, and the earlier bucket. */
  private static final int ROW_LENGTH = 4;

  /**
   * No collection can begin while an array is being zeroed, so one of a gigabyte would stop every
   * thread for seconds. With its header, a chunk just fits 32 MiB of the collector's regions.
   */
  private static final int CHUNK_ROW_COUNT = (1 << 20) - 1;

  /** Senders must not know them, or they could force collisions. They change no result. */
  private static final long[] SEEDS = new SecureRandom().longs(4).toArray();

  private static final long HIGH_SEED = SEEDS[0];
  private static final long LOW_SEED = SEEDS[1];
  private static final long PRODUCT_SEED = SEEDS[2];
  private static final long SCOPE_SEED = SEEDS[3];

  private final int capacity;
  private final long[][] chunks;
  private final long[] buckets;
  private int rowCount;

  /** The height of the last row, which every search reads. */
  private long lastHeight;

  /** Whether several tables have this segment, so that none may change it. */
  private boolean isShared;

  /** {@code capacity} is at most {@link KeyTableLimits#MAXIMUM_RESERVABLE_KEY_COUNT}. */
  KeySegment(int capacity) {
    this.capacity = capacity;
    chunks = new long[Math.ceilDiv(capacity, CHUNK_ROW_COUNT)][];
    Arrays.setAll(
        chunks,
        index ->
            new long[Math.min(CHUNK_ROW_COUNT, capacity - index * CHUNK_ROW_COUNT) * ROW_LENGTH]);
    buckets = new long[Integer.highestOneBit(Math.ceilDiv(capacity, KEYS_PER_BUCKET) * 3 / 2)];
  }

  private KeySegment(KeySegment original) {
    capacity = original.capacity;
    chunks = Arrays.stream(original.chunks).map(long[]::clone).toArray(long[][]::new);
    buckets = original.buckets.clone();
    rowCount = original.rowCount;
    lastHeight = original.lastHeight;
  }

  /** Returns the key's three bits of a filter, and below them the bits that select its bucket. */
  static long computeHash(int scope, long high, long low) {
    long product = foldProduct(high ^ HIGH_SEED, low ^ LOW_SEED);
    long hash = foldProduct(product ^ PRODUCT_SEED, scope ^ SCOPE_SEED);
    return selectFilterBit(hash >>> 28)
        | selectFilterBit(hash >>> 40)
        | selectFilterBit(hash >>> 52)
        | (hash & ROW_MASK);
  }

  void markShared() {
    isShared = true;
  }

  boolean isShared() {
    return isShared;
  }

  KeySegment createCopy() {
    return new KeySegment(this);
  }

  KeySegment createLargerCopy() {
    KeySegment copy = new KeySegment(2 * getCapacity());
    for (int row = 0; row < rowCount; row++) {
      copy.addKey(hashRow(row), getScope(row), getHigh(row), getLow(row), getHeight(row));
    }
    return copy;
  }

  int getCapacity() {
    return capacity;
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  boolean isFull() {
    return rowCount == getCapacity();
  }

  /** The segment must not be empty. */
  long getLastHeight() {
    return lastHeight;
  }

  /** Returns false for all but about one absent key in 130. */
  boolean mayHaveKey(long hash) {
    return passesFilter(buckets[getBucketIndex(hash)], hash);
  }

  /** Returns the newest row of the key, or -1. */
  int findRow(long hash, int scope, long high, long low) {
    for (long bucket = buckets[getBucketIndex(hash)]; passesFilter(bucket, hash); ) {
      int row = ((int) bucket & ROW_MASK) - 1;
      if (hasKey(row, scope, high, low)) {
        return row;
      }
      bucket = getEarlierBucket(row);
    }
    return -1;
  }

  /** Returns which of the two rows after {@code row} has the key, or -1. */
  int findNextRow(int row, int scope, long high, long low) {
    for (int next = row + 1; next <= row + 2 && next < rowCount; next++) {
      if (hasKey(next, scope, high, low)) {
        return next;
      }
    }
    return -1;
  }

  /** Reads the buckets of a range of {@code hashes} into the cache, and returns their sum. */
  long prefetchBuckets(long[] hashes, int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += buckets[getBucketIndex(hashes[index])];
    }
    return sum;
  }

  void addKey(long hash, int scope, long high, long low, long height) {
    int bucketIndex = getBucketIndex(hash);
    long bucket = buckets[bucketIndex];
    long[] rows = chunks[rowCount / CHUNK_ROW_COUNT];
    int offset = ROW_LENGTH * (rowCount++ % CHUNK_ROW_COUNT);
    rows[offset] = high;
    rows[offset + 1] = low;
    rows[offset + 2] = height << SCOPE_BITS | scope;
    rows[offset + 3] = bucket;
    buckets[bucketIndex] = ((bucket | hash) & FILTER_MASK) | rowCount;
    lastHeight = height;
  }

  void removeLastKey() {
    int row = --rowCount;
    buckets[getBucketIndex(hashRow(row))] = getEarlierBucket(row);
    lastHeight = row == 0 ? 0 : getHeight(row - 1);
  }

  void clear() {
    Arrays.fill(buckets, 0);
    rowCount = 0;
  }

  private int getBucketIndex(long hash) {
    return (int) hash & (buckets.length - 1);
  }

  private boolean hasKey(int row, int scope, long high, long low) {
    return getLow(row) == low && getHigh(row) == high && getScope(row) == scope;
  }

  private long hashRow(int row) {
    return computeHash(getScope(row), getHigh(row), getLow(row));
  }

  private long getHigh(int row) {
    return getWord(row, 0);
  }

  private long getLow(int row) {
    return getWord(row, 1);
  }

  private int getScope(int row) {
    return (int) getWord(row, 2) & SCOPE_MASK;
  }

  long getHeight(int row) {
    return getWord(row, 2) >>> SCOPE_BITS;
  }

  private long getEarlierBucket(int row) {
    return getWord(row, 3);
  }

  private long getWord(int row, int wordIndex) {
    return chunks[row / CHUNK_ROW_COUNT][ROW_LENGTH * (row % CHUNK_ROW_COUNT) + wordIndex];
  }

  private static boolean passesFilter(long bucket, long hash) {
    return (hash & ~bucket & FILTER_MASK) == 0;
  }

  /** Uses the low 12 of {@code randomBits}. */
  private static long selectFilterBit(long randomBits) {
    return (1L << ROW_BITS) << (((randomBits & 0xfff) * (Long.SIZE - ROW_BITS)) >>> 12);
  }

  private static long foldProduct(long first, long second) {
    return Math.unsignedMultiplyHigh(first, second) ^ (first * second);
  }
}
