package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;

/** The home replica, bank 0, is excluded and keeps serving the displaced branch of epoch 0. */
@Timeout(60)
class DisplacedReceiptTest {
  private static final EntryContent CONTENT =
      MockChain.createContent("invoice-17", createTransfer(5));

  @RegisterExtension final MockCluster cluster = new MockCluster();

  @TempDir Path directory;

  @Test
  void returnsTheFinalOutcomeForARepeatedKey() throws Exception {
    cluster.runtime.persistEpochs(directory.resolve("epochs"));
    var first = cluster.openClient();
    var submission = first.submit("invoice-17", createTransfer(5), Instant.EPOCH);
    submission.getSaved().get();
    cluster.replicas.get(0).chain = createDisplacedBranch(Outcome.REJECTED_INSUFFICIENT_FUNDS);
    cluster.chain.recoverFromFork(1);
    // A checkpoint of the new epoch needs a block of that epoch.
    first.submit(MockChain.createIdempotencyKey(), createTransfer(6), Instant.EPOCH);
    MockCluster.waitUntil(() -> cluster.chain.listExecutions().size() == 2);
    cluster.chain.certifyCheckpoint();
    assertThat(submission.getFinal().get().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
    first.close();

    try (var runtime = new ClientRuntime(cluster.chain.getHistory().getGenesis())) {
      runtime.persistEpochs(directory.resolve("epochs"));
      try (var restarted = GatewayClient.builder(runtime, MockChain.createCredentials()).open()) {
        var repeated =
            restarted.submit("invoice-17", createTransfer(5), Instant.EPOCH).getSaved().get();

        assertThat(repeated.getOutcome() + " " + repeated.getFinality()).isEqualTo("APPLIED FINAL");
      }
    }
  }

  @Test
  void readsNoDisplacedReceiptInANewProcess() throws Exception {
    var displacedReceipt = createDisplacedBranch(Outcome.APPLIED).findReceipt(CONTENT.getKey());
    cluster.chain.recoverFromFork(0);
    cluster.replaceServer(
        0,
        new GatewayServiceGrpc.GatewayServiceImplBase() {
          @Override
          public void getTransfer(
              Wire.GetTransferRequest request, StreamObserver<Wire.GetTransferResponse> responses) {
            responses.onNext(
                Wire.GetTransferResponse.newBuilder()
                    .setReceipt(WireCodec.encodeValue(displacedReceipt))
                    .build());
            responses.onCompleted();
          }
        });
    for (int bank = 1; bank < MockChain.SIZE; bank++) {
      cluster.replaceServer(bank, createRecoveredService());
    }

    // These are the calls of 'zinnia transfer get'.
    try (var runtime = new ClientRuntime(cluster.chain.getHistory().getGenesis())) {
      var reading =
          new QueryClient(runtime, MockChain.createCredentials())
              .getTransfer(MockChain.GATEWAY_ID, CONTENT.id());
      assertThat(reading == null ? null : reading.receipt().outcome()).isNull();
    }
  }

  private BindableService createRecoveredService() {
    var view =
        Wire.ReplicaView.newBuilder()
            .setEpoch(1)
            .addAllEpochRecords(WireCodec.encodeValues(cluster.chain.getHistory().getRecords()));
    return new GatewayServiceGrpc.GatewayServiceImplBase() {
      @Override
      public void getTransfer(
          Wire.GetTransferRequest request, StreamObserver<Wire.GetTransferResponse> responses) {
        responses.onNext(Wire.GetTransferResponse.newBuilder().setView(view).build());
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

  private MockChain createDisplacedBranch(Outcome outcome) {
    var branch = new MockChain(cluster.chain.getHistory().getGenesis());
    branch.appendBlock(CONTENT, outcome);
    return branch;
  }
}
