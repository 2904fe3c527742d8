package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A radix table over non-negative indexes, whose leaves store only their present elements. Unlike a
 * hash table it iterates in index order and has no worst case in time or memory that a bank could
 * provoke by its choice of ids. Low indexes, where dense numbering puts all elements, are in a
 * plain array instead, whose length is in proportion to the number of elements.
 */
final class SparseArray<T> {
  private static final int LEAF_BITS = 12;
  private static final int LEAF_MASK = (1 << LEAF_BITS) - 1;
  private static final int LOW_INDEXES_PER_ELEMENT = 4;

  /** The first {@code count} offsets ascend, and each has its value at the same position. */
  private static final class Leaf {
    short[] offsets = new short[2];
    @Nullable Object[] values = new Object[2];
    int count;

    /** Returns the result of a binary search, which consecutive offsets do not need. */
    int findPosition(int offset) {
      int position = offset - offsets[0];
      return position >= 0 && position < count && offsets[position] == offset
          ? position
          : Arrays.binarySearch(offsets, 0, count, (short) offset);
    }

    void insertValue(int position, int offset, Object value) {
      if (count == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * count);
        values = Arrays.copyOf(values, 2 * count);
      }
      moveTail(position, position + 1);
      offsets[position] = (short) offset;
      values[position] = value;
    }

    void removeValues(int start, int end) {
      moveTail(end, start);
      Arrays.fill(values, count, count + end - start, null);
    }

    private void moveTail(int start, int newStart) {
      System.arraycopy(offsets, start, offsets, newStart, count - start);
      System.arraycopy(values, start, values, newStart, count - start);
      count += newStart - start;
    }
  }

  private @Nullable Leaf[] leaves = {};
  private @Nullable Object[] lowValues = {};
  private int size;

  @SuppressWarnings("unchecked") // Only put stores elements.
  @Nullable T get(int index) {
    return (T) (index < lowValues.length ? lowValues[index] : findValue(index));
  }

  private @Nullable Object findValue(int index) {
    int leafIndex = index >>> LEAF_BITS;
    Leaf leaf = leafIndex < leaves.length ? leaves[leafIndex] : null;
    if (leaf == null) {
      return null;
    }
    int position = leaf.findPosition(index & LEAF_MASK);
    return position < 0 ? null : leaf.values[position];
  }

  /** Removes the element if {@code value} is null. */
  void put(int index, @Nullable T value) {
    if (index >= lowValues.length && index <= LOW_INDEXES_PER_ELEMENT * size) {
      growLowValues(computeCapacity(index));
    }
    if (index < lowValues.length) {
      size += (value == null ? 0 : 1) - (lowValues[index] == null ? 0 : 1);
      lowValues[index] = value;
      return;
    }
    int leafIndex = index >>> LEAF_BITS;
    if (leafIndex >= leaves.length) {
      leaves = Arrays.copyOf(leaves, computeCapacity(leafIndex));
    }
    Leaf leaf = leaves[leafIndex];
    if (leaf == null) {
      leaf = new Leaf();
      leaves[leafIndex] = leaf;
    }
    int position = leaf.findPosition(index & LEAF_MASK);
    if (position >= 0 && value != null) {
      leaf.values[position] = value;
    } else if (position >= 0) {
      leaf.removeValues(position, position + 1);
      size--;
    } else if (value != null) {
      leaf.insertValue(-position - 1, index & LEAF_MASK, value);
      size++;
    }
  }

  private void growLowValues(int length) {
    lowValues = Arrays.copyOf(lowValues, length);
    for (int leafIndex = 0;
        leafIndex < leaves.length && leafIndex << LEAF_BITS < length;
        leafIndex++) {
      Leaf leaf = leaves[leafIndex];
      if (leaf != null) {
        int firstIndex = leafIndex << LEAF_BITS;
        int position = 0;
        for (; position < leaf.count && firstIndex + leaf.offsets[position] < length; position++) {
          lowValues[firstIndex + leaf.offsets[position]] = leaf.values[position];
        }
        leaf.removeValues(0, position);
      }
    }
  }

  int getSize() {
    return size;
  }

  @SuppressWarnings("unchecked") // Only put stores elements.
  List<T> listValues() {
    List<T> values = new ArrayList<>(size);
    for (Object value : lowValues) {
      if (value != null) {
        values.add((T) value);
      }
    }
    for (Leaf leaf : leaves) {
      for (int position = 0; leaf != null && position < leaf.count; position++) {
        values.add((T) leaf.values[position]);
      }
    }
    return values;
  }

  private static int computeCapacity(int index) {
    return Math.max(1, Integer.highestOneBit(index) << 1);
  }
}
