package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.FeedVerifier;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * A recovery leaves the 7 seats of banks 4 to 10, of which 2 may be faulty. Bank 0 is excluded, and
 * pays bank 4. Replica 5 supplies the feeds, because replica 4 is down.
 */
@Timeout(60)
class FeedDispositionTest {
  private static final long ROUND_TRIP_MILLIS = 200;
  private static final List<Integer> SEATS = IntStream.rangeClosed(4, 10).boxed().toList();

  private final MockFeedTransport replicas =
      new MockFeedTransport(11) {
        @Override
        public ReceiptCall submitReceipt(int bank, Wire.SubmitReceiptRequest request) {
          receiptCallCount++;
          ReceiptCall call = super.submitReceipt(bank, request);
          long answerMillis = getTimeMillis() + ROUND_TRIP_MILLIS;
          return timeoutMillis -> {
            if (silentReceiptBanks.contains(bank) || getTimeMillis() < answerMillis) {
              advanceTime(timeoutMillis);
              return null;
            }
            return call.pollResponse(timeoutMillis);
          };
        }
      };

  private final Set<Integer> silentReceiptBanks = new HashSet<>();
  private final List<EventFeed.Batch> batches = new ArrayList<>();
  private int receiptCallCount;

  FeedDispositionTest() {
    replicas.answersReceipts = true;
    replicas.stoppedBanks.add(4);
    replicas.banksWithoutReceipts.add(4);
  }

