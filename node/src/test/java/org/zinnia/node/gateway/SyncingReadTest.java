package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.gateway.query.PaymentQueries;
import org.zinnia.node.gateway.query.StateQueries;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;

@Timeout(120)
class SyncingReadTest {
  /** A replica that starts alone stays SYNCING. */
  @Test
  void refusesAReadIfTheReplicaBecomesSyncingDuringIt(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startNode(0, Map.of(), NodeHooks.NONE);
      var host = cluster.getHost(0);
      int gatewayId = Ids.createGatewayId(0, 1);
      var principal =
          new Principal(gatewayId, cluster.network.banks().getFirst().gatewayKey().getPublicKey());
      var account =
          Wire.GetAccountRequest.newBuilder().setAccountId(Ids.createAccountId(0, 1)).build();
      var gateway = Wire.GetGatewayRequest.newBuilder().setGatewayId(gatewayId).build();
      var transfer = Wire.GetTransferRequest.newBuilder().setGatewayId(gatewayId).build();

      assertAll(
          () ->
              assertRefusal(
                  host,
                  Integer.MAX_VALUE,
                  shown -> createQueries(shown).getAccount(account, principal)),
          () ->
              assertRefusal(
                  host,
                  Integer.MAX_VALUE,
                  shown -> createQueries(shown).getGateway(gateway, principal)),
          () ->
              assertRefusal(
                  host, 1, shown -> createPaymentQueries(shown).getTransfer(transfer, principal)),
          () ->
              assertRefusal(
                  host,
                  1,
                  shown ->
                      createPaymentQueries(shown)
                          .findPayments(Wire.FindPaymentsRequest.getDefaultInstance(), principal)));
    }
  }

  /** The first {@code oldStatusCount} statuses that are read off the core thread are NO_QUORUM. */
  private static void assertRefusal(
      ReplicaHost syncingHost, int oldStatusCount, Consumer<ReplicaHost> read) {
    var statusCount = new AtomicInteger();
    var host =
        (ReplicaHost)
            Proxy.newProxyInstance(
                ReplicaHost.class.getClassLoader(),
                new Class<?>[] {ReplicaHost.class},
                (_, method, arguments) ->
                    method.getName().equals("getStatus")
                            && statusCount.getAndIncrement() < oldStatusCount
                        ? createReadableStatus(syncingHost.getStatus())
                        : method.invoke(syncingHost, arguments));
    assertThatThrownBy(() -> read.accept(host)).hasMessageContaining("the replica is SYNCING");
  }

  private static StateQueries createQueries(ReplicaHost host) {
    return new StateQueries(host, new ReplicaViews(host), new ChainAccess(host));
  }

  private static PaymentQueries createPaymentQueries(ReplicaHost host) {
    var chain = new ChainAccess(host);
    return new PaymentQueries(host, new ReplicaViews(host), chain, new BranchRegistry(chain));
  }

  private static ReplicaStatus createReadableStatus(ReplicaStatus status) {
    return new ReplicaStatus(
        ReplicaState.NO_QUORUM,
        0,
        "",
        "",
        false,
        true,
        true,
        true,
        0,
        status.view(),
        status.leader(),
        status.committedTip(),
        0,
        status.finality(),
        0,
        0,
        status.committee(),
        BankSet.EMPTY,
        BankSet.EMPTY,
        null,
        0,
        null,
        0,
        status.payments(),
        status.paymentIndex());
  }
}
