package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NextSequenceTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @TempDir Path directory;

  /** Each run makes the calls of 'zinnia transfer submit'. */
  @Test
  void ignoresTheNextSequenceOfOneFaultyReplica() throws Exception {
    // Banks 1 to 3 fail GetGateway, as they do while they are SYNCING or unreachable.
    cluster.replicas.stream().skip(1).forEach(replica -> replica.isSyncing = true);
    cluster.replicas.get(0).claimedNextSequence = 1L << 40;
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());
    assertThatThrownBy(() -> queries.findNextSequence(MockChain.GATEWAY_ID))
        .isInstanceOf(UnavailableException.class);
    // The applied claim proves that no number is used.
    assertThat(submitTransfer("first", 0)).isZero();

    cluster.replicas.forEach(replica -> replica.isSyncing = false);
    assertThat(submitTransfer("second", queries.findNextSequence(MockChain.GATEWAY_ID)))
        .isEqualTo(1);
  }

  /** A replica reports a number as used once it has executed the block, before the commit. */
  @Test
  void waitsForTheReceiptOfANumberInAnUncommittedBlock() throws Exception {
    submitTransfer("first", 0);
    cluster.replicas.forEach(replica -> replica.uncommittedReadCount.set(2));

    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    assertThat(queries.findNextSequence(MockChain.GATEWAY_ID)).isEqualTo(1);
  }

  private long submitTransfer(String idempotencyKey, long firstSequence) throws Exception {
    try (var client =
        cluster.openClient(
            builder -> builder.setJournalDirectory(directory).setFirstSequence(firstSequence))) {
      var submission = client.submit(idempotencyKey, createTransfer(1));
      submission.getSaved().get();
      return submission.getSequence();
    }
  }
}
