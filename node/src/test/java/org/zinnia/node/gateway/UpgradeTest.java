package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;
import static org.zinnia.node.gateway.SubmitMessages.listReceipts;
import static org.zinnia.node.gateway.SubmitMessages.listRefusals;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.history.audit.LogVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Starts the four stopped replicas of an earlier release, which ClusterFixtureGenerator.java.txt
 * wrote. Gateway 0:1 has paid 5 and 7 to bank 1 under the numbers 0 and 2. Its number 1 is
 * rejected.
 */
@Timeout(180)
class UpgradeTest {
  private static final Operation TRANSFER = createTransfer(0, 1, 1);

  @TempDir Path directory;

  @ParameterizedTest(name = "version={0}")
  @ValueSource(ints = {1, 2, 3})
  void passesTheUpgradeBlockImportsAndPays(int version) throws Exception {
    try (var _ = FixtureClusters.lockAddresses();
        var cluster = FixtureClusters.restoreCluster("format-" + version, directory, 4)) {
      cluster.startAllNodes();
      var gateways = new Gateways(cluster.network);
      Credentials payer = gateways.getGateway(0);
      try (var stream = new RawStream(cluster.network, 0, payer)) {
        var refused =
            stream.submitGroup(gateways.signGroup(payer, 0, TRANSFER, new Operation.Cancel()));
        assertThat(listRefusals(refused))
            .containsExactly("0 WRONG_IMPORT_PHASE", "1 WRONG_IMPORT_PHASE");
        assertThat(refused.getRefusals(0).getDetail()).contains("CompleteImport");
        assertThat(isImportComplete(cluster, stream)).isFalse();
        assertThat(
                submitOperations(
                    stream,
                    gateways,
                    0,
                    new Operation.Import(payer.gatewayId(), 0),
                    new Operation.Import(payer.gatewayId(), 3)))
            .containsExactly(Outcome.APPLIED, Outcome.CANCELLED);
        cluster.commitEntry(
            0, new EntryContent(Ids.createAdminId(0), 0, new Operation.CompleteImport()));
        waitUntil("the end of the import", () -> isImportComplete(cluster, stream));
      }
      Wire.EventCursor cursor = resumeFirstFormatCursor(cluster, gateways);
      // An empty disk and an old one both get the references of the old blocks.
      IntStream.range(0, 4).forEach(cluster::stopNode);
      MoreFiles.deleteRecursively(cluster.readConfig(3).dataDirectory());
      NodeLayout.prepareRejoin(cluster.readConfig(3), true);
      cluster.startAllNodes();
      waitUntil("the index", () -> cluster.getHost(3).getStatus().hasCompleteIndex());
      try (var stream = new RawStream(cluster.network, 3, payer)) {
        assertThat(
                submitOperations(
                    stream,
                    gateways,
                    2,
                    createPayment(5, 5),
                    createPayment(2_000_000, 9),
                    TRANSFER))
            .containsExactly(
                Outcome.REJECTED_DUPLICATE_REPAYMENT, Outcome.APPLIED, Outcome.APPLIED);
        assertThat(listReceipts(stream.submitGroup(gateways.signGroup(payer, 0, TRANSFER))))
            .map(receipt -> receipt.content().operation())
            .containsExactly(new Operation.Import(payer.gatewayId(), 0));
      }
      for (int index = 0; index < 4; index++) {
        cluster.waitForBalance(
            index, Ids.createAccountId(1, 1), TestNetwork.OPENING_BALANCE + 5 + 7 + 9 + 1);
      }
      assertOldReceipts(cluster, gateways);
      List<EventFeed.Batch> newBatches = readFeed(cluster, gateways, cursor, 1);
      assertThat(Gateways.listAmounts(newBatches)).containsExactly(9L, 1L);
      assertThat(newBatches).noneMatch(EventFeed.Batch::mayRepeat);
      cluster.stopNode(0);
      try (var chain =
          StoredChain.open(
              cluster.readConfig(0).dataDirectory(), null, cluster.network.genesis())) {
        assertThat(LogVerifier.verifyLog(chain, _ -> {}).epoch()).isZero();
      }
    }
  }

