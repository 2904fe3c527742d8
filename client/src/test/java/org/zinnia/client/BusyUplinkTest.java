package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Banks 0 to 7 are in the client's site, bank 8 is 160 ms away, and bank 9 is 300 ms away. */
class BusyUplinkTest {
  private static final int NEAR_COUNT = 8;

  @RegisterExtension final MockCluster cluster = new MockCluster(NEAR_COUNT + 2);

  @BeforeEach
  void fillTheSite() {
    cluster.shaper = (_, bank, _) -> bank < NEAR_COUNT ? 0 : bank == NEAR_COUNT ? 60 : 130;
    for (MockReplica replica : cluster.replicas.subList(1, NEAR_COUNT)) {
      replica.isAtCapacity = true;
      replica.isUplinkBusy = true;
    }
  }

  @Test
  void leavesItsDegradedReplicaForAFarOneWithCapacityAndStaysThere() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      markHomeAsDegraded();
      process.runFor(1_500);
      assertThat(client.getStatus().bank()).isEqualTo(NEAR_COUNT);

      process.runFor(60_000);
      assertThat(cluster.replicas.stream().mapToInt(replica -> replica.streamCount.get()).sum())
          .isEqualTo(2);
    }
  }

  @Test
  void staysAtItsDegradedReplicaIfOnlyAVeryFarOneHasCapacity() {
    cluster.replicas.get(NEAR_COUNT).isAtCapacity = true;
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient();
      markHomeAsDegraded();
      process.runFor(20_000);

      assertThat(client.getStatus().bank()).isZero();
    }
  }

  private void markHomeAsDegraded() {
    cluster.replicas.getFirst().isDegraded = true;
    cluster.replicas.getFirst().sendLag(0);
  }
}
