package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Banks 0 to 5 are in the client's region, and only the replica of bank 5 is fast there. */
class SlowRegionTest {
  private static final int NEAR_COUNT = 6;
  private static final int REPLICA_COUNT = 10;

  @RegisterExtension final MockCluster cluster = new MockCluster(REPLICA_COUNT);

  @Test
  void confirmsTheOnlyFastNearReplicaWithFartherOnesBeforeTheTimeout() {
    cluster.shaper = (_, bank, _) -> bank < NEAR_COUNT ? 0 : 20;
    cluster.setBehavior(MockReplica.Behavior.SILENT, IntStream.range(0, REPLICA_COUNT).toArray());
    IntStream.range(0, REPLICA_COUNT)
        .forEach(bank -> cluster.replicas.get(bank).latencyMillis = bank < 5 ? 2_000 : 400);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();

      client.submit(MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(2_000);

      assertThat(client.getStatus().bank()).isEqualTo(5);
    }
  }
}
