package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Waiver;

@Timeout(120)
class ClosedEpochReadTest {
  /** Three of four replicas begin epoch 1 under a waiver, and certify no checkpoint in it. */
  @Test
  void readsLimitsAndAccountsBeforeTheFirstCheckpointOfAnEpoch(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory, 4);
        var runtime = new ClientRuntime(cluster.network.genesis())) {
      cluster.startAllNodes();
      var credentials = new Gateways(cluster.network).getGateway(0);
      var queries = new QueryClient(runtime, credentials);
      var hosts = IntStream.range(0, 3).mapToObj(cluster::getHost).toList();
      TestNetwork.waitUntil(
          "a checkpoint",
          () -> hosts.stream().allMatch(host -> host.getHead().checkpoint() != null));
      cluster.stopNode(3);
      var chainId = runtime.getHistory().getChainId();
      var seats = BankSet.of(0, 1, 2);
      byte[] changeBytes =
          new CommitteeChange(0, 0, List.of(), List.of()).createSignedBytes(chainId);
      byte[] waiverBytes = new Waiver(0, seats, List.of()).createSignedBytes(chainId);
      queries.submitCommitteeChange(
          new CommitteeChange(0, 0, List.of(), signMessage(cluster, changeBytes)));
      queries.submitWaiver(new Waiver(0, seats, signMessage(cluster, waiverBytes)));
      TestNetwork.waitUntil(
          "epoch 1 with one checkpoint",
          () ->
              hosts.stream()
                      .map(ReplicaHost::getStatus)
                      .allMatch(status -> status.epoch() == 1 && status.isWritable())
                  && hosts.stream()
                          .map(host -> host.getStatus().checkpointHeight())
                          .distinct()
                          .count()
                      == 1);

      assertThat(queries.getProvenLimits(credentials.gatewayId())).isNotNull();
      assertThatThrownBy(() -> queries.getProvenLimits(Ids.createGatewayId(0, 900)))
          .isInstanceOf(UnavailableException.class);
      var listing = queries.listProvenAccounts();
      assertThat(listing.getAccounts()).isNotEmpty();
      assertThat(listing.isStale()).isTrue();
    }
  }

  private static List<AdminSignature> signMessage(TestCluster cluster, byte[] message) {
    return IntStream.range(0, 4)
        .mapToObj(
            bank ->
                new AdminSignature(
                    bank, cluster.network.banks().get(bank).adminKey().sign(message)))
        .toList();
  }
}
