package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans the index of 24 hours at 60,000 transfers a second, with every level's runs. */
class ReductionPlannerTest {
  private static final long GIB = 1L << 30;
  private static final long SHARED_FILTER_BYTES = 192 << 20;

  private final List<SummarySize> sizes = listSizes(60_000 * Duration.ofHours(24).toSeconds());

  @ParameterizedTest
  @CsvSource({"2, 1", "4, 2", "16, 8", "16, 14", "32, 16", "64, 32"})
  void fitsTheDefaultRetentionBesideTheHeap(long machineGib, long heapGib) {
    long limitBytes = MemoryBudget.computeLimit(machineGib * GIB, heapGib * GIB);

    int[] reductions = new ReductionPlanner(limitBytes, 0).planMinimumReductions(sizes);

    assertThat(limitBytes).isLessThan((machineGib - heapGib) * GIB);
    assertThat(countBytes(reductions)).isBetween(limitBytes / 2, limitBytes);
  }

  @Test
  void reducesNothingOnTheAdvisedMachine() {
    long limitBytes = MemoryBudget.computeLimit(64 * GIB, 16 * GIB);

    assertThat(new ReductionPlanner(limitBytes, SHARED_FILTER_BYTES).planMaximumReductions(sizes))
        .containsOnly(0);
  }

  @Test
  void halvesEveryLargeFilterBeforeItQuartersOne() {
    int[] reductions = new ReductionPlanner(20 * GIB, 0).planMinimumReductions(sizes);

    assertThat(reductions).containsOnly(0, 1).startsWith(1).endsWith(0);
  }

  private long countBytes(int[] reductions) {
    return IntStream.range(0, sizes.size())
        .mapToLong(index -> sizes.get(index).withReduction(reductions[index]).getMemoryBytes())
        .sum();
  }

  /** Each transfer has two keys. */
  private static List<SummarySize> listSizes(long transferCount) {
    List<SummarySize> sizes = new ArrayList<>();
    for (int bits : RunLayout.STANDARD.levelBits().reversed()) {
      int runCount = sizes.isEmpty() ? (int) Math.ceilDiv(transferCount, 1L << bits) : 15;
      sizes.addAll(Collections.nCopies(runCount, SummarySize.forKeyCount(2L << bits)));
    }
    return sizes;
  }
}
