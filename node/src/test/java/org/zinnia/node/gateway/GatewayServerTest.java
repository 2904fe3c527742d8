package org.zinnia.node.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.TestNetwork.OPENING_BALANCE;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.EventFeed;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.Wire.Refusal.Reason;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.storage.FileChainStore;

@Timeout(120)
class GatewayServerTest {
  private TestCluster cluster;
  private Gateways gateways;
  private ClientRuntime runtime;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    gateways = new Gateways(cluster.network);
    runtime = new ClientRuntime(cluster.network.genesis());
  }

  @AfterEach
  void stopCluster() {
    runtime.close();
    cluster.close();
  }

  @Test
  void failsOverTheEventFeedAndHasOnlyTheOwnReplicaConfirmIt() throws Exception {
    try (var client = openClient(gateways.getGateway(0));
        var feed =
            new QueryClient(runtime, gateways.getGateway(1))
                .watchEvents(Wire.EventCursor.getDefaultInstance(), true)) {
      feed.readBatch();
      cluster.stopNode(1);
      var receipt =
          client
              .submit(UUID.randomUUID().toString(), createTransfer(0, 1, 7), Instant.EPOCH)
              .getSaved()
              .get()
              .receipt();
      long height = receipt.blockProof().header().height();

      var supplied = readNextTransfer(feed);
      assertThat(Gateways.listAmounts(List.of(supplied))).containsExactly(7L);
      assertThat(supplied.cursor().getHeight()).isLessThan(height);
      assertThat(supplied.completeHeight()).isLessThan(height);
      assertThat(supplied.isStale()).isTrue();
      assertThat(supplied.deliveredHeight()).isGreaterThanOrEqualTo(height);
      assertThat(supplied.failoverReason()).startsWith("replica 1: ");
      cluster.startNode(1, Map.of(), NodeHooks.NONE);
      // After a slow restart, the audit at replica 1 can end before the feed returns there.
      var later =
          Gateways.readBatches(
              feed,
              read ->
                  !read.isEmpty()
                      && read.getLast().cursor().getHeight() >= height
                      && read.getLast().replicaBank() == 1);
      assertThat(Gateways.listAmounts(later)).isEmpty();
      assertThat(later.getLast().cursor().getFeedState().getConfirmingBanksList())
          .containsExactly(1);
      assertThat(later.getLast().failoverReason()).isNull();
    }
  }

  @Test
  void sendsTheFinalProofOnlyToAStreamThatAsks() throws Exception {
    try (var asking = new RawStream(cluster.network, 0, gateways.getGateway(0));
        var released = new RawStream(cluster.network, 0, gateways.getGateway(1))) {
      asking.call.write(SubmitMessages.createRequest(List.of()).setWithFinalProofs(true).build());
      released.submitGroup(signTransfer(1, 0));
      BlockProof saved =
          WireCodec.decodeValue(
              asking.submitGroup(signTransfer(0, 0)).getBlocks(0).getBlockProof(),
              BlockProof::read);
      Wire.SubmitResponse response;
      do {
        response = asking.call.read();
      } while (response.getFinalProofsCount() == 0);

      BlockProof proof = WireCodec.decodeValue(response.getFinalProofs(0), BlockProof::read);
      assertThat(proof.header()).isEqualTo(saved.header());
      assertThat(runtime.getHistory().verifyBlockProof(proof)).isEqualTo(BlockVerdict.FINAL);
      // The other stream's block is final too, so its proof would precede this answer.
      released.sendGroups(List.of(signTransfer(1, 1)));
      assertThat(released.call.read().getFinalProofsList()).isEmpty();
    }
  }

  private Group signTransfer(int bank, long number) {
    return gateways.signGroup(gateways.getGateway(bank), number, createTransfer(bank, 2, 1));
  }

  @Test
  void settlesTransfersAndServesVerifiedReadsToTheirBankOnly() throws Exception {
    try (var client = openClient(gateways.getGateway(0))) {
      var submissions =
          IntStream.rangeClosed(1, 500)
              .mapToObj(
                  amount ->
                      client.submit("order-" + amount, createTransfer(0, 1, amount), Instant.EPOCH))
              .toList();
      for (var submission : submissions) {
        assertThat(submission.getFinal().get().getOutcome())
            .isEqualTo(SubmissionResult.Kind.APPLIED);
      }
      submissions.getFirst().getFinal().get().receipt().verify(runtime.getHistory());
      var status =
          new QueryClient(runtime, null)
              .submitReceipt(submissions.getFirst().getSaved().get().receipt());
      assertThat(status.inHistory().blockProof().isFinal()).isTrue();
    }

    var queries = new QueryClient(runtime, gateways.getAdmin(0));
    long accountId = Ids.createAccountId(0, 0);
    long expectedBalance = OPENING_BALANCE - 500 * 501 / 2;
    queries.awaitCheckpoint();
    waitUntil(
        "the proven balance",
        () -> queries.getProvenAccount(accountId).proof().getBalance() == expectedBalance);
    assertThat(queries.getAccount(accountId).getAccount().getBalance()).isEqualTo(expectedBalance);
    assertThat(queries.getAccount(accountId).getView().getStale()).isFalse();
    assertThat(queries.getAccount(Ids.createAccountId(0, 9)).hasAccount()).isFalse();
    int gatewayId = gateways.getGateway(0).gatewayId();
    assertThat(
            Gateways.getAmount(
                queries.getTransfer(gatewayId, EntryId.fromKey("order-42")).receipt()))
        .isEqualTo(42);
    assertThat(queries.getTransfer(gatewayId, EntryId.fromKey("order-501"))).isNull();
    assertThat(Gateways.getAmount(queries.findPayment("order-500").receipt())).isEqualTo(500);
    assertThat(queries.listGateways().getGatewaysList())
        .anyMatch(gateway -> gateway.getGatewayId() == gatewayId);

    var otherBank = new QueryClient(runtime, gateways.getGateway(1));
    assertThatThrownBy(() -> otherBank.getAccount(accountId))
        .hasMessageContaining("cannot read data of bank 0");
    assertThatThrownBy(() -> otherBank.getTransfer(gatewayId, 0))
        .hasMessageContaining("cannot read data of bank 0");
    assertThatThrownBy(() -> otherBank.getGateway(gatewayId))
        .hasMessageContaining("cannot read data of bank 0");
    assertThatThrownBy(() -> new QueryClient(runtime, null).getAccount(accountId))
        .hasMessageContaining("authorization");
    var wrongKey =
        new QueryClient(runtime, new Credentials(gatewayId, SoftwareSigningKey.generate()));
    assertThatThrownBy(() -> wrongKey.getAccount(accountId))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("not signed");
  }

  @Test
  void answersARetryThroughAnotherReplicaWithTheOriginalRejection() throws Exception {
    Group tooLarge = signGroup(0, 0, createTransfer(0, 1, OPENING_BALANCE + 1));
    try (var first = openStream(0);
        var second = openStream(2);
        var funder = openClient(gateways.getGateway(1))) {
      var original = first.submitGroup(tooLarge).getBlocks(0).getResults(0);
      assertThat(original.getReason())
          .isEqualTo(Wire.RejectionReason.REJECTION_REASON_INSUFFICIENT_FUNDS);
      funder
          .submit(
              UUID.randomUUID().toString(),
              new Operation.Transfer(
                  Ids.createAccountId(1, 0), Ids.createAccountId(0, 0), 1, new UUID(0, 0)),
              Instant.EPOCH)
          .getFinal()
          .get();

      assertThat(second.submitGroup(tooLarge).getBlocks(0).getResults(0)).isEqualTo(original);
      assertThat(
              second
                  .submitGroup(signGroup(0, 0, createTransfer(0, 1, 5)))
                  .getBlocks(0)
                  .getResults(0))
          .isEqualTo(original.toBuilder().setConflict(true).build());
    }
    cluster.waitForBalance(2, Ids.createAccountId(0, 0), OPENING_BALANCE + 1);
  }

  @Test
  void fetchesACorruptBlockAgainWhenAReceiptIsRead() throws Exception {
    var transfer = createTransfer(0, 1, 7);
    EntryId id = EntryId.fromKey("order");
    try (var client = openClient(gateways.getGateway(0))) {
      client.submit("order", transfer, Instant.EPOCH).getFinal().get();
    }
    int gatewayId = gateways.getGateway(0).gatewayId();
    var queries = new QueryClient(runtime, gateways.getGateway(0)).atBank(0);
    waitUntil(
        "a final receipt",
        () -> {
          var reading = queries.getTransfer(gatewayId, id);
          return reading != null && reading.receipt().blockProof().isFinal();
        });
    long height = cluster.findEntryHeight(0, new EntryKey(0, id));
    waitUntil("a checkpoint", () -> cluster.getHost(0).getStatus().checkpointHeight() >= height);
    var checkpoint = cluster.getHost(0).getHead().checkpoint();
    cluster.stopNode(0);
    Path dataDirectory = cluster.readConfig(0).dataDirectory();
    // Below a snapshot and in a sealed segment, a start does not read the block.
    try (var store = FileChainStore.open(dataDirectory, runtime.getHistory().getChainId())) {
      store.saveSnapshot(checkpoint.checkpoint(), checkpoint.snapshot());
      store.sealSegment();
    }
    Path segment = dataDirectory.resolve("log/0000000000.log");
    byte[] bytes = Files.readAllBytes(segment);
    byte[] content = id.encode();
    bytes[new String(bytes, ISO_8859_1).indexOf(new String(content, ISO_8859_1))] ^= 1;
    Files.write(segment, bytes);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    cluster.waitUntilActive(0);

    try (var newRuntime = new ClientRuntime(cluster.network.genesis())) {
      var reader = new QueryClient(newRuntime, gateways.getGateway(0)).atBank(0);
      assertThatThrownBy(() -> reader.getTransfer(gatewayId, id))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("is not readable");
      var store = cluster.getHost(0).getStore();
      waitUntil(
          "the repaired block",
          () -> store.getCommittedBlock(cluster.findEntryHeight(0, new EntryKey(0, id))) != null);
      assertThat(Gateways.getAmount(reader.getTransfer(gatewayId, id).receipt())).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TlsIdentity.SERVER_NAME, SingleStreamConnection.SERVER_NAME})
  void batchesARepeatedEntryOnceAndEndsAHalfClosedStream(String serverName) throws Exception {
    Group entry = signGroup(0, 0, createTransfer(0, 1, 1));
    try (var stream = openStream(0, serverName)) {
      stream.sendGroups(List.of(entry, entry, entry));
      stream.call.halfClose();

      var receipts = stream.readAnswer().getBlocks(0);
      assertThat(receipts.getResultsList()).hasSize(3).containsOnly(receipts.getResults(0));
      // The replica can process the half-close after the receipt, and answers it with its view.
      for (var response = stream.call.read(); response != null; response = stream.call.read()) {
        assertThat(response.getBlocksCount() + response.getRefusalsCount()).isZero();
      }
      long height =
          WireCodec.decodeValue(receipts.getBlockProof(), BlockProof::read).header().height();
      assertThat(cluster.getHost(0).getStore().getCommittedBlock(height).getOutcomes()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TlsIdentity.SERVER_NAME, SingleStreamConnection.SERVER_NAME})
  void refusesEntriesThatTheLedgerWouldSkip(String serverName) throws Exception {
    var transfer = createTransfer(0, 1, 1);
    Group valid = signGroup(0, 0, transfer);
    Group ofOtherGateway =
        new Group(
            0, gateways.getGateway(1).gatewayId(), Horizon.ZERO, valid.items(), valid.signature());
    try (var stream = openStream(1, serverName)) {
      assertRefusal(stream, signGroup(1, 0, transfer), Reason.REASON_WRONG_EPOCH, true);
      assertRefusal(
          stream,
          gateways.signItems(gateways.getGateway(0), 0, new Horizon(1, 0), valid.items()),
          Reason.REASON_WRONG_HORIZON,
          true);
      assertRefusal(
          stream,
          gateways.signSequence(gateways.getGateway(0), 0, transfer),
          Reason.REASON_NOT_AUTHORIZED,
          false);
      assertRefusal(
          stream,
          new Group(0, valid.gatewayId(), Horizon.ZERO, valid.items(), Signature.of(new byte[64])),
          Reason.REASON_INVALID_SIGNATURE,
          false);
      assertRefusal(stream, ofOtherGateway, Reason.REASON_UNKNOWN_KEY, false);
      assertThat(stream.submitGroup(valid).getBlocks(0).getResults(0).getOutcome())
          .isEqualTo(Wire.Outcome.OUTCOME_APPLIED);

      stream.call.write(
          SubmitMessages.createRequest(List.of())
              .setGroups(ByteString.copyFromUtf8("short"))
              .build());
      assertThatThrownBy(stream::readAnswer)
          .hasMessageContaining("INVALID_ARGUMENT")
          .hasMessageContaining("groups of 5 bytes is malformed");
    }
    var admin = gateways.getAdmin(0);
    try (var stream = new RawStream(cluster.network, 1, admin, serverName)) {
      var cancel = new Operation.Cancel();

      assertRefusal(
          stream, gateways.signSequence(admin, -1, cancel), Reason.REASON_SEQUENCE_GAP, true);
      assertRefusal(
          stream, gateways.signGroup(admin, 1, cancel), Reason.REASON_NOT_AUTHORIZED, false);
    }
  }

  @Test
  void letsNoEntryOvertakeARefusedOneOfItsRound() throws Exception {
    var transfer = createTransfer(0, 1, 1);
    try (var stream = openStream(1, TlsIdentity.SERVER_NAME)) {
      stream.submitGroup(signGroup(0, 0, transfer));
      for (Group entry : List.of(signGroup(1, 1, transfer), signGroup(0, 2, transfer))) {
        stream.call.write(SubmitMessages.createRequest(List.of(entry)).setRound(1).build());
        Wire.Refusal refusal = stream.readAnswer().getRefusals(0);
        assertThat(SubmitMessages.listNumbers(refusal))
            .containsExactly(entry.getContent(0).id().low());
        assertThat(refusal.getRound()).isEqualTo(1);
      }

      stream.call.write(Wire.SubmitRequest.newBuilder().setRound(2).build());
      assertThat(stream.submitGroup(signGroup(0, 1, transfer)).getBlocksCount()).isEqualTo(1);
    }
  }

  @Test
  void readsRequestsAboveTheWindowAndRejectsOneAboveTheLimit() throws Exception {
    var entries =
        Collections.nCopies(
            Limits.MAXIMUM_REQUEST_ENTRY_COUNT, signGroup(1, 300, new Operation.Cancel()));
    try (var stream = openStream(0, SingleStreamConnection.SERVER_NAME)) {
      for (int round = 0; round < 3; round++) {
        stream.sendGroups(entries);
        assertThat(SubmitMessages.listNumbers(stream.readAnswer().getRefusals(0)))
            .hasSameSizeAs(entries);
      }
      stream.call.write(
          Wire.SubmitRequest.newBuilder()
              .setGroups(ByteString.copyFrom(new byte[Limits.MAXIMUM_REQUEST_BYTES]))
              .build());
      assertThatThrownBy(stream::readAnswer).hasMessageContaining("RESOURCE_EXHAUSTED");
    }
  }

  @Test
  void servesOnlyAnAuthenticatedSubmitCallUnderTheSubmitServerName() throws Exception {
    var wrongKey =
        new Credentials(gateways.getGateway(0).gatewayId(), SoftwareSigningKey.generate());
    cluster.waitUntilActive(0);
    var channel =
        RawStream.createChannel(
            cluster.network.banks().getFirst(), SingleStreamConnection.SERVER_NAME);
    try (var stream =
        new RawStream(cluster.network, 0, wrongKey, SingleStreamConnection.SERVER_NAME)) {
      assertThatThrownBy(stream::readAnswer)
          .hasMessageContaining("UNAUTHENTICATED")
          .hasMessageContaining("not signed");
      assertThatThrownBy(
              () ->
                  GatewayServiceGrpc.newBlockingV2Stub(channel)
                      .getStatus(Wire.GetStatusRequest.getDefaultInstance()))
          .hasMessageContaining("UNIMPLEMENTED");
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void servesSeveralCallsOfOneChannelUnderTheSubmitServerName() throws Exception {
    try (var stream = openStream(0, SingleStreamConnection.SERVER_NAME)) {
      stream.submitGroup(signGroup(0, 0, new Operation.Cancel()));
      var stub = RawStream.createStub(stream.channel, cluster.network, 0, gateways.getGateway(0));

      var compressedCall = stub.withCompression("gzip").submitTransfers();

      assertThatThrownBy(compressedCall::read)
          .hasMessageContaining("UNIMPLEMENTED")
          .hasMessageContaining("grpc-encoding");
      assertThat(stream.submitGroup(signGroup(0, 1, new Operation.Cancel())).getBlocksCount())
          .isOne();
      stream.call.cancel("the next call replaces it", null);
      var nextCall = stub.submitTransfers();
      nextCall.write(Wire.SubmitRequest.getDefaultInstance());
      assertThat(nextCall.read()).isNotNull();
    }
  }

  @Test
  void refusesBeyondItsLimitAndRefusesPendingEntriesWhenItLosesTheQuorum() throws Exception {
    Operation[] cancels =
        Collections.nCopies(256, new Operation.Cancel()).toArray(Operation[]::new);
    var resumeCore = new CompletableFuture<Boolean>();
    var corePause = cluster.getHost(0).runOnCore(_ -> resumeCore.join());
    try (var stream = openStream(0)) {
      // The replica stops reading while a refusal is unread.
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                for (int number = 0;
                    number <= Limits.MAXIMUM_GATEWAY_PENDING_COUNT;
                    number += cancels.length) {
                  stream.sendGroups(
                      List.of(gateways.signGroup(gateways.getGateway(0), number, cancels)));
                }
                return true;
              }));
      var overload = stream.readAnswer().getRefusals(0);
      assertThat(overload.getReason()).isEqualTo(Reason.REASON_OVERLOADED);
      assertThat(overload.getRetryable()).isTrue();
      assertThat(overload.getRetryAfterMillis()).isPositive();
    } finally {
      resumeCore.complete(true);
    }
    corePause.join();
    try (var stream = openStream(0)) {
      cluster.stopNode(2);
      cluster.stopNode(3);
      Wire.Refusal refusal;
      do {
        stream.sendGroups(List.of(signGroup(0, 1 << 20, new Operation.Cancel())));
        refusal = stream.readAnswer().getRefusals(0);
      } while (refusal.getReason() != Reason.REASON_NOT_WRITABLE);
      assertThat(refusal.getState()).isEqualTo(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM);
    }
  }

  @Test
  void registersAndRevokesAGatewayThroughTheAdminIdentity() throws Exception {
    var credentials = new Credentials(Ids.createGatewayId(0, 2), SoftwareSigningKey.generate());
    try (var admin = openClient(gateways.getAdmin(0))) {
      admin
          .submit(
              new Operation.RegisterGateway(
                  credentials.gatewayId(), credentials.key().getPublicKey()))
          .getFinal()
          .get();
      try (var client = openClient(credentials)) {
        assertThat(
                client
                    .submit(UUID.randomUUID().toString(), createTransfer(0, 1, 1), Instant.EPOCH)
                    .getSaved()
                    .get()
                    .getOutcome())
            .isEqualTo(SubmissionResult.Kind.APPLIED);
        admin.submit(new Operation.RevokeGateway(credentials.gatewayId())).getFinal().get();

        var refused =
            client.submit(UUID.randomUUID().toString(), createTransfer(0, 1, 2), Instant.EPOCH);
        waitUntil("the cause", () -> client.getStatus().lastError().contains("unknown or revoked"));
        assertThat(refused.getSaved()).isNotDone();
      }
    }
  }

  @Test
  void failsOverWhenTheHomeReplicaStops() throws Exception {
    try (var client = openClient(gateways.getGateway(0))) {
      client
          .submit(UUID.randomUUID().toString(), createTransfer(0, 1, 1), Instant.EPOCH)
          .getSaved()
          .get();
      var inFlight =
          client.submit(UUID.randomUUID().toString(), createTransfer(0, 1, 2), Instant.EPOCH);
      cluster.stopNode(0);

      assertThat(inFlight.getSaved().get().getOutcome()).isEqualTo(SubmissionResult.Kind.APPLIED);
      assertThat(
              client
                  .submit(UUID.randomUUID().toString(), createTransfer(0, 1, 4), Instant.EPOCH)
                  .getSaved()
                  .get()
                  .getOutcome())
          .isEqualTo(SubmissionResult.Kind.APPLIED);
    }
    cluster.waitForBalance(1, Ids.createAccountId(1, 1), OPENING_BALANCE + 7);
  }

  @Test
  void resumesAnEventFeedAtAnotherReplica() throws Exception {
    var payee = new QueryClient(runtime, gateways.getGateway(1));
    try (var client = openClient(gateways.getGateway(0))) {
      client.submit(UUID.randomUUID().toString(), createTransfer(0, 2, 1), Instant.EPOCH);
      client.submit(
          UUID.randomUUID().toString(), createTransfer(0, 1, OPENING_BALANCE + 1), Instant.EPOCH);
      client.submit(UUID.randomUUID().toString(), createTransfer(0, 1, 2), Instant.EPOCH);
      var first =
          Gateways.readBatches(
              payee.watchEvents(Wire.EventCursor.getDefaultInstance(), false),
              read -> !Gateways.listAmounts(read).isEmpty());
      assertThat(Gateways.listAmounts(first)).containsExactly(2L);

      client.submit(UUID.randomUUID().toString(), createTransfer(0, 1, 3), Instant.EPOCH);
      var second =
          Gateways.readBatches(
              payee.atBank(3).watchEvents(first.getLast().cursor(), true),
              read -> !Gateways.listAmounts(read).isEmpty());
      assertThat(Gateways.listAmounts(second)).containsExactly(3L);
    }
  }

  @Test
  void refusesInvalidGovernanceDocuments() {
    assertThatThrownBy(
            () ->
                new QueryClient(runtime, null)
                    .submitWaiver(new Waiver(0, BankSet.of(0, 1, 2), List.of())))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("0 admin signatures");
  }

  private GatewayClient openClient(Credentials credentials) {
    return GatewayClient.builder(runtime, credentials).open();
  }

  private RawStream openStream(int bank) {
    return openStream(bank, TlsIdentity.SERVER_NAME);
  }

  private RawStream openStream(int bank, String serverName) {
    return new RawStream(cluster.network, bank, gateways.getGateway(0), serverName);
  }

  private Group signGroup(int epoch, long number, Operation operation) {
    var item = new Group.Item(TestNetwork.createPaymentId(number), operation);
    return gateways.signItems(gateways.getGateway(0), epoch, Horizon.ZERO, List.of(item));
  }

  private static void assertRefusal(
      RawStream stream, Group entry, Reason reason, boolean isRetryable) throws Exception {
    var refusal = stream.submitGroup(entry).getRefusals(0);
    assertThat(refusal.getReason()).isEqualTo(reason);
    assertThat(refusal.getRetryable()).isEqualTo(isRetryable);
    assertThat(SubmitMessages.listNumbers(refusal)).containsExactly(entry.getContent(0).id().low());
  }

  private static EventFeed.Batch readNextTransfer(EventFeed feed) throws InterruptedException {
    EventFeed.Batch batch;
    do {
      batch = feed.readBatch();
    } while (batch.transfers().isEmpty());
    return batch;
  }
}
