package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.receipt.Receipt;

class ReusedKeyTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  /** The bank's own replica is faulty, and answers as if the horizon had never moved. */
  @Test
  void takesNoForgottenReceiptForANewOrderUnderTheSameKey() {
    MockChain chain = cluster.chain;
    Receipt forgotten = chain.executeEntry(createContent("payroll", createTransfer(5)));
    MockChain faulty = chain.copyBranch();
    faulty.certifyCheckpoint();
    cluster.replicas.getFirst().chain = faulty;
    chain.moveHorizon(Instant.EPOCH);
    chain.moveHorizon(Instant.EPOCH);

    assertThat(submitLaterOrder().blockProof().header().height())
        .isGreaterThan(forgotten.blockProof().header().height());
    assertThat(chain.listPayments()).hasSize(2);
  }

  @Test
  void takesARetainedReceiptForARepeatWithALaterCreationTime() {
    Receipt retained = cluster.chain.executeEntry(createContent("payroll", createTransfer(5)));

    assertThat(submitLaterOrder().blockProof().header()).isEqualTo(retained.blockProof().header());
  }

  /** The mock's blocks have the time 0. */
  private Receipt submitLaterOrder() {
    Duration age = Duration.ofMinutes(6);
    try (var process = new SimulatedProcess(cluster)) {
      for (int minute = 0; minute < age.toMinutes(); minute++) {
        process.runFor(60_000);
      }
      return process
          .awaitFinal(
              process.openClient().submit("payroll", createTransfer(5), Instant.EPOCH.plus(age)))
          .receipt();
    }
  }
}
