package org.zinnia.storage.payment;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.zinnia.protocol.block.FullBlock;

/**
 * A chained hash table of the keys of the newest blocks. One thread adds to it. It never moves or
 * removes a key within an array, so any thread can read a snapshot meanwhile.
 *
 * <p>A saved table passes its arrays on to a later one. They live for seconds, so new ones would
 * fill the old generation. See journal/payment-id-latency.md.
 */
final class MemoryTable {
  private static final int MINIMUM_CAPACITY = 16;

  /** Their buckets fit the first-level cache. */
  private static final int PREFETCH_KEY_COUNT = 256;

  private static final long FILTER_MASK = -1L << Integer.SIZE;
  private static final VarHandle BUCKETS = MethodHandles.arrayElementVarHandle(long[].class);

  /** The arrays can have later keys than {@code keys}, which a lookup skips. */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(MemoryTable table, KeyList keys, long[] buckets, int[] links)
      implements KeySource {
    @Override
    public long getKeyCount() {
      return keys.getSize();
    }

    @Override
    public void findKeys(KeyQuery query, long maximumHeight) {
      for (int index = 0; index < query.hashes.length; index++) {
        query.loadedWords[index] = buckets[getBucketIndex(buckets, query.hashes[index])];
      }
      for (int index = 0; index < query.hashes.length; index++) {
        if ((computeFilterBits(query.hashes[index]) & ~query.loadedWords[index]) == 0
            && query.positions[index] == KeyQuery.ABSENT) {
          query.positions[index] = findPosition(query, index, maximumHeight);
        }
      }
    }

    /** Call it after {@link #findKeys}, whose positions are invalid if it returns true. */
    boolean isRecycled() {
      VarHandle.acquireFence();
      return table.isRecycled;
    }

    /** A start adds the blocks downward, so the newest position can be anywhere in the chain. */
    private long findPosition(KeyQuery query, int queryIndex, long maximumHeight) {
      long bucket =
          (long) BUCKETS.getAcquire(buckets, getBucketIndex(buckets, query.hashes[queryIndex]));
      long position = KeyQuery.ABSENT;
      for (int index = (int) bucket - 1; index >= 0; index = links[index] - 1) {
        if (index < keys.getSize()
            && keys.hasSameKey(index, query.keys, queryIndex)
            && keys.getHeight(index) <= maximumHeight) {
          position = Math.max(position, keys.getPosition(index));
        }
      }
      return position;
    }
  }

  private final KeyHasher hasher;
  private final KeyList keys;

  /**
   * The high half is a Bloom filter of the bucket's keys, so that an absent key takes no
   * unpredictable branch. The low half is the index of its last key plus one.
   */
  private long[] buckets;

  /** For each key, the index of the previous one in its bucket plus one. */
  private int[] links;

  private volatile boolean isRecycled;

  /** Written so that the compiler keeps the loads of {@link #insertKeys}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** Takes over {@code keys}. */
  MemoryTable(KeyHasher hasher, KeyList keys, int expectedKeyCount) {
    this.hasher = hasher;
    this.keys = keys;
    createArrays(Math.max(expectedKeyCount, keys.getSize()));
    insertKeys(0);
  }

  private MemoryTable(MemoryTable recycled) {
    hasher = recycled.hasher;
    keys = recycled.keys;
    buckets = recycled.buckets;
    links = recycled.links;
  }

  /**
   * Returns an empty table with the arrays of this one, which the current view must not contain.
   */
  MemoryTable recycleArrays() {
    isRecycled = true;
    // A lookup that reads a changed array also reads the flag.
    VarHandle.releaseFence();
    Arrays.fill(buckets, 0);
    keys.clear();
    return new MemoryTable(this);
  }

  int getKeyCount() {
    return keys.getSize();
  }

  void addBlock(FullBlock block) {
    int firstIndex = keys.getSize();
    keys.addBlock(block);
    if (keys.getSize() > links.length) {
      createArrays(KeyList.computeGrownCapacity(keys.getSize()));
      firstIndex = 0;
    }
    insertKeys(firstIndex);
  }

  Snapshot createSnapshot() {
    return new Snapshot(this, keys.createSnapshot(), buckets, links);
  }

  private void createArrays(int capacity) {
    links = new int[Math.max(MINIMUM_CAPACITY, capacity)];
    buckets = new long[Integer.highestOneBit(links.length * 3 / 4)];
  }

  private void insertKeys(int firstIndex) {
    long[] hashes = hasher.hashKeys(keys, firstIndex);
    for (int start = 0; start < hashes.length; start += PREFETCH_KEY_COUNT) {
      int end = Math.min(hashes.length, start + PREFETCH_KEY_COUNT);
      prefetchSum = prefetchBuckets(buckets, hashes, start, end);
      for (int index = start; index < end; index++) {
        insertKey(firstIndex + index, hashes[index]);
      }
    }
  }

  private void insertKey(int index, long hash) {
    int bucketIndex = getBucketIndex(buckets, hash);
    long bucket = buckets[bucketIndex];
    links[index] = (int) bucket;
    BUCKETS.setRelease(
        buckets, bucketIndex, (bucket & FILTER_MASK) | computeFilterBits(hash) | (index + 1));
  }

  /** Without a branch on the loaded word, the cache misses of consecutive keys overlap. */
  private static long prefetchBuckets(long[] buckets, long[] hashes, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += buckets[getBucketIndex(buckets, hashes[index])];
    }
    return sum;
  }

  private static int getBucketIndex(long[] buckets, long hash) {
    return (int) hash & (buckets.length - 1);
  }

  private static long computeFilterBits(long hash) {
    int bits = 1 << (int) (hash >>> 32) | 1 << (int) (hash >>> 37) | 1 << (int) (hash >>> 42);
    return (long) bits << Integer.SIZE;
  }
}
