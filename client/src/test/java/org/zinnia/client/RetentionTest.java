package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.journal.Retention;

@Timeout(180)
class RetentionTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;

  /** The key becomes final in 1970, and is 2,000,000 numbers below the newest. */
  @Test
  void keepsTheApplicationsKeysWhenAClientWithoutARetentionCompactsTheJournal() throws IOException {
    var retention = new Retention(Duration.ofDays(200 * 365), 10);
    for (long firstSequence : new long[] {0, 2_000_000}) {
      try (var process = new SimulatedProcess(cluster)) {
        var client =
            process.openClient(
                builder ->
                    builder
                        .setJournalDirectory(directory)
                        .setRetention(retention)
                        .setFirstSequence(firstSequence));
        process.awaitFinal(client.submit("order-" + firstSequence, createTransfer(1)));
      }
    }

    // These submissions get no number, and make the file long enough for a compaction.
    cluster.replicas.forEach(replica -> replica.isSyncing = true);
    try (var command = cluster.openClient(builder -> builder.setJournalDirectory(directory))) {
      for (int index = 0; index < 55_000; index++) {
        command.submit("x".repeat(250) + index, createTransfer(2));
      }
    }

    assertThat(Files.size(directory.resolve("journal"))).isGreaterThan(16L << 20);
    try (var client = cluster.openClient(builder -> builder.setJournalDirectory(directory))) {
      assertThat(client.findSubmission("order-0")).isNotNull();
    }
  }
}
