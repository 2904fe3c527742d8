package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.entry.Ids;

/** The gateway is of an added bank that has never had a replica. */
class UnseatedBankTest {
  private static final Credentials CREDENTIALS =
      new Credentials(Ids.createGatewayId(MockChain.SIZE, 1), MockChain.createKey("gateway"));

  @RegisterExtension final MockCluster cluster = new MockCluster();

  @Test
  void findsAReplicaAfterConsecutiveTimeouts() {
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(_ -> GatewayClient.builder(process.runtime, CREDENTIALS));
      var submission =
          client.submit(
              MockChain.createIdempotencyKey(), MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(15_000);
      assertThat(cluster.replicas)
          .filteredOn(replica -> replica.streamCount.get() > 0)
          .hasSizeGreaterThan(2);

      cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);

      assertThat(process.awaitSaved(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }

  @Test
  void sendsATransferThatIsSubmittedWhileAnIdleClientHasNoReplica() {
    try (var process = new SimulatedProcess(cluster)) {
      var client = process.openClient(_ -> GatewayClient.builder(process.runtime, CREDENTIALS));
      cluster.replicas.forEach(MockReplica::closeSubmitStreams);
      cluster.replicas.forEach(replica -> replica.state = Wire.ReplicaState.REPLICA_STATE_SYNCING);
      process.runUntil(() -> client.getStatus().bank() < 0);
      var submission = client.submit("order", MockChain.createTransfer(1), Instant.EPOCH);
      process.runFor(1_000);

      cluster.replicas.forEach(replica -> replica.state = Wire.ReplicaState.REPLICA_STATE_ACTIVE);

      assertThat(process.awaitSaved(submission).getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
  }
}