  /**
   * During a failover, version 0.1.0 delivered the second transfer under the first one's cursor.
   */
  private static Wire.EventCursor resumeFirstFormatCursor(TestCluster cluster, Gateways gateways)
      throws InterruptedException {
    EntryKey firstKey = EntryKey.of(Ids.createGatewayId(0, 1), EntryId.ofSequence(0));
    BlockId id = cluster.findReceipt(0, firstKey).blockProof().header().computeId();
    var oldCursor =
        Wire.EventCursor.newBuilder()
            .setHeight(id.height())
            .setBlockHash(WireCodec.encodeValue(id.hash()))
            .setFinalHeight(id.height())
            .build();

    List<EventFeed.Batch> batches = readFeed(cluster, gateways, oldCursor, 7);

    assertThat(Gateways.listAmounts(batches)).containsExactly(7L);
    assertThat(batches.getLast().mayRepeat()).isTrue();
    // Versions 0.2.0 and 0.3.0 added a feed state to such a cursor.
    var resumed = oldCursor.toBuilder().setFeedState(Wire.FeedState.getDefaultInstance()).build();
    assertThat(readFeed(cluster, gateways, resumed, 7).getLast().mayRepeat()).isTrue();
    return batches.getLast().cursor();
  }

  /** Reads the payee's feed up to the transfer of {@code lastAmount}. */
  private static List<EventFeed.Batch> readFeed(
      TestCluster cluster, Gateways gateways, Wire.EventCursor cursor, long lastAmount)
      throws InterruptedException {
    try (var runtime = new ClientRuntime(cluster.network.genesis())) {
      return Gateways.readBatches(
          new QueryClient(runtime, gateways.getGateway(1)).watchEvents(cursor, false),
          read -> Gateways.listAmounts(read).contains(lastAmount));
    }
  }

  private static void assertOldReceipts(TestCluster cluster, Gateways gateways)
      throws StatusException {
    var expected = new EntryContent(Ids.createGatewayId(0, 1), 2, createPayment(7, 7));
    try (var payer = new RawStream(cluster.network, 0, gateways.getGateway(0));
        var payee = new RawStream(cluster.network, 0, gateways.getGateway(1))) {
      var bySequence =
          Wire.GetTransferRequest.newBuilder()
              .setGatewayId(expected.gatewayId())
              .setSequence(2)
              .build();
      var byReference =
          Wire.FindPaymentsRequest.newBuilder()
              .setReferences(
                  ByteString.copyFrom(new ByteWriter().writeLong(0).writeLong(7).toBytes()))
              .build();
      List<Receipt> receipts =
          new ArrayList<>(listReceipts(payee.stub.findPayments(byReference).getBlocksList()));
      receipts.add(
          WireCodec.decodeValue(payer.stub.getTransfer(bySequence).getReceipt(), Receipt::read));
      assertThat(receipts).map(Receipt::content).containsExactly(expected, expected);
      receipts.forEach(receipt -> receipt.verify(cluster.getHost(0).getHead().history()));
    }
  }

  private static boolean isImportComplete(TestCluster cluster, RawStream stream) {
    waitUntil("a checkpoint", () -> cluster.getHost(0).getHead().checkpoint() != null);
    try {
      return stream
          .stub
          .getGateway(Wire.GetGatewayRequest.getDefaultInstance())
          .getImportComplete();
    } catch (StatusException exception) {
      throw new AssertionError(exception);
    }
  }

  private static List<Outcome> submitOperations(
      RawStream stream, Gateways gateways, long firstNumber, Operation... operations)
      throws Exception {
    Group group = gateways.signGroup(gateways.getGateway(0), firstNumber, operations);
    return listReceipts(stream.submitGroup(group)).stream().map(Receipt::outcome).toList();
  }

  /** The reference of an old transfer is its amount. */
  private static Operation createPayment(long reference, long amount) {
    return new Operation.Transfer(
        Ids.createAccountId(0, 0), Ids.createAccountId(1, 1), amount, new UUID(0, reference));
  }
}
