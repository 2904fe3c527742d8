package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Operation;

/** The library retries a rejected order whose reference has a payment file's tombstone. */
class TombstoneRetentionTest {
  private static final Operation.Transfer ORDER = createTransfer(1);
  private static final String TOMBSTONE_KEY = "tombstone:" + ORDER.reference();

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  /** Submits a rejected attempt, the two entries of {@code UetrTombstones}, and five payments. */
  @BeforeEach
  void createTombstone() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      var excessiveTransfer =
          new Operation.Transfer(
              ORDER.debitAccount(),
              ORDER.creditAccount(),
              MockChain.BALANCE + 1,
              ORDER.reference());
      process.awaitFinal(client.submit("rejected", excessiveTransfer));
      process.awaitFinal(
          client.cancelKey(TOMBSTONE_KEY, KeyResolver.createPlaceholder(new UUID(7, 7))));
      process.awaitFinal(
          client.submit(
              client.createReservation(
                  TOMBSTONE_KEY, ORDER.reference(), /* isOnlyAttempt= */ false)));
      for (int amount = 2; amount <= 6; amount++) {
        process.awaitFinal(client.submit("order-" + amount, createTransfer(amount)));
      }
    }
  }

  @Test
  void paysARetryWhileBothEntriesAreRetained() {
    assertRetryIsPaid(/* retainedEntryCount= */ 4, /* isCancelRetained= */ true);
  }

  @Test
  void paysARetryAfterOnlyTheCancelHasExpired() {
    assertRetryIsPaid(/* retainedEntryCount= */ 3, /* isCancelRetained= */ false);
  }

  @Test
  void paysARetryAfterBothEntriesHaveExpired() {
    assertRetryIsPaid(/* retainedEntryCount= */ 2, /* isCancelRetained= */ false);
  }

  @Test
  void paysAnOrderWhileItsTombstoneReservationIsOpen() {
    Operation.Transfer order = createTransfer(7);
    String tombstoneKey = "tombstone:" + order.reference();
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(directory);
      process.awaitFinal(
          client.cancelKey(tombstoneKey, KeyResolver.createPlaceholder(new UUID(8, 8))));
      Submission reservation =
          client.submit(
              client.createReservation(
                  tombstoneKey, order.reference(), /* isOnlyAttempt= */ false));

      process.awaitFinal(client.submit("retry", order));
      process.awaitFinal(reservation);
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(order);
  }

  /** The changed retention makes the client compact the journal when it opens. */
  private void assertRetryIsPaid(int retainedEntryCount, boolean isCancelRetained) {
    try (var process = new SimulatedProcess(cluster)) {
      process.runFor(100_000);
      var client =
          process.openClient(
              builder ->
                  builder
                      .setJournalDirectory(directory)
                      .setRetention(new Retention(Duration.ZERO, retainedEntryCount)));
      assertThat(client.isKeyAborted(TOMBSTONE_KEY)).isEqualTo(isCancelRetained);

      process.awaitFinal(client.submit("retry", ORDER));
    }
    assertThat(cluster.chain.listPayments()).containsOnlyOnce(ORDER);
  }
}
