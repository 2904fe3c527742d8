package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.entry.Operation;

/** What a client still does while its transfers wait for the bank's resumption. Simulated time. */
class SuspendedBankTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  private SimulatedProcess process;

  @AfterEach
  void closeProcess() {
    process.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 6_000})
  void answersTheRepeatOfAPaidOrderBehindWaitingTransfers(int waitingCount) {
    process = new SimulatedProcess(cluster);
    process.awaitSaved(process.openClient().submit("paid", createTransfer(1), Instant.EPOCH));
    GatewayClient client = process.openClient();
    submitDuringSuspension(client, waitingCount);

    Submission repeat = client.submit("paid", createTransfer(1), Instant.EPOCH);
    process.runFor(10_000);

    assertThat(repeat.getCurrentResult().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    assertThat(cluster.chain.listOperations()).hasSize(1);
  }

  @Test
  void cancelsWithoutTheTransfersPausesAndPaysTheRestInOrder() {
    process = new SimulatedProcess(cluster);
    GatewayClient client = process.openClient();
    List<Submission> waiting = submitDuringSuspension(client, 1_300);

    waiting.subList(300, 1_300).forEach(client::cancel);
    process.runFor(2_000);

    assertThat(cluster.chain.listOperations().size()).isEqualTo(1_000);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    waiting.forEach(process::awaitSaved);
    assertThat(cluster.chain.listOperations())
        .filteredOn(Operation.Transfer.class::isInstance)
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, 300).mapToObj(MockChain::createTransfer).toList());
  }

  private List<Submission> submitDuringSuspension(GatewayClient client, int count) {
    for (MockReplica replica : cluster.replicas) {
      replica.isBankSuspended = true;
      replica.retryAfterMillis = 1_000;
    }
    List<Submission> waiting =
        IntStream.rangeClosed(1, count)
            .mapToObj(amount -> client.submit("" + amount, createTransfer(amount), Instant.EPOCH))
            .toList();
    process.runFor(5_000);
    return waiting;
  }
}
