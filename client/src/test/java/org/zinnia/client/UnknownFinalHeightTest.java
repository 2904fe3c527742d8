package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.grpc.Wire;

/** Every replica has just restarted, and reports final height 0. */
class UnknownFinalHeightTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  private QueryClient queries;

  @BeforeEach
  void restartReplicas() {
    cluster.replicas.forEach(replica -> replica.state = Wire.ReplicaState.REPLICA_STATE_SYNCING);
    queries = new QueryClient(cluster.runtime, MockChain.createCredentials());
  }

  @Test
  void refusesToReportAFinalHeight() {
    assertThatThrownBy(queries::findFinalHeight)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("the final height is unknown");
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "0, false"})
  void comparesALaterReadWithALaterFinalHeight(long finalHeight, boolean isStale) {
    queries.awaitCheckpoint();
    for (MockReplica replica : cluster.replicas) {
      replica.finalHeight = finalHeight;
      replica.state = Wire.ReplicaState.REPLICA_STATE_ACTIVE;
    }

    assertThat(queries.listGateways().getView().getStale()).isEqualTo(isStale);
  }

  /** The crash can have lost the final certificate of the committed block. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void requiresTheCommittedBlocksThatAreNotKnownToBeFinal(boolean usesOneReplica) {
    queries = usesOneReplica ? queries.atBank(0) : queries;
    cluster.chain.executeEntry(MockChain.createContent(0, MockChain.createTransfer(1)));
    cluster.replicas.forEach(replica -> replica.state = Wire.ReplicaState.REPLICA_STATE_ACTIVE);

    queries.awaitCheckpoint();
    cluster.replicas.forEach(replica -> replica.lagBlockCount = 1);

    assertThat(queries.listGateways().getView().getStale()).isTrue();
  }

  /** The one active replica confirms no read of a block, as if it had just been partitioned. */
  @Test
  void takesTheHeightAgainIfOnlyOneReplicaWasActive() {
    cluster.replicas.getFirst().state = Wire.ReplicaState.REPLICA_STATE_ACTIVE;
    queries.awaitCheckpoint();
    for (MockReplica replica : cluster.replicas) {
      replica.finalHeight = 1_000;
      replica.state = Wire.ReplicaState.REPLICA_STATE_ACTIVE;
    }

    assertThat(queries.listGateways().getView().getStale()).isTrue();
  }

  @Test
  void requiresNoHeightOfADisplacedBranch() {
    for (int number = 0; number < 5; number++) {
      cluster.chain.executeEntry(MockChain.createContent(number, MockChain.createTransfer(1)));
    }
    cluster.replicas.forEach(replica -> replica.state = Wire.ReplicaState.REPLICA_STATE_ACTIVE);
    queries.awaitCheckpoint();

    cluster.chain.recoverFromFork(0);
    queries.listEpochs();

    assertThat(queries.listGateways().getView().getStale()).isFalse();
  }
}
