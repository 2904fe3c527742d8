package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.gateway.SubmitMessages.listReceipts;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.StatusException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.Credentials;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.gateway.query.PaymentFinder;
import org.zinnia.node.gateway.query.PaymentQueries;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

@Timeout(120)
class FindPaymentsTest {
  private static final UUID FORWARDED = new UUID(7, 1);
  private static final UUID REJECTED = new UUID(7, 2);
  private static final int BULK_COUNT = 1_000;

  /** Bank 1 receives a reference from bank 0, and pays it on to bank 2. */
  private static final EntryContent FIRST_LEG = createPayment(0, 0, 1, 5, FORWARDED);

  private static final EntryContent SECOND_LEG = createPayment(1, 0, 2, 5, FORWARDED);
  private static final EntryContent UNFUNDED = createPayment(0, 1, 1, Long.MAX_VALUE, REJECTED);
  private static final EntryContent DUPLICATE = createPayment(0, 2, 1, 5, FORWARDED);

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static Gateways gateways;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    gateways = new Gateways(cluster.network);
    List.of(FIRST_LEG, SECOND_LEG, UNFUNDED, DUPLICATE)
        .forEach(content -> cluster.commitEntry(0, content));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void findsEveryOutcomeOfTheCallersIds() throws Exception {
    assertThat(findPayments(0, createIdRequest(4))).containsExactly(FIRST_LEG, UNFUNDED, DUPLICATE);
    assertThat(findPayments(1, createIdRequest(4))).containsExactly(SECOND_LEG);
    assertThat(findPayments(2, createIdRequest(4))).isEmpty();
  }

  @Test
  void findsAReferenceOnlyForItsPayersAndPayees() throws Exception {
    var request =
        Wire.FindPaymentsRequest.newBuilder()
            .setReferences(encodeReferences(FORWARDED, REJECTED, FORWARDED, new UUID(0, 0)));
    assertThat(findPayments(0, request)).containsExactly(FIRST_LEG);
    assertThat(findPayments(1, request)).containsExactly(FIRST_LEG, SECOND_LEG);
    assertThat(findPayments(2, request)).containsExactly(SECOND_LEG);
    assertThat(findPayments(3, request)).isEmpty();
  }

  @Test
  void findsOnlyAppliedTransfersToTheCallerUnderThePayersIds() throws Exception {
    assertThat(findPayments(1, createIdRequest(4).setPayingBank(0))).containsExactly(FIRST_LEG);
    assertThat(findPayments(2, createIdRequest(4).setPayingBank(0))).isEmpty();
  }

  @Test
  void findsThePaymentsOfManyBlocksInOneCall() throws Exception {
    Credentials payer = gateways.getGateway(3);
    try (var stream = new RawStream(cluster.network, 0, payer)) {
      for (int number = 0; number < BULK_COUNT; number += 100) {
        stream.submitGroup(
            gateways.signGroup(
                payer,
                number,
                Collections.nCopies(100, new Operation.Cancel()).toArray(Operation[]::new)));
      }
    }
    assertThat(findPayments(3, createIdRequest(Limits.MAXIMUM_REQUEST_ENTRY_COUNT)))
        .hasSize(BULK_COUNT)
        .doesNotHaveDuplicates();
  }

