package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;

/** The home replica, bank 0, is excluded and still answers from the state of epoch 0. */
@Timeout(60)
class ExcludedReplicaReadTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @ParameterizedTest
  @CsvSource({"REPLICA_STATE_ACTIVE, false", "REPLICA_STATE_EXCLUDED, true"})
  void readsFromTheNewCommittee(Wire.ReplicaState homeState, boolean isRecentlyRefreshed)
      throws Exception {
    cluster.chain.recoverFromFork(0);
    var oldView = Wire.ReplicaView.newBuilder().setState(homeState);
    var newView =
        Wire.ReplicaView.newBuilder()
            .setEpoch(1)
            .setState(Wire.ReplicaState.REPLICA_STATE_ACTIVE)
            .addAllEpochRecords(WireCodec.encodeValues(cluster.chain.getHistory().getRecords()));
    for (int bank = 0; bank < MockChain.SIZE; bank++) {
      cluster.replaceServer(bank, createService((bank < 2 ? oldView : newView).build()));
    }
    List<Function<QueryClient, Wire.ReplicaView>> reads =
        List.of(
            queries -> queries.getAccount(1).getView(),
            queries -> queries.listGateways().getView());

    for (var read : reads) {
      try (var runtime = new ClientRuntime(cluster.chain.getHistory().getGenesis())) {
        if (isRecentlyRefreshed) {
          runtime.getCore().getEpochs().recordRefresh(runtime.getCore().getNowMillis());
        }
        assertThat(read.apply(new QueryClient(runtime, MockChain.createCredentials())).getEpoch())
            .isOne();
      }
    }
  }

  @Test
  void readsWithoutWaitingAgainForReplicasThatTimedOutAndAcceptsTheirLateRecords()
      throws Exception {
    cluster.chain.recoverFromFork(0);
    var lateResponse = new CompletableFuture<Wire.ListEpochsResponse>();
    var delayedService =
        new GatewayServiceGrpc.GatewayServiceImplBase() {
          @Override
          public void listEpochs(
              Wire.ListEpochsRequest request, StreamObserver<Wire.ListEpochsResponse> responses) {
            var unused = lateResponse.thenAccept(responses::onNext).thenRun(responses::onCompleted);
          }
        };
    for (int bank = 0; bank < MockChain.SIZE; bank++) {
      cluster.replaceServer(
          bank, bank < 2 ? createService(Wire.ReplicaView.getDefaultInstance()) : delayedService);
    }
    try (var runtime = new ClientRuntime(cluster.chain.getHistory().getGenesis())) {
      var queries = new QueryClient(runtime, MockChain.createCredentials());
      queries.getAccount(1);
      await()
          .until(
              () -> !runtime.getCore().getEpochs().isRefreshed(runtime.getCore().getNowMillis()));

      assertThat(queries.getAccount(1).getView().getEpoch()).isZero();

      // The client receives this only if the read has returned before its calls timed out.
      lateResponse.complete(
          Wire.ListEpochsResponse.newBuilder()
              .setView(
                  Wire.ReplicaView.newBuilder()
                      .setEpoch(1)
                      .addAllEpochRecords(
                          WireCodec.encodeValues(cluster.chain.getHistory().getRecords())))
              .build());
      await().untilAsserted(() -> assertThat(runtime.getHistory().getEpoch()).isOne());
    }
  }

  private static BindableService createService(Wire.ReplicaView view) {
    return new GatewayServiceGrpc.GatewayServiceImplBase() {

      @Override
      public void getAccount(
          Wire.GetAccountRequest request, StreamObserver<Wire.GetAccountResponse> responses) {
        responses.onNext(Wire.GetAccountResponse.newBuilder().setView(view).build());
        responses.onCompleted();
      }

      @Override
      public void getGateway(
          Wire.GetGatewayRequest request, StreamObserver<Wire.GetGatewayResponse> responses) {
        responses.onNext(Wire.GetGatewayResponse.newBuilder().setView(view).build());
        responses.onCompleted();
      }

      @Override
      public void listEpochs(
          Wire.ListEpochsRequest request, StreamObserver<Wire.ListEpochsResponse> responses) {
        responses.onNext(Wire.ListEpochsResponse.newBuilder().setView(view).build());
        responses.onCompleted();
      }
    };
  }
}
