package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.testing.ExpectedFailure;

class KeyTableLimitsTest {
  private static final long KEY_BYTES = 36;
  private static final long MINIMUM_HEAP_BYTES = 256 << 20;

  /** The upper bound in docs/operations.md. */
  private static final long ACCOUNT_BYTES = 18;

  @Test
  @ExpectedFailure("the bytes of all key segments")
  void fitsTheKeySegmentsIntoTheMinimumHeap() {
    var limits = KeyTableLimits.ofHeap(MINIMUM_HEAP_BYTES);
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
  @ExpectedFailure("the bytes of the accounts and both reserved segments")
  void fitsTheReservedSegmentsBesideTheAccounts() {
    long stateBytes = 100_000_000 * ACCOUNT_BYTES;
    long heapBytes = MINIMUM_HEAP_BYTES + stateBytes;
    long segmentBytes = KEY_BYTES * KeyTableLimits.ofHeap(heapBytes).reservableKeyCount();

    assertThat(stateBytes + 2 * segmentBytes)
        .as("the bytes of the accounts and both reserved segments")
        .isLessThan(heapBytes);
  }
}
