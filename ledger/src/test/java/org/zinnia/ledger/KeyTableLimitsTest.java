package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.StateSize;

class KeyTableLimitsTest {
  private static final long KEY_BYTES = 36;
  private static final long MINIMUM_HEAP_BYTES = 256 << 20;

  /** The upper bound in docs/operations.md. */
  private static final long ACCOUNT_BYTES = 18;

  @Test
  void fitsTheKeySegmentsIntoTheMinimumHeap() {
    var limits = KeyTableLimits.ofBudget(new HeapBudget(MINIMUM_HEAP_BYTES, StateSize.EMPTY));
    long segmentBytes = KEY_BYTES * limits.segmentCapacity();

    assertThat(segmentBytes * limits.maximumSegmentCount())
        .as("the bytes of all key segments")
        .isLessThan(MINIMUM_HEAP_BYTES);
    assertThat(segmentBytes * limits.retainedSegmentCount())
        .as("the bytes of the retained key segments")
        .isLessThanOrEqualTo(MINIMUM_HEAP_BYTES / 6);
  }

  /** A recovery reserves one segment for the winner and one for the replay. */
  @Test
  void fitsTheReservedSegmentsBesideTheAccounts() {
    long stateBytes = 100_000_000 * ACCOUNT_BYTES;
    long heapBytes = MINIMUM_HEAP_BYTES + stateBytes;
    long segmentBytes =
        KEY_BYTES
            * KeyTableLimits.ofBudget(new HeapBudget(heapBytes, new StateSize(stateBytes, 0)))
                .reservableKeyCount();

    assertThat(stateBytes + 2 * segmentBytes)
        .as("the bytes of the accounts and both reserved segments")
        .isLessThan(heapBytes);
  }

  /** The recovery of a ten-minute fork at 60,000 transfers a second must not read the index. */
  @Test
  void reservesTheKeysOfALongForkBeside200MillionAccountsInTheDefaultHeapOf32Gibibytes() {
    var budget =
        new HeapBudget(15_800L << 20, new StateSize(2_580_000_000L, 420_000_000, 525_000_000));

    assertThat(KeyTableLimits.ofBudget(budget).reservableKeyCount()).isGreaterThan(2 * 27_100_000);
  }
}