  /** Ids 0 to 2 are in three blocks, and the time of a part ends at the given clock reading. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 8, 9, 10})
  void namesEachKeyThatAPartialAnswerHasNotSearched(int timelyReadingCount) {
    var request = createIdRequest(4).setAcceptsPartialAnswer(true).build();

    var response = runSlowSearch(request, timelyReadingCount);

    List<EntryContent> payments = List.of(FIRST_LEG, UNFUNDED, DUPLICATE);
    assertThat(response.getUnansweredIndexesList()).doesNotContain(0);
    assertThat(listReceipts(response.getBlocksList()))
        .map(Receipt::content)
        .containsExactlyElementsOf(
            IntStream.range(0, payments.size())
                .filter(index -> !response.getUnansweredIndexesList().contains(index))
                .mapToObj(payments::get)
                .toList());
  }

  @Test
  void answersInPartsOnlyACallerThatAcceptsThem() {
    var request = createIdRequest(4).setReferences(encodeReferences(FORWARDED));

    var whole = runSlowSearch(request.build(), 1);
    var part = runSlowSearch(request.setAcceptsPartialAnswer(true).build(), 1);

    assertThat(whole.getUnansweredIndexesList()).isEmpty();
    assertThat(listReceipts(whole.getBlocksList())).hasSize(3);
    assertThat(part.getUnansweredIndexesList()).containsExactly(1, 2, 3, 4);
  }

  /** The response would be empty, and the decoded ids alone exceed a quarter of the memory. */
  @Test
  void chargesAnIncompleteSearchToItsCall() throws Exception {
    var request = createIdRequest(Limits.MAXIMUM_REQUEST_ENTRY_COUNT).build();
    try (var server =
        GatewayServer.start(
            cluster.getHost(0), "127.0.0.1:0", 32, () -> 1L << 30, () -> 640 << 10)) {
      var channel =
          RawStream.createChannel(
              cluster.network.banks().getFirst(),
              TlsIdentity.SERVER_NAME,
              "127.0.0.1:" + server.getPort());
      try {
        var stub = RawStream.createStub(channel, cluster.network, 0, gateways.getGateway(2));

        assertThatThrownBy(() -> stub.findPayments(request))
            .hasMessageContaining("RESOURCE_EXHAUSTED: bank 2 has too many incomplete");
        // Each of these needs a third of the limit, which the end of its call frees.
        for (int count = 0; count < 10; count++) {
          assertThat(stub.findPayments(createIdRequest(1_100).build()).getBlocksList()).isEmpty();
        }
      } finally {
        channel.shutdownNow();
      }
    }
  }

  /** The call is then charged only for the bytes of its response. */
  @Test
  void releasesASearchWhoseResponseIsUnread() throws Exception {
    long earlierCount = countLiveInstances(PaymentFinder.class);
    var bank = cluster.network.banks().getFirst();
    var channel =
        RawStream.createChannelBuilder(bank, TlsIdentity.SERVER_NAME, bank.gatewayAddress())
            .flowControlWindow(16)
            .build();
    try {
      var stub = RawStream.createStub(channel, cluster.network, 0, gateways.getGateway(0));
      // The first call can precede the settings that have the window.
      stub.findPayments(createIdRequest(0).build());
      var call =
          stub.getChannel()
              .newCall(GatewayServiceGrpc.getFindPaymentsMethod(), CallOptions.DEFAULT);
      var responseHeaders = new CompletableFuture<Metadata>();
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onHeaders(Metadata headers) {
              responseHeaders.complete(headers);
            }
          },
          new Metadata());
      call.sendMessage(createIdRequest(4).build());
      call.halfClose();
      responseHeaders.get();

      TestNetwork.waitUntil(
          "the release of the search",
          () -> countLiveInstances(PaymentFinder.class) <= earlierCount);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void readsATransferByAnIdOfTheCallersBank() throws Exception {
    var request =
        Wire.GetTransferRequest.newBuilder().setId(WireCodec.encodeValue(DUPLICATE.id())).build();
    try (var admin = new RawStream(cluster.network, 0, gateways.getAdmin(0));
        var payee = new RawStream(cluster.network, 0, gateways.getGateway(1))) {
      var response = admin.stub.getTransfer(request);
      assertThat(response.getReason())
          .isEqualTo(Wire.RejectionReason.REJECTION_REASON_DUPLICATE_REPAYMENT);
      assertThat(WireCodec.decodeValue(response.getReceipt(), Receipt::read).content())
          .isEqualTo(DUPLICATE);
      assertThat(payee.stub.getTransfer(request).getReceipt()).isEmpty();
      assertThatThrownBy(
              () ->
                  admin.stub.getTransfer(
                      request.toBuilder().setId(ByteString.copyFromUtf8("short")).build()))
          .hasMessageContaining("INVALID_ARGUMENT: id has 5 bytes");
    }
  }

