package org.zinnia.consensus.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;
import org.zinnia.protocol.memory.HeapBudget;
import org.zinnia.protocol.memory.HeapShare;
import org.zinnia.protocol.memory.StateSize;

class BatchQuotasTest {
  private static final long QUOTA_BYTES = 32 << 20;

  /** The least charge for a batch. */
  private static final long BATCH_BYTES = QUOTA_BYTES / 1_024;

  private final Batch batch = createBatch();

  @Test
  void limitsEachSeatToAnEqualPartOnceThePoolHasItsShareOfTheHeap() {
    var quotas = new BatchQuotas(QUOTA_BYTES, () -> 16 << 20, () -> 4);

    assertThat(fillQuota(quotas, BatchQuotas.Reason.SENT_BY_ORIGIN, 1)).isEqualTo(16 << 20);
    assertThat(fillQuota(quotas, BatchQuotas.Reason.SENT_BY_ORIGIN, 2)).isEqualTo(8 << 20);
    assertThat(fillQuota(quotas, BatchQuotas.Reason.SUBMITTED, 0)).isEqualTo(4 << 20);
  }

  @Test
  void keepsEveryQuotaOf31SeatsInALargeHeap() {
    var quotas = new BatchQuotas(QUOTA_BYTES, () -> 512 << 20, () -> 31);

    for (int bank = 0; bank < 31; bank++) {
      assertThat(fillQuota(quotas, BatchQuotas.Reason.SENT_BY_ORIGIN, bank)).isEqualTo(QUOTA_BYTES);
    }
  }

  /** Each faulty seat fills all its accounts, first those that a full pool reduces most. */
  @ParameterizedTest
  @CsvSource({
    "1024, 4, 100000",
    "2048, 31, 10000000",
    "4096, 31, 10000000",
    "8192, 31, 10000000",
    "24576, 31, 200000000"
  })
  void fitsTheBatchesOfFaultySeatsBesideAllOtherLimits(
      long heapMebibytes, int seatCount, long accountCount) {
    var budget =
        new HeapBudget(heapMebibytes << 20, new StateSize(13 * accountCount, 2 * accountCount));
    long shareBytes = budget.getBytes(HeapShare.BATCH_POOL);
    var quotas = new BatchQuotas(QUOTA_BYTES, () -> shareBytes, () -> seatCount);

    long byteCount = 0;
    for (var reason :
        List.of(
            BatchQuotas.Reason.PROPOSED,
            BatchQuotas.Reason.DUE,
            BatchQuotas.Reason.ACKNOWLEDGED,
            BatchQuotas.Reason.SENT_BY_ORIGIN)) {
      for (int bank = 0; bank < (seatCount - 1) / 3; bank++) {
        byteCount += fillQuota(quotas, reason, bank);
      }
    }

    long faultyBytes = BatchPool.computeFaultyBytes(budget, seatCount);
    assertThat(byteCount).isLessThanOrEqualTo(shareBytes + faultyBytes);
    assertThat(budget.isOvercommitted(faultyBytes)).isFalse();
  }

  private long fillQuota(BatchQuotas quotas, BatchQuotas.Reason reason, int bank) {
    long byteCount = 0;
    while (quotas.tryCharge(new BatchQuotas.Account(reason, bank), batch)) {
      byteCount += BATCH_BYTES;
    }
    return byteCount;
  }

  private static Batch createBatch() {
    var entries = new UnsignedBatchBuilder(0, Batch.UNKNOWN_ORIGIN, 1, false);
    entries.addTransfer(1, -2, 100, 0, 1, 1, 0, 0);
    return entries.buildBatches().getFirst();
  }
}
