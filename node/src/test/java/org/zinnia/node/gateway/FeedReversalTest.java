package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.DiskCopyFork;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * The feeds after one fork. On the displaced branch bank 2 pays bank 0, cancels an id, and lacks
 * the funds for a payment to bank 0. On the winner it pays bank 3 twice, and has the funds.
 */
@Timeout(180)
class FeedReversalTest {
  private static final int PAYER_ID = Ids.createGatewayId(2, 1);
  private static final long LARGE_AMOUNT = 1_500_000;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static ClientRuntime runtime;
  private static Gateways gateways;
  private static Receipt survivingReceipt;
  private static Wire.EventCursor displacedCursor;
  private static List<EventFeed.Batch> suppliedBatches;

  @BeforeAll
  @Timeout(180)
  static void recoverFromFork() throws Exception {
    cluster = new TestCluster(directory, 4);
    runtime = new ClientRuntime(cluster.network.genesis());
    gateways = new Gateways(cluster.network);
    var fork = new DiskCopyFork(cluster, directory);
    var large = TestNetwork.createPayment(PAYER_ID, 2, createTransfer(2, 0, LARGE_AMOUNT));
    fork.startFirstBranch();
    cluster.commitEntry(0, TestNetwork.createPayment(PAYER_ID, 0, createTransfer(2, 0, 5)));
    cluster.commitEntry(0, TestNetwork.createPayment(PAYER_ID, 1, new Operation.Cancel()));
    cluster.commitEntry(0, large);
    cluster.commitEntry(0, TestNetwork.createPayment(PAYER_ID, 3, createTransfer(2, 1, 8)));
    displacedCursor =
        readAmount(createClient(0), Wire.EventCursor.getDefaultInstance(), 5).getLast().cursor();
    suppliedBatches = readAmount(createClient(1), Wire.EventCursor.getDefaultInstance(), 8);
    fork.stopFirstBranch();

    fork.startSecondBranch();
    var funding =
        new Operation.Transfer(
            Ids.createAccountId(3, 0), Ids.createAccountId(2, 0), 700_000, new UUID(0, 0));
    cluster.commitEntry(1, TestNetwork.createPayment(PAYER_ID, 0, createTransfer(2, 3, 999)));
    cluster.commitEntry(1, TestNetwork.createPayment(PAYER_ID, 1, createTransfer(2, 3, 7)));
    cluster.commitEntry(1, TestNetwork.createPayment(Ids.createGatewayId(3, 1), 0, funding));
    cluster.commitEntry(
        1, TestNetwork.createPayment(Ids.createGatewayId(3, 1), 1, new Operation.Cancel()));
    cluster.commitEntry(1, large);
    survivingReceipt = cluster.findReceipt(1, large.getKey());
    fork.revealFirstBranch();
    for (int index : List.of(0, 1)) {
      waitUntil("epoch 1", () -> cluster.getHost(index).getStatus().epoch() == 1);
      cluster.waitUntilActive(index);
    }
    assertThat(new QueryClient(runtime, null).listEpochs().getEpoch()).isEqualTo(1);
  }

  @AfterAll
  static void stopCluster() {
    runtime.close();
    cluster.close();
  }