  @Test
  void refusesInvalidRequests() {
    assertThatThrownBy(
            () -> findPayments(0, createIdRequest(Limits.MAXIMUM_REQUEST_ENTRY_COUNT + 1)))
        .hasMessageContaining("INVALID_ARGUMENT: ids has 65552 bytes");
    assertThatThrownBy(
            () ->
                findPayments(0, createIdRequest(1).setReferences(ByteString.copyFromUtf8("short"))))
        .hasMessageContaining("INVALID_ARGUMENT: references has 5 bytes");
    assertThatThrownBy(
            () ->
                findPayments(
                    0, createIdRequest(0).setIds(WireCodec.encodeValue(EntryId.ofSequence(1)))))
        .hasMessageContaining("is no payment id");
    assertThatThrownBy(() -> findPayments(0, createIdRequest(1).setPayingBank(-1)))
        .hasMessageContaining("paying_bank is 4294967295");
    try (var stream = new RawStream(cluster.network, 0, gateways.getGateway(0))) {
      assertThatThrownBy(
              () ->
                  GatewayServiceGrpc.newBlockingV2Stub(stream.channel)
                      .findPayments(createIdRequest(1).build()))
          .hasMessageContaining("UNAUTHENTICATED");
    }
  }

  private static List<EntryContent> findPayments(int bank, Wire.FindPaymentsRequest.Builder request)
      throws StatusException {
    try (var stream = new RawStream(cluster.network, 0, gateways.getGateway(bank))) {
      List<Receipt> receipts =
          listReceipts(stream.stub.findPayments(request.build()).getBlocksList());
      receipts.forEach(receipt -> receipt.verify(cluster.getHost(0).getHead().history()));
      return receipts.stream().map(Receipt::content).toList();
    }
  }

  /** The histogram follows a full garbage collection. */
  private static long countLiveInstances(Class<?> type) {
    try {
      Object histogram =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {null},
                  new String[] {String[].class.getName()});
      return histogram
          .toString()
          .lines()
          .filter(line -> line.endsWith(" " + type.getName()))
          .mapToLong(line -> Long.parseLong(line.strip().split(" +", 3)[1]))
          .sum();
    } catch (JMException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** The clock jumps by an hour after {@code timelyReadingCount} readings. */
  private static Wire.FindPaymentsResponse runSlowSearch(
      Wire.FindPaymentsRequest request, int timelyReadingCount) {
    var host = cluster.getHost(0);
    var chain = new ChainAccess(host);
    var caller = gateways.getGateway(0);
    var readingCount = new AtomicInteger();
    var search =
        new PaymentQueries(host, new ReplicaViews(host), chain, new BranchRegistry(chain))
            .startSearch(
                request,
                new Principal(caller.gatewayId(), host.getGatewayKeys().getKey(caller.gatewayId())),
                () -> readingCount.incrementAndGet() > timelyReadingCount ? 3_600_000 : 0);
    return Stream.generate(search::runStep).filter(Objects::nonNull).findFirst().orElseThrow();
  }

  private static Wire.FindPaymentsRequest.Builder createIdRequest(int idCount) {
    List<EntryId> ids = IntStream.range(0, idCount).mapToObj(TestNetwork::createPaymentId).toList();
    return Wire.FindPaymentsRequest.newBuilder()
        .setIds(ByteString.copyFrom(WireCodec.encodeValues(ids)));
  }

  private static ByteString encodeReferences(UUID... references) {
    var writer = new ByteWriter();
    for (UUID reference : references) {
      writer
          .writeLong(reference.getMostSignificantBits())
          .writeLong(reference.getLeastSignificantBits());
    }
    return ByteString.copyFrom(writer.toBytes());
  }

  private static EntryContent createPayment(
      int bank, long number, int creditBank, long amount, UUID reference) {
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(bank, 0), Ids.createAccountId(creditBank, 1), amount, reference);
    return TestNetwork.createPayment(Ids.createGatewayId(bank, 1), number, transfer);
  }
}
