package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A two-level radix table over non-negative indexes. Unlike a hash table it iterates in index order
 * and has no worst case that a bank could provoke by its choice of ids.
 */
final class SparseArray<T> {
  private static final int LEAF_BITS = 12;
  private static final int LEAF_MASK = (1 << LEAF_BITS) - 1;
  private static final @Nullable Object[] EMPTY_LEAF = {};

  private @Nullable Object[][] leaves = {};
  private int size;

  @SuppressWarnings("unchecked") // Only put stores elements.
  @Nullable T get(int index) {
    int leafIndex = index >>> LEAF_BITS;
    if (leafIndex >= leaves.length) {
      return null;
    }
    @Nullable Object[] leaf = leaves[leafIndex];
    int offset = index & LEAF_MASK;
    return offset < leaf.length ? (T) leaf[offset] : null;
  }

  /** Removes the element if {@code value} is null. */
  void put(int index, @Nullable T value) {
    int leafIndex = index >>> LEAF_BITS;
    int offset = index & LEAF_MASK;
    if (leafIndex >= leaves.length) {
      int oldLength = leaves.length;
      leaves = Arrays.copyOf(leaves, computeCapacity(leafIndex));
      Arrays.fill(leaves, oldLength, leaves.length, EMPTY_LEAF);
    }
    if (offset >= leaves[leafIndex].length) {
      leaves[leafIndex] = Arrays.copyOf(leaves[leafIndex], computeCapacity(offset));
    }
    size += (value == null ? 0 : 1) - (leaves[leafIndex][offset] == null ? 0 : 1);
    leaves[leafIndex][offset] = value;
  }

  int getSize() {
    return size;
  }

  @SuppressWarnings("unchecked") // Only put stores elements.
  List<T> listValues() {
    List<T> values = new ArrayList<>(size);
    for (@Nullable Object[] leaf : leaves) {
      for (Object value : leaf) {
        if (value != null) {
          values.add((T) value);
        }
      }
    }
    return values;
  }

  private static int computeCapacity(int index) {
    return Math.max(1, Integer.highestOneBit(index) << 1);
  }
}
