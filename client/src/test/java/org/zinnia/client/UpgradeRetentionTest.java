package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createJournalEntry;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.journal.LegacyJournalWriter;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.testing.ExpectedFailure;

/** A command opens a compacted journal of format 2 with a higher retention than its application. */
class UpgradeRetentionTest {
  private static final Operation.Transfer PENDING_ORDER = createNilTransfer(15);

  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAPendingOrderWithoutACommand(boolean isCancel) throws IOException {
    writeJournal(isCancel ? new Operation.Cancel() : createNilTransfer(11));

    assertApplicationResumesOrder();
  }

  @Test
  @ExpectedFailure("payments of the pending order")
  void resumesAPendingOrderAfterACommand() throws IOException {
    writeJournal(createNilTransfer(11));
    runClient(builder -> builder.setResumePending(false));

    assertApplicationResumesOrder();
  }

  @Test
  @ExpectedFailure("sequence number 0 was cancelled")
  void completesACommandAfterAnExpiredOwnCancel() throws IOException {
    writeJournal(new Operation.Cancel());

    runClient(builder -> builder.setResumePending(false));
  }

  private void assertApplicationResumesOrder() {
    runClient(builder -> builder.setRetention(new Retention(Duration.ofDays(1), 2)));
    assertThat(cluster.chain.listPayments())
        .as("payments of the pending order")
        .containsOnlyOnce(PENDING_ORDER);
  }

  /** Asserts that the journal check completes. */
  private void runClient(UnaryOperator<GatewayClient.Builder> options) {
    try (var process = new SimulatedProcess(cluster)) {
      var client =
          process.openClient(builder -> options.apply(builder.setJournalDirectory(directory)));
      for (int round = 0; round < 10; round++) {
        cluster.chain.certifyCheckpoint();
        process.runFor(1_000);
      }
      assertThat(client.getStatus().lastError()).isEmpty();
    }
  }

  /** A compaction has dropped the record of {@code expiredOperation}, with sequence number 0. */
  private void writeJournal(Operation expiredOperation) throws IOException {
    cluster.chain.executeEntry(cluster.chain.signEntry(0, expiredOperation));
    cluster.chain.executeEntry(cluster.chain.signEntry(1, createTransfer(2)));
    cluster.chain.certifyCheckpoint();
    LegacyJournalWriter.writeJournal(
        directory,
        cluster.chain.getHistory().getChainId(),
        2,
        2,
        List.of(
            createJournalEntry("paid", 1, createTransfer(2), true),
            createJournalEntry("pending", 2, PENDING_ORDER, false)));
  }

  private static Operation.Transfer createNilTransfer(long amount) {
    var template = createTransfer(amount);
    return new Operation.Transfer(
        template.debitAccount(), template.creditAccount(), amount, new UUID(0, 0));
  }
}
