package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Interleaves the words of equally large filters. A key has the same word index in each, so its
 * probes of a group cost one cache miss. The words move a shard at a time, while lookups continue.
 */
final class FilterInterleaver {
  private static final int MAXIMUM_GROUP_SIZE = 8;

  /** They fit the first-level cache. */
  private static final int COPIED_ROW_COUNT = 256;

  private FilterInterleaver() {}

  /**
   * Frees the words of a group's closed filters, or else adds one filter to a group. So it needs
   * about one filter's memory more. Returns false if there is nothing to do.
   *
   * @param filters none may be closed during the call
   * @param spareBytes adding a filter must need no more memory
   */
  static boolean runStep(List<KeyFilter> filters, long spareBytes, BooleanSupplier isCancelled)
      throws IOException {
    List<KeyFilter> group = planGroup(filters, spareBytes);
    if (group.isEmpty()) {
      return false;
    }
    int wordCount = group.getFirst().getWordCount();
    for (int start = 0;
        start < wordCount && !isCancelled.getAsBoolean();
        start += FilterShard.WORD_COUNT) {
      interleaveShard(group, start, Math.min(FilterShard.WORD_COUNT, wordCount - start));
    }
    return true;
  }

  private static List<KeyFilter> planGroup(List<KeyFilter> filters, long spareBytes) {
    // The last shard moves last, so a step that has failed is planned again.
    Map<FilterShard.Memory, List<KeyFilter>> groups = new LinkedHashMap<>();
    for (KeyFilter filter : filters) {
      groups.computeIfAbsent(getLastShard(filter).memory(), _ -> new ArrayList<>()).add(filter);
    }
    List<List<KeyFilter>> openGroups = new ArrayList<>();
    for (List<KeyFilter> group : groups.values()) {
      KeyFilter first = group.getFirst();
      if (group.size() < getLastShard(first).stride()) {
        return group;
      }
      for (List<KeyFilter> earlier : openGroups) {
        if (group.size() == 1
            && earlier.getFirst().hasSameIndexes(first)
            && countCopyBytes(first, earlier.size() + 1) <= spareBytes) {
          earlier.add(first);
          return earlier;
        }
      }
      if (group.size() < MAXIMUM_GROUP_SIZE) {
        openGroups.addFirst(group);
      }
    }
    return List.of();
  }

  /** The added filter is freed only after its last shard has moved. */
  private static long countCopyBytes(KeyFilter added, int groupSize) {
    long shardBytes = Math.min(added.getByteCount(), (long) FilterShard.WORD_COUNT * Long.BYTES);
    return added.getByteCount() + groupSize * shardBytes;
  }

  private static FilterShard getLastShard(KeyFilter filter) {
    return filter.getShard(filter.getWordCount() - 1);
  }

  private static void interleaveShard(List<KeyFilter> group, int start, int wordCount)
      throws IOException {
    int stride = group.size();
    FilterShard.Memory memory = FilterShard.Memory.allocateWords((long) wordCount * stride, stride);
    LongBuffer words = NativeMemory.viewWords(memory.bytes());
    long[] rows = new long[COPIED_ROW_COUNT * stride];
    for (int first = 0; first < wordCount; first += COPIED_ROW_COUNT) {
      int rowCount = Math.min(COPIED_ROW_COUNT, wordCount - first);
      for (int member = 0; member < stride; member++) {
        copyWords(group.get(member).getShard(start), first, rowCount, rows, member, stride);
      }
      words.put(first * stride, rows, 0, rowCount * stride);
    }
    for (int member = 0; member < stride; member++) {
      group.get(member).replaceShard(start, new FilterShard(memory, words, member, stride));
    }
  }

  private static void copyWords(
      FilterShard source, int first, int count, long[] rows, int offset, int stride) {
    for (int index = 0; index < count; index++) {
      rows[index * stride + offset] = source.getWord(first + index);
    }
  }
}
