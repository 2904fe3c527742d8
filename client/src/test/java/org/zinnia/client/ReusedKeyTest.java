package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.testing.ExpectedFailure;

class ReusedKeyTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  /** The bank's own replica is faulty, and answers as if the ledger had forgotten nothing. */
  @Test
  @ExpectedFailure("the receipt of the new order")
  void takesNoForgottenReceiptForANewOrderUnderTheSameKey() {
    MockChain chain = cluster.chain;
    Receipt forgotten = chain.executeEntry(createContent("payroll", createTransfer(5)));
    chain.moveHorizon(Instant.EPOCH);
    chain.moveHorizon(Instant.EPOCH);
    chain.certifyCheckpoint();
    MockChain faulty = chain.copyBranch();
    faulty.horizon = chain.horizon;
    faulty.certifyCheckpoint();
    cluster.replicas.getFirst().chain = faulty;

    try (var process = new SimulatedProcess(cluster)) {
      Submission order =
          process.openClient().submit("payroll", createTransfer(5), Instant.ofEpochMilli(1));

      assertThat(process.awaitFinal(order).receipt().blockProof().header().height())
          .as("the receipt of the new order")
          .isGreaterThan(forgotten.blockProof().header().height());
    }
  }
}
