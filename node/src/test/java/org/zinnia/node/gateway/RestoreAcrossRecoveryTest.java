package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.node.DiskCopyFork;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.storage.Backup;

@Timeout(240)
class RestoreAcrossRecoveryTest {
  @TempDir Path directory;

  @Test
  void servesTheReversalAfterARestoreOfTheDisplacedBranch() throws Exception {
    int gatewayId = Ids.createGatewayId(2, 1);
    try (var cluster = new TestCluster(directory, 4);
        var runtime = new ClientRuntime(cluster.network.genesis())) {
      var fork = new DiskCopyFork(cluster, directory);
      fork.startFirstBranch();
      cluster.submitEntry(0, TestNetwork.createPayment(gatewayId, 0, createTransfer(2, 0, 5)));
      cluster.submitEntry(0, TestNetwork.createPayment(gatewayId, 5, createTransfer(2, 0, 6)));
      waitUntil("the first branch", () -> cluster.getHost(0).getStatus().entryCount() == 2);
      Path data = cluster.readConfig(0).dataDirectory();
      Backup.create(data, null, directory.resolve("backup"));
      fork.stopFirstBranch();
      fork.startSecondBranch();
      for (int number = 0; number < 3; number++) {
        cluster.submitEntry(
            1, TestNetwork.createPayment(gatewayId, number, new Operation.Cancel()));
      }
      waitUntil("the second branch", () -> cluster.getHost(1).getStatus().entryCount() == 3);
      fork.revealFirstBranch();
      waitUntil("epoch 1", () -> cluster.getHost(0).getStatus().epoch() == 1);
      waitUntil("epoch 1", () -> cluster.getHost(1).getStatus().epoch() == 1);
      cluster.commitTransfer(1, 0);

      cluster.stopNode(0);
      Files.move(data, directory.resolve("lost"));
      Backup.verify(directory.resolve("backup"));
      Backup.cloneDirectory(directory.resolve("backup"), data);
      cluster.startNode(0, Map.of(), NodeHooks.NONE);
      waitUntil("epoch 1 again", () -> cluster.getHost(0).getStatus().epoch() == 1);
      cluster.waitUntilActive(0);
      cluster.commitTransfer(1, 1);
      var payee = new QueryClient(runtime, new Gateways(cluster.network).getGateway(0));
      var batches =
          Gateways.readBatches(
              payee.atBank(0).watchEvents(Wire.EventCursor.getDefaultInstance(), false),
              read -> Gateways.listAmounts(read).contains(6L));
      assertThat(Gateways.listAmounts(batches)).containsExactly(6L);
      assertThat(batches.stream().flatMap(batch -> batch.reversals().stream())).hasSize(1);
      assertThat(cluster.getHost(0).getStatus().provenFaulty().toArray()).containsExactly(2, 3);
    }
  }
}
