package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The client knows that epoch 0 is closed. A replica answers with a new checkpoint of epoch 0. */
class ClosedEpochReceiptClientTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void ignoresAFinalReceiptThatAClosedEpochCertifiedAboveItsWinner() {
    cluster.chain.recoverFromFork(0);
    var forgedChain = new MockChain(cluster.chain.getHistory().getGenesis());
    cluster.replicas.forEach(replica -> replica.forgedChain = forgedChain);

    try (var process = new SimulatedProcess(cluster, cluster.chain.getHistory())) {
      var submission =
          process
              .openClient()
              .submit(MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(30_000);
      assertThat(forgedChain.listExecutions()).hasSizeGreaterThan(1);
      assertThat(submission.getSaved()).isNotDone();

      cluster.replicas.get(3).forgedChain = null;
      assertThat(process.awaitFinal(submission).receipt().getEpoch()).isEqualTo(1);
    }
  }
}
