package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.node.TestNetwork.createPaymentId;
import static org.zinnia.node.gateway.Gateways.createTransfer;
import static org.zinnia.node.gateway.SubmitMessages.listReceipts;
import static org.zinnia.node.gateway.SubmitMessages.listRefusals;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.Credentials;
import org.zinnia.client.grpc.PackedResults;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** Groups and repeated ids, as a program without the client library sends them. */
@Timeout(120)
class SubmitStreamTest {
  private static final Operation CANCEL = new Operation.Cancel();
  private static final Operation TRANSFER = createTransfer(0, 1, 1);

  private TestCluster cluster;
  private Gateways gateways;
  private Credentials payer;
  private RawStream stream;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    gateways = new Gateways(cluster.network);
    payer = gateways.getGateway(0);
    stream = new RawStream(cluster.network, 0, payer);
  }

  @AfterEach
  void stopCluster() {
    stream.close();
    cluster.close();
  }

  @Test
  void givesEachEntryOfTheLargestGroupItsOwnReceipt() throws Exception {
    Operation[] operations = repeatOperation(TRANSFER, Group.MAXIMUM_ITEM_COUNT);
    operations[1] = createTransfer(0, 1, TestNetwork.OPENING_BALANCE);
    operations[2] = CANCEL;
    List<Receipt> receipts =
        listReceipts(stream.submitGroup(gateways.signGroup(payer, 0, operations)));
    assertThat(receipts).map(receipt -> receipt.content().operation()).containsExactly(operations);
    assertThat(receipts)
        .map(Receipt::outcome)
        .startsWith(
            Outcome.APPLIED,
            Outcome.REJECTED_INSUFFICIENT_FUNDS,
            Outcome.CANCELLED,
            Outcome.APPLIED);
    receipts.forEach(receipt -> receipt.verify(cluster.getHost(0).getHead().history()));
  }

  /** A gateway returns only to a replica that reports a short wait. */
  @Test
  void reportsNoWaitThatAGatewayOfAnotherBankClaims() throws Exception {
    Credentials foreignGateway = gateways.getGateway(1);
    try (var foreignStream = new RawStream(cluster.network, 0, foreignGateway)) {
      for (int number = 0; number < 30; number++) {
        Group group = gateways.signGroup(foreignGateway, number, CANCEL);
        foreignStream.call.write(
            SubmitMessages.createRequest(List.of(group)).setWaitMillis(Integer.MAX_VALUE).build());
        foreignStream.readAnswer();

        var status = stream.stub.getStatus(Wire.GetStatusRequest.getDefaultInstance());
        assertThat(status.getCallerWaitMillis()).isZero();
      }
    }
  }

  @Test
  void answersTheRepeatOfAnotherGatewayWithoutABatch() throws Exception {
    Credentials sibling = gateways.registerGateway(cluster, 0, 2, 0);
    List<Receipt> originals =
        listReceipts(stream.submitGroup(gateways.signGroup(payer, 0, TRANSFER, TRANSFER)));
    try (var second = new RawStream(cluster.network, 0, sibling)) {
      var answers = second.submitGroup(gateways.signGroup(sibling, 0, TRANSFER, CANCEL));
      assertThat(listReceipts(answers))
          .map(Receipt::content)
          .isEqualTo(originals.stream().map(Receipt::content).toList());
      assertThat(answers.getBlocksList())
          .flatMap(Wire.BlockReceipts::getResultsList)
          .map(Wire.EntryResult::getConflict)
          .containsExactly(false, true);
    }
    assertThat(listSkips()).isEmpty();
  }

  @Test
  void givesTheFirstReceiptToEveryStreamThatWaitsForAnId() throws Exception {
    Credentials sibling = gateways.registerGateway(cluster, 0, 2, 0);
    List<Credentials> senders = List.of(payer, payer, sibling, sibling);
    List<RawStream> streams =
        senders.stream().map(sender -> new RawStream(cluster.network, 0, sender)).toList();
    try {
      for (int number = 0; number < 20; number++) {
        for (int index = 0; index < senders.size(); index++) {
          streams
              .get(index)
              .sendGroups(List.of(gateways.signGroup(senders.get(index), number, TRANSFER)));
        }
        Set<EntryContent> contents = new HashSet<>();
        for (RawStream waiting : streams) {
          contents.add(listReceipts(waiting.readAnswer()).getFirst().content());
        }
        assertThat(contents)
            .singleElement()
            .extracting(EntryContent::id)
            .isEqualTo(createPaymentId(number));
      }
    } finally {
      streams.forEach(RawStream::close);
    }
    assertThat(listSkips()).isEmpty();
  }

  @Test
  void answersEachOfSeveralSimultaneousRepeatsOfAUsedId() throws Exception {
    Group group = gateways.signGroup(payer, 0, TRANSFER);
    stream.submitGroup(group);
    stream.sendGroups(List.of(group, group, group));
    assertThat(listIds(stream.readAnswers(3))).containsExactly(0L, 0L, 0L);
  }

  @Test
  void givesTheFirstReceiptToAnEntryThatItsBlockSkips() throws Exception {
    stream.sendGroups(
        List.of(gateways.signGroup(payer, 0, TRANSFER), gateways.signGroup(payer, 0, CANCEL)));
    var answers = stream.readAnswers(2);
    assertThat(listReceipts(answers))
        .map(Receipt::outcome)
        .containsExactly(Outcome.APPLIED, Outcome.APPLIED);
    assertThat(listSkips()).containsExactly(Outcome.SKIPPED_ID_USED);
  }

  /** Four streams on two replicas send random, overlapping groups of transfers and cancels. */
  @Test
  void answersEachEntryOnceAndGivesEachIdOneResult() throws Exception {
    Credentials sibling = gateways.registerGateway(cluster, 0, 2, 0);
    List<Credentials> senders = List.of(payer, payer, sibling, sibling);
    List<RawStream> streams =
        IntStream.range(0, 4)
            .mapToObj(index -> new RawStream(cluster.network, index / 3, senders.get(index)))
            .toList();
    var random = new Random(1);
    Map<EntryId, Receipt> results = new HashMap<>();
    try {
      for (int round = 1; round <= 60; round++) {
        List<List<Long>> sentNumbers = new ArrayList<>();
        for (int index = 0; index < streams.size(); index++) {
          Group[] groups = new Group[1 + random.nextInt(6)];
          for (int position = 0; position < groups.length; position++) {
            Operation[] operations =
                repeatOperation(random.nextInt(4) == 0 ? CANCEL : TRANSFER, 1 + random.nextInt(3));
            groups[position] =
                gateways.signGroup(
                    senders.get(index), 20L * round + random.nextInt(25), operations);
          }
          streams.get(index).sendRound(round, groups);
          sentNumbers.add(
              Stream.of(groups)
                  .flatMap(group -> group.items().stream())
                  .map(item -> item.id().low())
                  .toList());
        }
        for (int index = 0; index < streams.size(); index++) {
          var answers = streams.get(index).readAnswers(sentNumbers.get(index).size());
          List<Long> answeredNumbers = new ArrayList<>(listIds(answers));
          answers
              .getRefusalsList()
              .forEach(refusal -> answeredNumbers.addAll(SubmitMessages.listNumbers(refusal)));
          assertThat(answeredNumbers).containsExactlyInAnyOrderElementsOf(sentNumbers.get(index));
          for (Receipt receipt : listReceipts(answers)) {
            Receipt first = results.computeIfAbsent(receipt.content().id(), _ -> receipt);
            assertThat(receipt.withBlockProof(first.blockProof())).isEqualTo(first);
          }
        }
      }
    } finally {
      streams.forEach(RawStream::close);
    }
    long appliedCount =
        results.values().stream().filter(receipt -> receipt.outcome() == Outcome.APPLIED).count();
    assertThat(appliedCount).isPositive();
    cluster.waitForBalance(
        0, Ids.createAccountId(1, 1), TestNetwork.OPENING_BALANCE + appliedCount);
  }

  @Test
  void keepsTheEqualIdsOfTwoBanksApart() throws Exception {
    stream.submitGroup(gateways.signGroup(payer, 0, TRANSFER));
    Credentials other = gateways.getGateway(1);
    try (var second = new RawStream(cluster.network, 0, other)) {
      assertThat(listReceipts(second.submitGroup(gateways.signGroup(other, 0, CANCEL))))
          .map(Receipt::outcome)
          .containsExactly(Outcome.CANCELLED);
    }
  }

  @Test
  void refusesTheNewIdsOfAMixedGroupAndOfItsRound() throws Exception {
    stream.submitGroup(gateways.signGroup(payer, 1, TRANSFER));
    stream.submitGroup(gateways.signGroup(payer, 4, TRANSFER));
    stream.sendRound(
        1,
        gateways.signGroup(payer, 0, TRANSFER, TRANSFER),
        gateways.signGroup(payer, 2, TRANSFER));
    var answers = stream.readAnswers(3);
    assertThat(listRefusals(answers)).containsExactly("0 MIXED_GROUP", "2 MIXED_GROUP");
    assertThat(answers.getRefusalsList())
        .allMatch(refusal -> refusal.getRetryable() && refusal.getRetryAfterMillis() == 0);
    assertThat(listIds(answers)).containsExactly(1L);

    stream.sendRound(1, gateways.signGroup(payer, 3, TRANSFER, TRANSFER));
    answers = stream.readAnswers(2);
    assertThat(listRefusals(answers)).containsExactly("3 MIXED_GROUP");
    assertThat(listIds(answers)).containsExactly(4L);

    stream.sendRound(
        2,
        gateways.signGroup(payer, 0, TRANSFER),
        gateways.signGroup(payer, 2, TRANSFER, TRANSFER));
    assertThat(listIds(stream.readAnswers(3))).containsExactly(0L, 2L, 3L);
    assertThat(listSkips()).isEmpty();
  }

  @Test
  void batchesAGroupWithFewRepeatsAndAnswersThemWithTheirFirstReceipts() throws Exception {
    Receipt first =
        listReceipts(stream.submitGroup(gateways.signGroup(payer, 7, CANCEL))).getFirst();
    Operation[] cancels = repeatOperation(CANCEL, 17);

    stream.sendRound(1, gateways.signGroup(payer, 0, cancels));
    var answers = stream.readAnswers(17);

    assertThat(listRefusals(answers)).isEmpty();
    assertThat(listReceipts(answers))
        .hasSize(17)
        .filteredOn(receipt -> receipt.blockProof().header().equals(first.blockProof().header()))
        .map(Receipt::content)
        .containsExactly(first.content());
    assertThat(listSkips()).hasSize(1);
  }

  @Test
  void batchesNoRepeatOfAnEntryThatCanStillBeRefused() throws Exception {
    stream.submitGroup(gateways.signGroup(payer, 100, repeatOperation(CANCEL, 64)));
    Group original = gateways.signGroup(payer, 0, TRANSFER);

    stream.sendGroups(
        List.of(
            gateways.signItems(payer, 0, new Horizon(9, 0), original.items()),
            gateways.signGroup(payer, 0, TRANSFER, TRANSFER)));

    assertThat(listRefusals(stream.readAnswers(3)))
        .containsExactlyInAnyOrder("0 WRONG_HORIZON", "0 EXPIRED", "1 MIXED_GROUP");
  }

  @Test
  void packsTheResultsOfNewAndOfRepeatedIds() throws Exception {
    Operation[] cancels = repeatOperation(CANCEL, 256);
    var request =
        SubmitMessages.createRequest(List.of(gateways.signGroup(payer, 0, cancels)))
            .setWithPackedResults(true)
            .build();
    stream.submitGroup(gateways.signGroup(payer, 1_000, CANCEL));

    try (var packed = new RawStream(cluster.network, 0, payer)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        packed.call.write(request);
        var response = packed.call.read();
        while (response.getBlocksCount() == 0) {
          response = packed.call.read();
        }
        var block = response.getBlocks(0);
        var proof = WireCodec.decodeValue(block.getBlockProof(), BlockProof::read);

        assertThat(block.getSerializedSize()).isLessThan(256 * 80);
        assertThat(PackedResults.verifyReceipts(block, proof, _ -> true))
            .hasSize(256)
            .allSatisfy(
                receipt -> ByteReader.decode(receipt.encode(), Receipt::read).verifyInclusion());
        assertThat(PackedResults.verifyReceipts(block, proof, content -> content.id().low() == 9))
            .singleElement()
            .satisfies(Receipt::verifyInclusion);
        byte[] altered = block.getPackedResults().toByteArray();
        altered[altered.length - 1] = Outcome.APPLIED.getCode();
        var forged = block.toBuilder().setPackedResults(ByteString.copyFrom(altered)).build();
        assertThatThrownBy(() -> PackedResults.verifyReceipts(forged, proof, _ -> true))
            .hasMessageContaining("not in the block");
      }
    }
  }

  @Test
  void answersLookupIdsOnlyWithTheReceiptsOfTheCallersBank() throws Exception {
    stream.submitGroup(gateways.signGroup(payer, 0, TRANSFER));
    var request =
        SubmitMessages.createRequest(List.of())
            .setLookupIds(WireCodec.encodeValue(createPaymentId(0)))
            .build();

    stream.call.write(request);
    var response = stream.call.read();
    while (response.getBlocksCount() == 0) {
      response = stream.call.read();
    }
    assertThat(SubmitMessages.listPackedReceipts(response))
        .map(receipt -> receipt.content().operation())
        .containsExactly(TRANSFER);

    try (var other = new RawStream(cluster.network, 0, gateways.getGateway(1))) {
      other.call.write(request);
      do {
        response = other.call.read();
        assertThat(response.getBlocksList()).isEmpty();
      } while (response.getMissingIds().isEmpty());
      assertThat(response.getMissingIds()).isEqualTo(request.getLookupIds());
    }
    assertClosed(
        request.toBuilder().setLookupIds(ByteString.copyFrom(new byte[17])).build(),
        TlsIdentity.SERVER_NAME,
        "INVALID_ARGUMENT",
        "lookup_ids has 17 bytes");
  }

  @Test
  void keepsNoOrderAfterARequestWithoutARound() throws Exception {
    stream.submitGroup(gateways.signGroup(payer, 1, TRANSFER));
    stream.sendRound(1, gateways.signGroup(payer, 0, TRANSFER, TRANSFER));
    assertThat(listRefusals(stream.readAnswers(2))).containsExactly("0 MIXED_GROUP");

    stream.sendRound(0, gateways.signGroup(payer, 2, TRANSFER));

    assertThat(listIds(stream.readAnswers(1))).containsExactly(2L);
  }

  @Test
  void treatsAnIdOfAnUncommittedBatchAsARepeat() throws Exception {
    stream.sendGroups(
        List.of(
            gateways.signGroup(payer, 0, TRANSFER),
            gateways.signGroup(payer, 0, TRANSFER, TRANSFER)));
    var answers = stream.readAnswers(3);
    assertThat(listRefusals(answers)).containsExactly("1 MIXED_GROUP");
    assertThat(listIds(answers)).containsExactly(0L, 0L);
    assertThat(listSkips()).isEmpty();
  }

  @Test
  void tellsARepeatToRetryIfItsOriginalIsRefused() throws Exception {
    Group valid = gateways.signGroup(payer, 0, TRANSFER);
    Group unsigned =
        new Group(
            0,
            payer.gatewayId(),
            Horizon.ZERO,
            valid.items(),
            Signature.of(new byte[Signature.LENGTH]));
    stream.sendGroups(List.of(unsigned, valid));
    assertThat(listRefusals(stream.readAnswers(2)))
        .containsExactly("0 INVALID_SIGNATURE", "0 EXPIRED");
    assertThat(listIds(stream.submitGroup(valid))).containsExactly(0L);
  }

  @Test
  void refusesAReadOnlyGatewayButAnswersItsRepeats() throws Exception {
    stream.submitGroup(gateways.signGroup(payer, 0, TRANSFER));
    var limits =
        new GatewayLimits(
            1,
            GatewayLimits.Role.READ_ONLY,
            0,
            -1,
            GatewayLimits.NO_LIMIT,
            GatewayLimits.NO_LIMIT,
            0);
    cluster.commitEntry(
        0,
        new EntryContent(
            Ids.createAdminId(0), 0, new Operation.LimitGateway(payer.gatewayId(), limits)));
    stream.sendRound(
        1, gateways.signGroup(payer, 0, TRANSFER, CANCEL), gateways.signGroup(payer, 2, TRANSFER));
    var answers = stream.readAnswers(3);
    assertThat(listIds(answers)).containsExactly(0L);
    assertThat(listRefusals(answers)).containsExactly("1 NOT_AUTHORIZED", "2 MIXED_GROUP");
    assertThat(answers.getRefusals(0).getRetryable()).isFalse();
    assertThat(answers.getRefusals(0).getDetail()).contains("READ_ONLY");
    assertThat(cluster.findReceipt(0, new EntryKey(0, createPaymentId(1)))).isNull();
  }

  @Test
  void takesOnlyAFewCancelsOfASuspendedBankForEachBlock() throws Exception {
    for (int bank = 1; bank < 4; bank++) {
      cluster.commitEntry(
          0,
          new EntryContent(
              Ids.createAdminId(bank), 0, new Operation.ApproveSuspension(0, true, 1)));
    }
    assertThat(listRefusals(stream.submitGroup(gateways.signGroup(payer, 0, TRANSFER, CANCEL))))
        .containsExactly("0 BANK_SUSPENDED", "1 MIXED_GROUP");
    stream.sendGroups(List.of(gateways.signGroup(payer, 0, repeatOperation(CANCEL, 200))));
    var answers = stream.readAnswers(200);
    assertThat(listReceipts(answers)).hasSize(64);
    assertThat(listRefusals(answers)).hasSize(136).allMatch(line -> line.endsWith("EXPIRED"));
  }

  @Test
  void refusesAnImportOnAChainThatNeedsNone() throws Exception {
    var answers =
        stream.submitGroup(
            gateways.signGroup(payer, 0, new Operation.Import(payer.gatewayId(), 0)));
    assertThat(listRefusals(answers)).containsExactly("0 WRONG_IMPORT_PHASE");
  }

  @Test
  void closesTheStreamOfAMalformedRequestAndTakesNoneOfItsGroups() throws Exception {
    Group valid = gateways.signGroup(payer, 0, TRANSFER);
    Group.Item item = new Group.Item(createPaymentId(1), TRANSFER);
    ByteString pair = WireCodec.encodeValue(gateways.signGroup(payer, 1, TRANSFER, TRANSFER));
    byte[] withSequence = pair.toByteArray();
    Arrays.fill(withSequence, Group.HEADER_LENGTH, Group.HEADER_LENGTH + Long.BYTES, (byte) 0);
    ByteString largest =
        WireCodec.encodeValue(gateways.signGroup(payer, 1, repeatOperation(TRANSFER, 256)));
    Map<String, ByteString> suffixesByError =
        Map.of(
            "is malformed",
            pair.substring(0, pair.size() - 1),
            "a group with a sequence number has itemCount=2",
            ByteString.copyFrom(withSequence),
            "group 1 has id " + item.id() + " twice",
            WireCodec.encodeValue(gateways.signItems(payer, 0, Horizon.ZERO, List.of(item, item))),
            "groups has 4097 entries, expected at most 4096",
            ByteString.copyFrom(Collections.nCopies(16, largest)));
    for (var suffix : suffixesByError.entrySet()) {
      var request = SubmitMessages.createRequest(List.of(valid));
      assertClosed(
          request.setGroups(request.getGroups().concat(suffix.getValue())).build(),
          TlsIdentity.SERVER_NAME,
          "INVALID_ARGUMENT",
          suffix.getKey());
    }
    assertThat(listReceipts(stream.submitGroup(gateways.signGroup(payer, 0, CANCEL))))
        .map(Receipt::outcome)
        .containsExactly(Outcome.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(strings = {TlsIdentity.SERVER_NAME, SingleStreamConnection.SERVER_NAME})
  void namesTheUpgradeToAGatewayOfAnEarlierRelease(String serverName) throws Exception {

    var entry =
        Entry.sign(
            cluster.network.genesis().computeChainId(),
            0,
            new EntryContent(payer.gatewayId(), 0, TRANSFER),
            payer.key());
    var entries = ByteString.copyFrom(WireCodec.encodeValues(Collections.nCopies(1_000, entry)));
    assertClosed(
        Wire.SubmitRequest.newBuilder().setLegacyEntries(entries).build(),
        serverName,
        "FAILED_PRECONDITION",
        "upgrade the gateway",
        "zinnia journal import");
    assertClosed(
        Wire.SubmitRequest.newBuilder().setWithFinalProofs(true).build(),
        serverName,
        "format_version=0, expected 4");
    assertClosed(
        SubmitMessages.createRequest(List.of(gateways.signGroup(payer, 0, TRANSFER)))
            .setFormatVersion(5)
            .build(),
        serverName,
        "format_version=5");
    assertThat(listReceipts(stream.submitGroup(gateways.signGroup(payer, 0, CANCEL))))
        .map(Receipt::outcome)
        .containsExactly(Outcome.CANCELLED);
  }

  private void assertClosed(Wire.SubmitRequest request, String serverName, String... expectedTexts)
      throws Exception {
    try (var refused = new RawStream(cluster.network, 0, payer, serverName)) {
      refused.call.write(request);
      assertThatThrownBy(refused::readAnswer).hasMessageContainingAll(expectedTexts);
    }
  }

  /** Returns the skips of the whole log, after a last entry of node 0 has followed its batches. */
  private List<Outcome> listSkips() {
    cluster.commitEntry(0, TestNetwork.createPayment(Ids.createGatewayId(3, 1), 0, CANCEL));
    ChainStore store = cluster.getHost(0).getStore();
    List<Outcome> skips = new ArrayList<>();
    for (long height = 1; height <= store.getCommittedTip().height(); height++) {
      for (byte code : store.getCommittedBlock(height).getOutcomes()) {
        skips.add(Outcome.fromCode(code));
      }
    }
    return skips.stream().filter(Outcome::isSkipped).toList();
  }

  private static List<Long> listIds(Wire.SubmitResponse answers) {
    return listReceipts(answers).stream().map(receipt -> receipt.content().id().low()).toList();
  }

  private static Operation[] repeatOperation(Operation operation, int count) {
    return Collections.nCopies(count, operation).toArray(Operation[]::new);
  }
}
