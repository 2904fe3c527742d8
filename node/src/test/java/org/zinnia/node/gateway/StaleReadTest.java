package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.TestNetwork.waitUntil;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

@Timeout(120)
class StaleReadTest {
  @Test
  void marksReadsWithoutAQuorumAndServesOnlyTheCheckpointInAConflict(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory, 4);
        var runtime = new ClientRuntime(cluster.network.genesis())) {
      cluster.startAllNodes();
      var host = cluster.getHost(0);
      var credentials = new Gateways(cluster.network).getGateway(0);
      var queries = new QueryClient(runtime, credentials);
      int gatewayId = Ids.createAdminId(0);
      long accountId = Ids.createAccountId(0, 1);
      waitUntil("a checkpoint", () -> host.getHead().checkpoint() != null);
      // Three of four replicas commit, but finalize nothing.
      cluster.stopNode(3);
      cluster.commitTransfer(0, 0);
      cluster.commitEntry(0, new EntryContent(gatewayId, 0, new Operation.Cancel()));
      assertThat(queries.getGateway(gatewayId).getGateways(0).getUsedSequencesList()).hasSize(1);

      cluster.stopNode(1);
      waitUntil("no quorum", () -> host.getStatus().state() == ReplicaState.NO_QUORUM);
      assertThat(queries.getAccount(accountId).getAccount().getBalance())
          .as("every quorum contains a replica that this one reaches")
          .isEqualTo(TestNetwork.OPENING_BALANCE + 1);
      assertThat(queries.getAccount(accountId).getView().getStale()).isTrue();
      cluster.stopNode(2);
      waitUntil("the isolation", () -> host.getStatus().unreachable().size() == 3);
      assertThatThrownBy(() -> queries.getAccount(accountId))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("which can commit without it");
      assertThat(queries.getProvenAccount(accountId).isStale()).isTrue();
      assertThat(queries.getGateway(gatewayId).getView().getStale()).isTrue();
      try (var feed = queries.watchEvents(Wire.EventCursor.getDefaultInstance(), true)) {
        assertThat(feed.readBatch().isStale()).isTrue();
      }

      queries.atBank(0).submitProof(cluster.network.createEquivocation(0, 2, 3));
      waitUntil("the conflict", () -> host.getStatus().state() == ReplicaState.CONFLICT);
      var gateway = queries.getGateway(gatewayId);
      assertThat(gateway.getView().getStale()).isTrue();
      assertThat(gateway.getGateways(0).getUsedSequencesList()).isEmpty();
      assertThat(queries.getAccount(accountId).getAccount().getBalance())
          .isEqualTo(TestNetwork.OPENING_BALANCE);
      assertThatThrownBy(() -> queries.atBank(0).getTransfer(gatewayId, 0))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("0 of the 1 replicas that lack it are not stale");
      assertThatThrownBy(() -> queries.atBank(0).findPayment(TestNetwork.createPaymentId(0)))
          .isInstanceOf(UnavailableException.class);
    }
  }
}
