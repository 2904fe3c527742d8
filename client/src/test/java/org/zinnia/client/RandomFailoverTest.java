package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createContent;
import static org.zinnia.client.MockChain.createTransfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Three hosts repeat and cancel the same keys while they crash, replicas misbehave, signed groups
 * arrive late, and a fork is recovered.
 */
class RandomFailoverTest {
  private static final int KEY_COUNT = 12;

  @RegisterExtension final MockCluster cluster = new MockCluster();

  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesEachKeyOneOutcomeAndPaysEachOrderOnce(long seed) {
    var random = new SplittableRandom(seed);
    List<SimulatedProcess> hosts = new ArrayList<>();
    List<GatewayClient> clients = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      hosts.add(new SimulatedProcess(cluster));
      clients.add(hosts.getLast().openClient(Ids.createGatewayId(0, 1 + index % 2)));
    }
    List<Submission> submissions = new ArrayList<>();
    int finalHeight = 0;
    for (int step = 0; step < 80; step++) {
      int host = random.nextInt(3);
      int key = random.nextInt(KEY_COUNT);
      MockReplica replica = cluster.replicas.get(random.nextInt(MockChain.SIZE));
      switch (random.nextInt(12)) {
        case 0 -> submissions.add(clients.get(host).cancel("key-" + key, Instant.EPOCH));
        case 1 -> {
          hosts.get(host).close();
          hosts.set(host, new SimulatedProcess(cluster, cluster.chain.getHistory()));
          clients.set(host, hosts.get(host).openClient());
        }
        case 2 -> replica.isBankSuspended = !replica.isBankSuspended;
        case 3 -> replica.behavior = MockReplica.Behavior.values()[random.nextInt(5)];
        case 4 -> replica.groups.forEach(cluster.chain::executeGroup);
        case 5 -> {
          cluster.chain.certifyCheckpoint();
          finalHeight = cluster.chain.listExecutions().size();
        }
        default ->
            submissions.add(
                clients.get(host).submit("key-" + key, createOrder(key), Instant.EPOCH));
      }
      if (step == 50) {
        cluster.chain.recoverFromFork(finalHeight);
      }
      hosts.get(random.nextInt(3)).runFor(random.nextInt(600));
    }
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    // A final proof of the new epoch needs a block of that epoch.
    cluster.chain.executeEntry(createContent("last", new Operation.Cancel()));
    for (int host = 0; host < 3; host++) {
      clients.get(host).listOpenSubmissions().forEach(hosts.get(host)::awaitFinal);
    }
    hosts.forEach(SimulatedProcess::close);

    assertThat(cluster.chain.listPayments()).doesNotHaveDuplicates();
    assertThat(submissions)
        .anyMatch(submission -> !submission.getFinal().isCompletedExceptionally());
    for (Submission submission : submissions) {
      if (submission.getFinal().isCompletedExceptionally()) {
        assertThat(submission.getFinal().exceptionNow())
            .hasMessageContaining("the client is closed");
      } else {
        SubmissionResult result = submission.getFinal().join();
        Receipt logged = cluster.chain.findReceipt(submission.getContent().getKey());
        assertThat(result.receipt().content()).isEqualTo(logged.content());
        assertThat(result.receipt().outcome()).isEqualTo(logged.outcome());
        assertThat(result.payingReceipt() != null)
            .isEqualTo(logged.outcome() == Outcome.REJECTED_DUPLICATE_REPAYMENT);
      }
    }
  }

  /** Each two keys are attempts of one order with a reference. The last order lacks the funds. */
  private static Operation.Transfer createOrder(int key) {
    int order = 1 + key / 2;
    return createTransfer(
        order == KEY_COUNT / 2 ? MockChain.BALANCE + 1 : order, new UUID(1, order));
  }
}
