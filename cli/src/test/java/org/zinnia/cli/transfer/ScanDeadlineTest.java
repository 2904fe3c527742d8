package org.zinnia.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanDeadlineTest {
  private static final int BATCH_LIMIT = 1_000;

  @ParameterizedTest
  @CsvSource({"0, false, 15", "1, false, 15", "0, true, 2", "64, false, 1000", "64, true, 1000"})
  void endsAScanWhoseBatchesAreEmptyOrTiny(int itemCount, boolean isStale, int expectedCount) {
    var deadline = new ScanDeadline();
    // A fast start earns no credit for later.
    deadline.recordBatch(1_000_000, 0, false);

    int batchCount = 0;
    while (batchCount < BATCH_LIMIT && deadline.recordBatch(itemCount, 1_000, isStale)) {
      batchCount++;
    }

    assertThat(batchCount).isEqualTo(expectedCount);
  }
}
