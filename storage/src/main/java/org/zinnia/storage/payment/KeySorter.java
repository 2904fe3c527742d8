package org.zinnia.storage.payment;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Sorts the keys of a list by their <i>tags</i>: a key's prefix, with its index in the low bits.
 * One counting sort separates the namespaces, and a second one, within the processor's cache, the
 * leading bits. That leaves few random keys to compare. Chosen keys cost at most a merge sort.
 */
final class KeySorter {
  private static final int BUCKET_BITS = 22;
  private static final int MAXIMUM_INSERTION_COUNT = 32;

  private final KeyList keys;
  private final long indexMask;
  private final long[] tags;

  /** The index in {@link #tags} at which each namespace begins, followed by their length. */
  private final int[] namespaceStarts = new int[(1 << KeyList.NAMESPACE_BITS) + 1];

  private long[] unsortedTags = {};
  private int[] bucketStarts = {};

  private KeySorter(KeyList keys) {
    this.keys = keys;
    indexMask = -1L >>> Long.numberOfLeadingZeros(keys.getSize() | 1);
    tags = new long[keys.getSize()];
  }

  /** Returns the indexes in the order of their keys. */
  static int[] sortIndexes(KeyList keys) {
    KeySorter sorter = new KeySorter(keys);
    sorter.separateNamespaces();
    for (int next = 1; next < sorter.namespaceStarts.length; next++) {
      sorter.sortNamespace(sorter.namespaceStarts[next - 1], sorter.namespaceStarts[next]);
    }
    return sorter.resolveTies();
  }

  private void separateNamespaces() {
    int[] starts = namespaceStarts;
    for (int index = 0; index < tags.length; index++) {
      starts[keys.getNamespace(index)]++;
    }
    accumulateCounts(starts, starts.length);
    for (int index = 0; index < tags.length; index++) {
      tags[--starts[keys.getNamespace(index)]] = (keys.getPrefix(index) & ~indexMask) | index;
    }
  }

  private void sortNamespace(int start, int end) {
    int count = end - start;
    if (count > MAXIMUM_INSERTION_COUNT
        && separateBuckets(start, count) > MAXIMUM_INSERTION_COUNT) {
      Arrays.sort(tags, start, end);
      return;
    }
    for (int index = start + 1; index < end; index++) {
      long tag = tags[index];
      int target = index;
      for (; target > start && tags[target - 1] > tag; target--) {
        tags[target] = tags[target - 1];
      }
      tags[target] = tag;
    }
  }

  /** Orders a namespace's tags by bucket, and returns the size of the largest bucket. */
  private int separateBuckets(int start, int count) {
    int bucketCount = 2 * count;
    if (unsortedTags.length < count) {
      unsortedTags = new long[count + count / 8];
      bucketStarts = new int[2 * unsortedTags.length];
    }
    long[] source = unsortedTags;
    int[] starts = bucketStarts;
    System.arraycopy(tags, start, source, 0, count);
    Arrays.fill(starts, 0, bucketCount, 0);
    int largestSize = 0;
    for (int index = 0; index < count; index++) {
      largestSize = Math.max(largestSize, ++starts[findBucket(source[index], bucketCount)]);
    }
    accumulateCounts(starts, bucketCount);
    for (int index = 0; index < count; index++) {
      tags[start + --starts[findBucket(source[index], bucketCount)]] = source[index];
    }
    return largestSize;
  }

  private int[] resolveTies() {
    int[] indexes = new int[tags.length];
    for (int rank = 0; rank < tags.length; rank++) {
      indexes[rank] = (int) (tags[rank] & indexMask);
    }
    for (int start = 0, end = 1; start < tags.length; start = end++) {
      while (end < tags.length && (tags[start] ^ tags[end]) <= indexMask) {
        end++;
      }
      if (end - start > 1) {
        int[] ties = Arrays.copyOfRange(indexes, start, end);
        IntArrays.mergeSort(ties, (first, second) -> keys.compareKey(first, keys, second));
        System.arraycopy(ties, 0, indexes, start, ties.length);
      }
    }
    return indexes;
  }

  private static void accumulateCounts(int[] counts, int length) {
    for (int index = 0, sum = 0; index < length; index++) {
      sum += counts[index];
      counts[index] = sum;
    }
  }

  /** Uses the bits after the tag's sign and namespace. */
  private static int findBucket(long tag, int bucketCount) {
    long leadingBits = tag << (KeyList.NAMESPACE_BITS + 1) >>> (Long.SIZE - BUCKET_BITS);
    return (int) ((leadingBits * bucketCount) >>> BUCKET_BITS);
  }
}
