package org.zinnia.ledger.payments;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.Fixtures;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Outcome;

/** The search of the winner's keys hands its hashes to the table that executes the replay. */
class WinnerHitsTest {
  private static final int ENTRY_COUNT = 100;
  private static final KeyTableLimits LIMITS = new KeyTableLimits(1_024, 8, 32);

  @Test
  void addsEachKeyUnderItsOwnHashAlsoIfABlockExecutesTwice() {
    List<Batch> batches = List.of(createBatch(1_000), createBatch(2_000));
    WinnerHits hits = WinnerHits.search(new RecentKeys(LIMITS, 0), batches, 0, 1);
    RecentKeys first = new RecentKeys(LIMITS, 0);
    RecentKeys second = new RecentKeys(LIMITS, 0);

    addBatches(first, hits, batches);
    // This overwrites the hashes that the table has taken last.
    first.prefetchKeys(createBatch(3_000), 0, ENTRY_COUNT);
    addBatches(second, hits, batches);

    for (RecentKeys table : List.of(first, second)) {
      assertThat(countKeys(table, createBatch(1_000))).isEqualTo(2 * ENTRY_COUNT);
      assertThat(countKeys(table, createBatch(2_000))).isEqualTo(2 * ENTRY_COUNT);
      assertThat(countKeys(table, createBatch(3_000))).isZero();
    }
  }

  private static void addBatches(RecentKeys table, WinnerHits hits, List<Batch> batches) {
    byte[] outcomes = new byte[ENTRY_COUNT];
    Arrays.fill(outcomes, Outcome.APPLIED.getCode());
    for (Batch batch : batches) {
      hits.moveHashes(batch, table);
      table.addResults(List.of(batch), outcomes, 2);
    }
  }

  /** Counts the ids and the references of {@code batch} that {@code table} has. */
  private static long countKeys(RecentKeys table, Batch batch) {
    return IntStream.range(0, ENTRY_COUNT)
            .filter(index -> table.hasIdAbove(batch, index, 0))
            .count()
        + IntStream.range(0, ENTRY_COUNT)
            .filter(index -> table.hasReferenceAbove(batch, index, 0))
            .count();
  }

  private static Batch createBatch(int firstKey) {
    return Fixtures.createPaymentBatch(firstKey, ENTRY_COUNT);
  }
}
