package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Banks 0 to 7 are in the client's site, and none of their replicas delivers a receipt. */
class FaultySiteTest {
  private static final int NEAR_COUNT = 8;
  private static final int REPLICA_COUNT = 13;

  @RegisterExtension final MockCluster cluster = new MockCluster(REPLICA_COUNT);

  /** The site reports its true latency, then a false low one, and then no replica reports any. */
  @ParameterizedTest
  @CsvSource({"2000, 400, 1600", "100, 400, 3000", "0, 0, 10000"})
  void leavesTheSiteAfterAtMostOneFailoverWithinIt(
      int nearLatencyMillis, int farLatencyMillis, long deadlineMillis) {
    cluster.shaper = (_, bank, _) -> bank < NEAR_COUNT ? 0 : 35;
    cluster.setBehavior(MockReplica.Behavior.SILENT, IntStream.range(0, REPLICA_COUNT).toArray());
    for (int bank = 0; bank < REPLICA_COUNT; bank++) {
      cluster.replicas.get(bank).latencyMillis =
          bank < NEAR_COUNT ? nearLatencyMillis : farLatencyMillis;
    }
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      process.runFor(2_000);

      client.submit(MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(deadlineMillis);

      assertThat(client.getStatus().bank()).isGreaterThanOrEqualTo(NEAR_COUNT);
    }
  }
}
