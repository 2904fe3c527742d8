package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas at the two nearest distances omit one entry, and deliver the other receipts. */
class OmittingNeighborsTest {
  private static final int NEAREST_COUNT = 4;
  private static final int FAULTY_COUNT = 7;
  private static final int REPLICA_COUNT = 22;

  @RegisterExtension final MockCluster cluster = new MockCluster(REPLICA_COUNT);

  /** Of the correct replicas, each one or each second one reports a latency. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void leavesThemBeforeTheOmissionTimeout(int busyInterval) {
    cluster.shaper = (_, bank, _) -> bank < NEAREST_COUNT ? 0 : bank < FAULTY_COUNT ? 20 : 60;
    for (int bank = 0; bank < REPLICA_COUNT; bank++) {
      MockReplica replica = cluster.replicas.get(bank);
      replica.omittedSequence = bank < FAULTY_COUNT ? 0 : -1;
      replica.latencyMillis = bank < FAULTY_COUNT ? 5_000 : bank % busyInterval == 0 ? 400 : 0;
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(builder -> builder);
      process.runFor(3_000);

      var omitted = client.submit(MockChain.createTransfer(1));
      for (int amount = 2; amount < 14; amount++) {
        client.submit(MockChain.createTransfer(amount));
        process.runFor(500);
      }

      assertThat(omitted.getSaved()).isDone();
    }
  }
}