  @ParameterizedTest
  @CsvSource({"0, SAVED", "0, FINAL", "4, SAVED", "4, FINAL"})
  void reportsNoPaidTransferAsRevertedIfAllFaultyReplicasOmitItsReceipt(int bank, FeedMode mode)
      throws Exception {
    Receipt displaced = displaceBlocks(1).getFirst();
    Receipt current = replicas.chain.executeEntry(displaced.content());
    replicas.chain.certifyCheckpoint();
    replicas.banksOmittingCurrentReceipts.addAll(List.of(5, 6));
    serveReversals(5, List.of(replicas.createWithdrawal(displaced)));

    readUntil(openFeed(bank, mode), batch -> !batch.reversals().isEmpty());

    assertThat(listReversals())
        .map(ReversalProof::current)
        .map(EventId::of)
        .containsExactly(EventId.of(current));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void reportsAReversalOnlyOnceMoreReplicasThanMayBeFaultyAgree(int bank) throws Exception {
    var withdrawal = replicas.createWithdrawal(displaceBlocks(1).getFirst());
    List.of(5, 6).forEach(supplier -> serveReversals(supplier, List.of(withdrawal)));
    replicas.stoppedBanks.addAll(List.of(7, 8, 9, 10));
    silentReceiptBanks.addAll(List.of(7, 8, 9, 10));
    EventFeed feed = openFeed(bank, FeedMode.SAVED);
    assertThatThrownBy(feed::readBatch).isExactlyInstanceOf(UnavailableException.class);

    silentReceiptBanks.remove(10);

    assertThat(feed.readBatch().reversals())
        .map(ReversalProof::getDisposition)
        .containsExactly(Disposition.REVERTED);
  }

  @Test
  void acceptsTheAnswerOfItsOwnReplicaAlone() throws Exception {
    serveReversals(5, List.of(replicas.createWithdrawal(displaceBlocks(1).getFirst())));
    replicas.banksWithoutReceipts.clear();
    silentReceiptBanks.addAll(SEATS.subList(1, SEATS.size()));

    assertThat(openFeed(4, FeedMode.SAVED).readBatch().reversals()).hasSize(1);
  }

  @Test
  void callsNoOtherReplicaForProvenDispositions() throws Exception {
    Receipt displaced = displaceBlocks(1).getFirst();
    var current = MockFeedTransport.encodeReceipt(replicas.chain.executeEntry(displaced.content()));
    serveReversals(5, List.of(replicas.createWithdrawal(displaced).addCurrent(current)));

    assertThat(openFeed(0, FeedMode.SAVED).readBatch().reversals()).hasSize(1);
    assertThat(receiptCallCount).isZero();
  }

  /** The ledger has forgotten the replayed transfer, and a cancel has then used its key. */
  @Test
  void takesNoLaterUseOfTheKeyForTheCurrentReceipt() throws Exception {
    Receipt displaced = displaceBlocks(1).getFirst();
    replicas.chain.executeEntry(displaced.content());
    MockChain later = replicas.chain.copyBranch();
    later.moveHorizon(Instant.EPOCH);
    var cancel =
        new EntryContent(MockChain.GATEWAY_ID, displaced.content().id(), new Operation.Cancel());
    later.appendBlock(cancel, Outcome.CANCELLED);
    var current = MockFeedTransport.encodeReceipt(later.findReceipt(0));
    serveReversals(5, List.of(replicas.createWithdrawal(displaced).addCurrent(current)));

    assertThat(openFeed(4, FeedMode.SAVED).readBatch().reversals())
        .map(ReversalProof::getDisposition)
        .containsExactly(Disposition.REPLAYED);
  }

  /** Each feed is closed after one batch, as behind a load balancer. */
  @Test
  void deliversALargeBatchInPartsThatAnyFeedContinues() throws Exception {
    List<Receipt> displaced = createDisplacedBlock(100);
    var withdrawal = replicas.createWithdrawal(displaced.getFirst());
    withdrawal.getReceiptsBuilder().clearResults();
    for (Receipt receipt : displaced) {
      withdrawal
          .getReceiptsBuilder()
          .addResults(
              WireCodec.encodeResult(
                  WireCodec.encodeValue(receipt.content()),
                  Outcome.APPLIED,
                  receipt.leafIndex(),
                  receipt.resultsPath()));
    }
    serveReversals(5, List.of(withdrawal));
    var cursor = Wire.EventCursor.getDefaultInstance();

    while (listReversals().size() < displaced.size()) {
      try (EventFeed feed = openFeed(4, FeedMode.SAVED, cursor)) {
        cursor = readUntil(feed, _ -> true).cursor();
      }
    }

    assertThat(batches).hasSizeGreaterThan(1).noneMatch(EventFeed.Batch::mayRepeat);
    assertThat(listReversals())
        .map(EventId::of)
        .containsExactlyElementsOf(displaced.stream().map(EventId::of).toList());
  }

  @Test
  void confirmsTheReversalsOfSeveralBlocksInOneRoundTrip() throws Exception {
    serveReversals(5, displaceBlocks(100).stream().map(replicas::createWithdrawal).toList());
    silentReceiptBanks.add(6);
    replicas.pollMillis = 0;
    EventFeed feed =
        new EventFeed(
            replicas,
            () -> SEATS.subList(1, SEATS.size()),
            createTracker(0, Wire.EventCursor.getDefaultInstance()),
            FeedMode.SAVED);
    IntStream.range(0, 100).forEach(_ -> replicas.queueBatches());

    readUntil(feed, _ -> listReversals().size() == 100);

    assertThat(replicas.getTimeMillis()).isLessThan(10 * ROUND_TRIP_MILLIS);
  }

  /** Each block of a displaced branch has a certificate, and so can be presented as a tip. */
  @Test
  void marksARepeatAfterAReplicaHasEvictedItsSegment() throws Exception {
    List<Receipt> displaced = displaceBlocks(FeedVerifier.MAXIMUM_UNLISTED_SEGMENT_COUNT + 1);
    var withdrawal = replicas.createWithdrawal(displaced.getFirst());
    serveReversals(5, List.of(withdrawal));
    EventFeed feed = openFeed(4, FeedMode.SAVED);
    assertThat(readUntil(feed, batch -> !batch.reversals().isEmpty()).mayRepeat()).isFalse();
    var tips = displaced.listIterator(1);
    replicas.edits.put(
        5,
        batch -> {
          if (tips.hasNext()) {
            BlockProof tip = tips.next().blockProof();
            batch.getPassedBlockBuilder().setBlockProof(WireCodec.encodeValue(tip));
            batch
                .getCursorBuilder()
                .addSegmentsBuilder()
                .setTipHash(WireCodec.encodeValue(tip.header().computeId().hash()));
          }
          return batch;
        });
    var cursor = readUntil(feed, _ -> !tips.hasNext()).cursor();

    serveReversals(5, List.of(withdrawal));
    var repeat = openFeed(4, FeedMode.SAVED, cursor).readBatch();

    assertThat(repeat.reversals()).hasSize(1);
    assertThat(repeat.mayRepeat()).isTrue();
  }

  /** The decision lists block 1 in the first segment, and the second segment is its child. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksARepeatUnderTheTipOfAnotherListedSegment(boolean isOwnTipFirst) throws Exception {
    Receipt displaced = replicas.chain.executeEntry(createPayment(0));
    BlockProof child = replicas.chain.executeEntry(createPayment(1)).blockProof();
    BlockHeader header = displaced.blockProof().header();
    var descendant =
        new BlockProof.Descendant(child.header(), replicas.chain.buildHistory(2).getPath(1));
    var underChild =
        new Receipt(
            displaced.content(),
            Outcome.APPLIED,
            0,
            List.of(),
            new BlockProof(header, descendant, child.certificate()));
    replicas.chain.listedSegments =
        List.of(
            new DisplacedSegment(header.computeId(), 0, 0, true),
            new DisplacedSegment(child.header().computeId(), 1, 0, true));
    replicas.chain.recoverFromFork(0);
    serveReversals(5, List.of(replicas.createWithdrawal(isOwnTipFirst ? displaced : underChild)));
    var cursor = openFeed(4, FeedMode.SAVED).readBatch().cursor();

    serveReversals(5, List.of(replicas.createWithdrawal(isOwnTipFirst ? underChild : displaced)));
    var repeat = openFeed(4, FeedMode.SAVED, cursor).readBatch();

    assertThat(repeat.reversals()).hasSize(1);
    assertThat(repeat.mayRepeat()).isTrue();
  }

  /** Returns the receipts of {@code blockCount} blocks, which a recovery has displaced. */
  private List<Receipt> displaceBlocks(int blockCount) {
    List<Receipt> displaced =
        IntStream.range(0, blockCount)
            .mapToObj(number -> replicas.chain.executeEntry(createPayment(number)))
            .toList();
    replicas.chain.recoverFromFork(0);
    return displaced;
  }

  /** Returns the receipts of one displaced block. */
  private List<Receipt> createDisplacedBlock(int entryCount) {
    List<EntryContent> contents =
        IntStream.range(0, entryCount).mapToObj(FeedDispositionTest::createPayment).toList();
    MerkleTree tree =
        MerkleTree.fromLeafHashes(
            contents.stream().map(content -> content.hashResult(Outcome.APPLIED)).toList());
    BlockHeader header =
        new BlockHeader(
            replicas.getHistory().getChainId(),
            0,
            Instance.MAIN,
            1,
            1,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            tree.getRoot(),
            entryCount,
            Digest.ZERO,
            entryCount,
            0,
            BlockHeader.CURRENT_RULES,
            0,
            Horizon.ZERO);
    var certificate =
        replicas.chain.certifyStatement(Statement.forBlock(StatementKind.COMMIT, header));
    var proof = new BlockProof(header, null, certificate);
    replicas.chain.recoverFromFork(0);
    return IntStream.range(0, entryCount)
        .mapToObj(
            index ->
                new Receipt(
                    contents.get(index), Outcome.APPLIED, index, tree.getPath(index), proof))
        .toList();
  }

  private static EntryContent createPayment(int number) {
    return MockChain.createContent(
        number,
        new Operation.Transfer(
            Ids.createAccountId(0, 1), Ids.createAccountId(4, 1), 7, MockChain.NO_REFERENCE));
  }

  /** The batches of {@code bank} have these in turn, and then the last one again. */
  private void serveReversals(int bank, List<Wire.DisplacedBlock.Builder> withdrawals) {
    var next = withdrawals.iterator();
    replicas.edits.put(
        bank, batch -> batch.setDisplaced(next.hasNext() ? next.next() : withdrawals.getLast()));
  }

  private EventFeed openFeed(int bank, FeedMode mode) {
    return openFeed(bank, mode, Wire.EventCursor.getDefaultInstance());
  }

  private EventFeed openFeed(int bank, FeedMode mode, Wire.EventCursor cursor) {
    return new EventFeed(replicas, () -> SEATS, createTracker(bank, cursor), mode);
  }

  private FeedTracker createTracker(int bank, Wire.EventCursor cursor) {
    return new FeedTracker(cursor, replicas.getHistory(), bank, new Random(1));
  }

  private EventFeed.Batch readUntil(EventFeed feed, Predicate<EventFeed.Batch> condition)
      throws InterruptedException {
    do {
      assertThat(batches).hasSizeLessThan(1_000);
      batches.add(feed.readBatch());
    } while (!condition.test(batches.getLast()));
    return batches.getLast();
  }

  private List<ReversalProof> listReversals() {
    return batches.stream().flatMap(batch -> batch.reversals().stream()).toList();
  }
}
