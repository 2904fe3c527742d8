package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.receipt.Receipt;

/** A replica that lacks displaced blocks has an entry's receipt, but not its disposition. */
@Timeout(60)
class UnknownDispositionTest {
  private static final EntryContent CONTENT =
      MockChain.createContent("invoice-17", MockChain.createTransfer(5));

  @RegisterExtension final MockCluster cluster = new MockCluster();
  private final AtomicInteger callCount = new AtomicInteger();
  private Receipt receipt;
  private Wire.GetTransferResponse unknown;
  private Wire.GetTransferResponse reverted;

  @BeforeEach
  void executeEntry() {
    receipt = cluster.chain.executeEntry(CONTENT);
    var found = Wire.GetTransferResponse.newBuilder().setReceipt(WireCodec.encodeValue(receipt));
    unknown = found.clone().setDispositionUnknown(true).build();
    reverted = found.setDisposition(Wire.Disposition.DISPOSITION_REVERTED).build();
  }

  @Test
  void prefersTheOnlyReplicaThatKnowsTheDisposition() throws Exception {
    var reading = readTransfer(unknown, unknown, unknown, reverted);

    assertThat(reading.response()).isEqualTo(reverted);
  }

  @Test
  void returnsTheReceiptWithTheMarkIfNoReplicaKnowsTheDisposition() throws Exception {
    var reading = readTransfer(unknown, unknown, unknown, unknown);

    assertThat(reading.receipt()).isEqualTo(receipt);
    assertThat(reading.response().getDispositionUnknown()).isTrue();
  }

  @Test
  void ignoresADispositionWithoutAReceipt() throws Exception {
    var bare = reverted.toBuilder().clearReceipt().build();

    assertThat(readTransfer(bare, unknown, bare, bare).response()).isEqualTo(unknown);
  }

  @Test
  void asksNoOtherReplicaIfTheFirstKnowsTheDisposition() throws Exception {
    assertThat(readTransfer(reverted, unknown, unknown, unknown).response()).isEqualTo(reverted);
    assertThat(callCount).hasValue(1);
  }

  private QueryClient.TransferReading readTransfer(Wire.GetTransferResponse... responsesByBank)
      throws Exception {
    for (int bank = 0; bank < responsesByBank.length; bank++) {
      Wire.GetTransferResponse response = responsesByBank[bank];
      MockReplica replica = cluster.replicas.get(bank);
      cluster.replaceServer(
          bank,
          new GatewayServiceGrpc.GatewayServiceImplBase() {
            @Override
            public void getTransfer(
                Wire.GetTransferRequest request,
                StreamObserver<Wire.GetTransferResponse> responses) {
              callCount.incrementAndGet();
              responses.onNext(response);
              responses.onCompleted();
            }

            // The mock's blocks are so old that the client asks whether they are retained.
            @Override
            public void findPayments(
                Wire.FindPaymentsRequest request,
                StreamObserver<Wire.FindPaymentsResponse> responses) {
              replica.findPayments(request, responses);
            }

            @Override
            public void listEpochs(
                Wire.ListEpochsRequest request, StreamObserver<Wire.ListEpochsResponse> responses) {
              responses.onNext(Wire.ListEpochsResponse.getDefaultInstance());
              responses.onCompleted();
            }
          });
    }
    return new QueryClient(cluster.runtime, MockChain.createCredentials())
        .getTransfer(MockChain.GATEWAY_ID, CONTENT.id());
  }
}
