package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.entry.Operation;

@Timeout(120)
class NameResolutionTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  /** The blocked workers stand for slow lookups of other banks' names in a shared pool. */
  @Test
  void connectsWithoutTheWorkerPool() throws InterruptedException {
    var release = new CountDownLatch(1);
    try {
      for (int index = 0; index < 16; index++) {
        cluster
            .runtime
            .getCore()
            .getWorkers()
            .execute(() -> Uninterruptibles.awaitUninterruptibly(release));
      }

      // Without a reference, an order of this age first needs a search, which uses the workers.
      Operation.Transfer values = MockChain.createTransfer(1);
      var transfer =
          new Operation.Transfer(
              values.debitAccount(), values.creditAccount(), values.amount(), new UUID(1, 1));
      var submission =
          cluster.openClient().submit(MockChain.createIdempotencyKey(), transfer, Instant.EPOCH);

      assertThat(submission.awaitSaved(Duration.ofSeconds(30)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    } finally {
      release.countDown();
    }
  }
}
