package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.protocol.evidence.Proof;

@Timeout(120)
class ProofListingTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void listsTheCulpritsOfTheEpochRecordThatTheReplicasOmit() {
    cluster.chain.recoverFromFork(0);

    assertThat(Proof.collectKeys(new QueryClient(cluster.runtime, null).listProofs())).hasSize(2);
  }
}
