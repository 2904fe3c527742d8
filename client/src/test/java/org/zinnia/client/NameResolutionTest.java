package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class NameResolutionTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  /** The blocked workers stand for slow lookups of other banks' names in a shared pool. */
  @Test
  void connectsWithoutTheWorkerPool() throws InterruptedException {
    stopClockAtCreationTime();
    var release = new CountDownLatch(1);
    try {
      for (int index = 0; index < 16; index++) {
        cluster
            .runtime
            .getCore()
            .getWorkers()
            .execute(() -> Uninterruptibles.awaitUninterruptibly(release));
      }

      var submission =
          cluster
              .openClient()
              .submit(MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);

      assertThat(submission.awaitSaved(Duration.ofSeconds(30)).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    } finally {
      release.countDown();
    }
  }

  /** An older order without a reference first needs a search, which verifies on the workers. */
  private void stopClockAtCreationTime() {
    cluster.runtime.close();
    ClientEnvironment environment = ClientEnvironment.create(1);
    cluster.runtime =
        new ClientRuntime(
            cluster.chain.getHistory(),
            new ClientEnvironment(
                environment.loops(),
                environment.transport(),
                environment.workers(),
                InstantSource.fixed(Instant.EPOCH),
                environment.shutdown(),
                environment.isDeterministic()),
            LinkShaper.NONE);
  }
}