  @Test
  void showsAPayeeEachChangedCreditButNoTransferBetweenOtherBanks() throws Exception {
    List<ReversalProof> reversals = readReversals(0);

    assertThat(reversals).extracting(FeedReversalTest::getNumber).containsExactly(0L, 2L);
    assertThat(reversals)
        .extracting(ReversalProof::getDisposition)
        .containsOnly(Disposition.REVERTED);
    assertThat(reversals.get(0).current()).isNull();
    assertThat(reversals.get(1).displacedReceipt().outcome().isRejected()).isTrue();
    assertThat(reversals.get(1).current().outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void showsTheSenderItsRevertedCancelAndWhatUsedTheId() throws Exception {
    List<ReversalProof> reversals = readReversals(2);

    assertThat(reversals).extracting(FeedReversalTest::getNumber).containsExactly(0L, 1L, 2L);
    assertThat(reversals.get(1).displacedReceipt().outcome()).isEqualTo(Outcome.CANCELLED);
    assertThat(Gateways.getAmount(reversals.get(1).current())).isEqualTo(7);
  }

  @Test
  void refusesACallerOfAnEarlierFormatVersion() {
    assertThatThrownBy(() -> readRawReversals(2, Wire.WatchEventsRequest.newBuilder()))
        .hasMessageContaining("FAILED_PRECONDITION: format_version=0, expected 4: upgrade");
  }

  @Test
  void deliversRejectedTransfersOnlyToTheirSender() throws Exception {
    var rejected = TestNetwork.createPayment(PAYER_ID, 9, createTransfer(2, 1, Long.MAX_VALUE));
    cluster.commitEntry(1, rejected);
    long height = cluster.findEntryHeight(1, rejected.getKey());

    assertThat(readAttempts(2, height))
        .filteredOn(receipt -> receipt.outcome() != Outcome.APPLIED)
        .extracting(Receipt::content)
        .containsExactly(rejected);
    assertThat(readAttempts(1, height))
        .isNotEmpty()
        .allMatch(receipt -> receipt.outcome() == Outcome.APPLIED);
  }

  @Test
  void resumesFromACursorOfTheFirstVersionOnTheDisplacedBranch() throws Exception {
    var cursor =
        Wire.EventCursor.newBuilder()
            .setHeight(displacedCursor.getHeight())
            .setBlockHash(displacedCursor.getBlockHash())
            .setFinalHeight(displacedCursor.getFinalHeight())
            .build();

    var batches = readAmount(createClient(0), cursor, LARGE_AMOUNT);

    assertThat(Gateways.listAmounts(batches)).containsExactly(LARGE_AMOUNT);
    assertThat(listReversals(batches))
        .extracting(FeedReversalTest::getNumber)
        .containsExactly(0L, 2L);
  }

  /** The cursor is on a second branch, which no replica holds, and which forks above the first. */
  @Test
  void deliversTheReversalsOfALowerBranchAfterALostBranch() throws Exception {
    long finalHeight =
        runtime
            .getHistory()
            .getRecords()
            .getFirst()
            .decision()
            .displaced()
            .getFirst()
            .tip()
            .height();
    waitUntil(
        "a block above the displaced branch",
        () -> cluster.getHost(0).getStore().getCommittedId(finalHeight + 1) != null);
    var cursor =
        Wire.EventCursor.newBuilder()
            .setHeight(finalHeight + 1)
            .setBlockHash(WireCodec.encodeValue(Digest.ZERO))
            .setFinalHeight(finalHeight)
            .build();
    LostBranchException lost = null;
    try (EventFeed feed = createClient(2).atBank(0).watchEvents(cursor, true)) {
      while (lost == null) {
        if (assertThrows(UnavailableException.class, feed::readBatch)
            instanceof LostBranchException exception) {
          lost = exception;
        }
      }
    }

    var batches =
        Gateways.readBatches(
            createClient(2).watchEvents(lost.getCursor(), true),
            read -> !read.isEmpty() && !read.getLast().hasMoreReversals());

    assertThat(lost.getHeight()).isEqualTo(finalHeight);
    assertThat(listReversals(batches)).extracting(FeedReversalTest::getNumber).contains(0L, 1L, 2L);
    assertThat(batches)
        .flatMap(EventFeed.Batch::transfers)
        .allMatch(receipt -> receipt.blockProof().header().height() > finalHeight);
  }

  /** Bank 1's replica was down, so another one supplied the displaced credit. */
  @Test
  void confirmsAFailoverAcrossTheRecoveryWithoutRepeatingAnEvent() throws Exception {
    var supplied = suppliedBatches.getLast();
    assertThat(supplied.replicaBank()).isNotEqualTo(1);
    assertThat(supplied.cursor().getHeight()).isZero();

    var batches =
        Gateways.readBatches(
            createClient(1).watchEvents(supplied.cursor(), true),
            read ->
                !Gateways.listAmounts(read).isEmpty() && read.getLast().cursor().getHeight() > 0);

    assertThat(listReversals(batches))
        .extracting(EventId::of)
        .containsExactly(EventId.of(supplied.transfers().getFirst()));
    assertThat(Gateways.listAmounts(batches)).containsExactly(8L);
    assertThat(batches).noneMatch(EventFeed.Batch::mayRepeat);
    assertThat(WireCodec.countReversedBlocks(batches.getLast().cursor(), runtime.getHistory()))
        .isPositive();
  }

  /** Bank 3 has no entry on the displaced branch. */
  @Test
  void provesADisplacedBlockThatHasNothingForTheBank() throws Exception {
    var channel =
        RawStream.createChannel(cluster.network.banks().getFirst(), TlsIdentity.SERVER_NAME);
    try {
      assertThat(readReversals(3)).isEmpty();
      var batch =
          RawStream.createStub(channel, cluster.network, 0, gateways.getGateway(3))
              .watchEvents(Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).build())
              .read();

      assertThat(batch.hasDisplaced()).isFalse();
      assertThat(batch.hasPassedBlock()).isTrue();
      var block = batch.getPassedBlock();
      BlockProof proof = WireCodec.decodeValue(block.getBlockProof(), BlockProof::read);
      assertThat(runtime.getHistory().verifyBlockProof(proof))
          .isEqualTo(BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH);
      ReversalProof.verifyDisplacement(
          proof, WireCodec.decodeDisplacement(block.getDisplacement()), runtime.getHistory());
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void addsTheWinnerPathToAReceiptOfAClosedEpoch() {
    Receipt completed = createClient(2).submitReceipt(survivingReceipt).inHistory();
    assertThat(completed.getEpoch()).isZero();
    assertThat(completed.verify(runtime.getHistory())).isEqualTo(BlockVerdict.FINAL);
  }

  @Test
  void refusesACursorOfAnotherBankChainOrLaterEpoch() {
    var otherChain = displacedCursor.toBuilder().setChainId(WireCodec.encodeValue(Digest.ZERO));
    var unnamedChain =
        Wire.EventCursor.newBuilder()
            .setHeight(1)
            .setFinalHeight(1)
            .setBlockHash(WireCodec.encodeValue(Digest.ZERO));

    assertThatThrownBy(() -> createClient(1).watchEvents(displacedCursor, true))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("the cursor is of bank 0");
    assertThatThrownBy(
            () ->
                readRawReversals(
                    0,
                    Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).setCursor(otherChain)))
        .hasMessageContaining("INVALID_ARGUMENT: the cursor is of bank 0 on chain 0000");
    assertThatThrownBy(
            () ->
                readRawReversals(
                    0,
                    Wire.WatchEventsRequest.newBuilder()
                        .setFormatVersion(4)
                        .setCursor(unnamedChain)))
        .hasMessageContaining("is not in this chain");
    assertThatThrownBy(
            () ->
                readRawReversals(
                    0, Wire.WatchEventsRequest.newBuilder().setFormatVersion(4).setKnownEpoch(2)))
        .hasMessageContaining("the replica is in epoch 1, and the caller in epoch 2");
  }

  private static QueryClient createClient(int bank) {
    return new QueryClient(runtime, gateways.getGateway(bank));
  }

  private static List<EventFeed.Batch> readAmount(
      QueryClient client, Wire.EventCursor cursor, long amount) throws InterruptedException {
    return Gateways.readBatches(
        client.watchEvents(cursor, true), read -> Gateways.listAmounts(read).contains(amount));
  }

  private static List<Receipt> readAttempts(int bank, long endHeight) throws InterruptedException {
    return Gateways.readBatches(
            createClient(bank).watchAttempts(Wire.EventCursor.getDefaultInstance()),
            read -> !read.isEmpty() && read.getLast().completeHeight() >= endHeight)
        .stream()
        .flatMap(batch -> batch.transfers().stream())
        .toList();
  }

  private static List<ReversalProof> readReversals(int bank) throws InterruptedException {
    return listReversals(
        Gateways.readBatches(
            createClient(bank).watchEvents(Wire.EventCursor.getDefaultInstance(), false),
            read -> !read.isEmpty() && !read.getLast().hasMoreReversals()));
  }

  private static List<Wire.DisplacedBlock> readRawReversals(
      int bank, Wire.WatchEventsRequest.Builder request) throws Exception {
    var channel =
        RawStream.createChannel(cluster.network.banks().getFirst(), TlsIdentity.SERVER_NAME);
    try {
      var call =
          RawStream.createStub(channel, cluster.network, 0, gateways.getGateway(bank))
              .watchEvents(request.build());
      List<Wire.DisplacedBlock> blocks = new ArrayList<>();
      for (var batch = call.read(); batch.getCursor().getHeight() == 0; batch = call.read()) {
        blocks.add(batch.getDisplaced());
      }
      return blocks;
    } finally {
      channel.shutdownNow();
    }
  }

  private static List<ReversalProof> listReversals(List<EventFeed.Batch> batches) {
    return batches.stream().flatMap(batch -> batch.reversals().stream()).toList();
  }

  private static long getNumber(ReversalProof reversal) {
    return reversal.displacedReceipt().content().id().low();
  }
}
