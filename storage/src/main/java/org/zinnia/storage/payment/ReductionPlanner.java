package org.zinnia.storage.payment;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Divides a {@link MemoryBudget} among the summaries of all runs, so that lookups read the fewest
 * pages. It leaves headroom for the summaries of new runs and for copies.
 *
 * @param otherBytes the part of the limit that those summaries cannot have
 */
record ReductionPlanner(long limitBytes, long otherBytes) {
  /** A merge of the highest level, or a step of the interleaver, needs half of this. */
  private static final long MAXIMUM_HEADROOM_BYTES = 1L << 30;

  /** Each step of reduction costs about 2 to this power as many reads for each saved byte. */
  private static final int COST_BITS_PER_STEP = 4;

  /** Returns the lowest reduction that each summary may keep. */
  int[] planMinimumReductions(List<SummarySize> sizes) {
    return planReductions(sizes, limitBytes - otherBytes - getHeadroomBytes());
  }

  /** Returns the highest. The distance keeps each new run from resizing a large one. */
  int[] planMaximumReductions(List<SummarySize> sizes) {
    return planReductions(sizes, limitBytes - otherBytes - getHeadroomBytes() * 5 / 4);
  }

  private long getHeadroomBytes() {
    return Math.min(limitBytes / 4, MAXIMUM_HEADROOM_BYTES);
  }

  /** A false positive costs the same in every run, so the large runs are reduced first. */
  private static int[] planReductions(List<SummarySize> sizes, long targetBytes) {
    int[] reductions = new int[sizes.size()];
    long totalBytes = sizes.stream().mapToLong(size -> countBytes(size, 0)).sum();
    if (totalBytes <= targetBytes) {
      return reductions;
    }
    Queue<Integer> indexes =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(
                    index ->
                        -Math.scalb(
                            (double) sizes.get(index).fullFilterBytes(),
                            -COST_BITS_PER_STEP * reductions[index]))
                .thenComparing(Comparator.naturalOrder()));
    IntStream.range(0, sizes.size()).forEach(indexes::add);
    while (totalBytes > targetBytes && !indexes.isEmpty()) {
      int index = indexes.remove();
      totalBytes -= countBytes(sizes.get(index), reductions[index]);
      reductions[index]++;
      totalBytes += countBytes(sizes.get(index), reductions[index]);
      if (reductions[index] < SummarySize.MAXIMUM_REDUCTION) {
        indexes.add(index);
      }
    }
    return reductions;
  }

  private static long countBytes(SummarySize size, int reduction) {
    return size.withReduction(reduction).getMemoryBytes();
  }
}
