package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FirstCheckpointTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void waitsForTheFirstCheckpointOfAChainWithoutAFinalBlock() {
    cluster.replicas.forEach(replica -> replica.statusCountBeforeCheckpoint.set(6));
    var queries = new QueryClient(cluster.runtime, MockChain.createCredentials());

    queries.awaitCheckpoint();

    assertThat(queries.getStatus().getCheckpointHeight()).isPositive();
  }
}
