package org.zinnia.protocol.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetTest {
  private static HeapBudget createBudget(long heapMebibytes, long accountCount) {
    return new HeapBudget(heapMebibytes << 20, new StateSize(13 * accountCount, 2 * accountCount));
  }

  private static long sumLimits(HeapBudget budget) {
    long shareBytes =
        Arrays.stream(HeapShare.values())
            .filter(share -> share != HeapShare.STATE_COPIES)
            .mapToLong(budget::getBytes)
            .sum();
    return shareBytes + budget.getStateLimitBytes() + budget.getStateSize().otherBytes();
  }

  @ParameterizedTest
  @CsvSource({
    "256, 100000",
    "512, 100000",
    "512, 30000000",
    "896, 30000000",
    "2048, 200000000",
    "8192, 10000000",
    "16384, 200000000",
    "32000, 1000000000"
  })
  void fitsAllSharesBesideTheState(long heapMebibytes, long accountCount) {
    HeapBudget budget = createBudget(heapMebibytes, accountCount);

    assertThat(sumLimits(budget))
        .isBetween(budget.getHeapBytes() * 79 / 100, budget.getHeapBytes() * 97 / 100);
  }

  @ParameterizedTest
  @CsvSource({"640, 100000", "2048, 200000000", "8192, 10000000", "24576, 200000000"})
  void fitsAFloodOfCallsBesideAllShares(long heapMebibytes, long accountCount) {
    HeapBudget budget = createBudget(heapMebibytes, accountCount);
    long callBytes = budget.getCallMemoryBytes() / 8 + budget.getCallMemoryBytes() / 4;

    assertThat(sumLimits(budget) + callBytes).isLessThan(budget.getHeapBytes());
    assertThat(budget.isOvercommitted(0)).isFalse();
  }

  @Test
  void subtractsTheSignatureTablesFromTheShares() {
    long tableBytes = 512 << 20;
    var budget = new HeapBudget(2048L << 20, new StateSize(0, 0, tableBytes));

    assertThat(sumLimits(budget) + tableBytes)
        .isLessThanOrEqualTo(budget.getHeapBytes() * 81 / 100);
  }

  /** The least heap with large tables has 8,192 of them, and starts with 68 million accounts. */
  @Test
  void needsMoreHeapUnderLoadThanAtAStartForItsTables() {
    var keys = new HeapBudget(640 << 20, new StateSize(880_000_000, 205_000_000, 256 << 20));
    var sparse = new HeapBudget(256 << 20, new StateSize(0, 1_048L * 500_000));

    for (HeapBudget budget : List.of(keys, sparse)) {
      assertThat(budget.isSufficient()).isTrue();
      assertThat(budget.getLoadedHeapBytes()).isGreaterThan(budget.getHeapBytes());
      assertThat(budget.isOvercommitted(0)).isTrue();
    }
  }

  @Test
  void shrinksTheSharesWhileTheStateGrows() {
    HeapBudget small = createBudget(896, 100_000);
    HeapBudget large = createBudget(896, 30_000_000);

    assertThat(HeapShare.values())
        .filteredOn(share -> share != HeapShare.STATE_COPIES)
        .allMatch(share -> large.getBytes(share) <= small.getBytes(share));
    assertThat(large.getBytes(HeapShare.RECENT_KEYS))
        .isLessThan(small.getBytes(HeapShare.RECENT_KEYS) / 2);
    assertThat(small.canCopyState()).isTrue();
    assertThat(large.canCopyState()).isFalse();
  }

  /** Release 0.4.0 took 13 bytes for an account, and its manual named 256 MB beside them. */
  @ParameterizedTest
  @CsvSource({"100000", "1000000", "30000000", "200000000", "1000000000"})
  void acceptsEachHeapThatRanTheLastRelease(long accountCount) {
    long heapBytes = ((256 << 20) + 13 * accountCount) * 7 / 8;

    assertThat(createBudget(256, accountCount).getRequiredHeapBytes())
        .isLessThanOrEqualTo(heapBytes);
  }

  /** Each of these accounts has its own page, which took about 290 bytes in release 0.4.0. */
  @Test
  void acceptsTheLeastHeapForSparseAccounts() {
    assertThat(new HeapBudget(224 << 20, new StateSize(0, 1_048L * 500_000)).isSufficient())
        .isTrue();
  }
}
