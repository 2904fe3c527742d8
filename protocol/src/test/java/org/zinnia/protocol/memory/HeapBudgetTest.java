package org.zinnia.protocol.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetTest {
  private static HeapBudget createBudget(long heapMebibytes, long accountCount) {
    return new HeapBudget(heapMebibytes << 20, new StateSize(13 * accountCount, 2 * accountCount));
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
    long shareBytes =
        Arrays.stream(HeapShare.values())
            .filter(share -> share != HeapShare.STATE_COPIES)
            .mapToLong(budget::getBytes)
            .sum();

    assertThat(shareBytes + budget.getStateLimitBytes() + budget.getStateSize().otherBytes())
        .isBetween(budget.getHeapBytes() * 79 / 100, budget.getHeapBytes() * 97 / 100);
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
