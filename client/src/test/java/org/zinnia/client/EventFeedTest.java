package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.feed.EventStream;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.FeedVerifier;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** The feed of bank 0, against replicas that stop, lag and lie. */
@Timeout(60)
class EventFeedTest {
  private final MockFeedTransport replicas = new MockFeedTransport();
  private final List<EventFeed.Batch> batches = new ArrayList<>();
  private EventFeed feed = openFeed(Wire.EventCursor.getDefaultInstance());

  @Test
  void deliversEachEventOnceThroughFailoversAndRestarts() throws Exception {
    replicas.addTransfers(2);
    readUntil(batch -> batch.deliveredHeight() == 2);
    for (int bank = 0; bank < 3; bank++) {
      replicas.stoppedBanks.add(bank);
      replicas.addTransfers(2);
      long height = replicas.chain.listExecutions().size();
      var last = readUntil(batch -> batch.deliveredHeight() == height);
      assertThat(last.replicaBank()).isEqualTo(bank + 1);
      assertThat(last.failoverReason()).isEqualTo("replica 0: connection refused");
      assertThat(last.cursor().getHeight()).isEqualTo(2);
      feed = openFeed(Wire.EventCursor.parseFrom(last.cursor().toByteArray()));
    }

    replicas.stoppedBanks.clear();
    replicas.addTransfers(1);
    readUntil(batch -> batch.cursor().getHeight() == 9);

    assertThat(listAmounts()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
    assertThat(batches).noneMatch(EventFeed.Batch::mayRepeat);
  }

  @Test
  void goesBackForAnEventThatAnotherBanksReplicaOmitted() throws Exception {
    replicas.stoppedBanks.add(0);
    replicas.edits.put(1, omitHeight(2));
    replicas.addTransfers(3);
    readUntil(batch -> batch.deliveredHeight() == 3);
    assertThat(listAmounts()).containsExactly(1L, 3L);
    batches.clear();

    replicas.stoppedBanks.clear();
    readUntil(batch -> batch.cursor().getHeight() == 3);

    assertThat(listAmounts()).containsExactly(1L, 2L, 3L);
    assertThat(batches).allMatch(batch -> batch.transfers().isEmpty() || batch.mayRepeat());
    assertThat(feed.readBatch().mayRepeat()).isFalse();
  }

  /** The calls after the failover are the probe, the return to replica 0, and the audit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void findsAnOmissionAlthoughACallToItsOwnReplicaIsSilent(int callOffset) throws Exception {
    replicas.stoppedBanks.add(0);
    replicas.edits.put(1, omitHeight(2));
    replicas.addTransfers(3);
    readUntil(batch -> batch.deliveredHeight() == 3);
    assertThat(listAmounts()).containsExactly(1L, 3L);
    replicas.stoppedBanks.clear();
    replicas.silentCallIndexes.add(replicas.callCount + callOffset);

    // New blocks prevent a stall of the first stream, which would also end the silent call.
    while (!listAmounts().contains(2L)) {
      assertThat(replicas.getTimeMillis()).isLessThan(3 * EventStream.STALL_TIMEOUT_MILLIS);
      replicas.addTransfers(batches.size() % 20 == 0 ? 1 : 0);
      batches.add(feed.readBatch());
    }

    assertThat(replicas.getTimeMillis()).isGreaterThan(EventStream.STALL_TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksAgainWhatItsOwnReplicaSuppliedOnceThatIsProvenFaulty(boolean omitsEvent)
      throws Exception {
    replicas.edits.put(0, omitHeight(omitsEvent ? 2 : -1));
    replicas.addTransfers(3);
    var cursor = readUntil(batch -> batch.cursor().getHeight() == 3).cursor();
    batches.clear();

    replicas.chain.recoverFromFork(3);
    replicas.addTransfers(1);
    feed = openFeed(cursor);
    var last = readUntil(batch -> batch.cursor().getHeight() == 4);

    assertThat(last.replicaBank()).isEqualTo(2);
    assertThat(listAmounts()).isEqualTo(omitsEvent ? List.of(4L, 1L, 2L, 3L, 4L) : List.of(4L));
  }

  @Test
  void goesBackIfARecoveryDisplacesFinalBlocks() throws Exception {
    replicas.stoppedBanks.addAll(List.of(0, 1));
    replicas.addTransfers(3);
    var cursor =
        readUntil(batch -> batch.deliveredHeight() == 3)
            .cursor()
            .getFeedState()
            .getDelivered()
            .getPosition();
    batches.clear();
    replicas.chain.recoverFromFork(1);
    replicas.addTransfers(3);
    replicas.forkHeight = 1;
    feed = openFeed(cursor);

    readUntil(batch -> batch.deliveredHeight() == 4);

    assertThat(listAmounts()).containsExactly(2L, 3L, 4L);
    assertThat(batches.getFirst().mayRepeat()).isTrue();
  }

  @Test
  void keepsTheCursorOnADisplacedBranchWhileAnotherReplicaSuppliesTheWinner() throws Exception {
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    replicas.edits.put(2, batch -> batch.setCursor(batch.getCursorBuilder().clearFinalHeight()));
    List.of(7L, 8L, 9L).forEach(this::creditBankTwo);
    readUntil(batch -> batch.completeHeight() == 3);
    replicas.stoppedBanks.add(2);
    replicas.chain.recoverFromFork(0);
    List.of(10L, 11L).forEach(this::creditBankTwo);
    replicas.forkHeight = 0;

    var first = readUntil(batch -> !batch.transfers().isEmpty());

    assertThat(first.cursor().getHeight()).isEqualTo(3);
    assertThat(first.deliveredHeight()).isEqualTo(1);
    assertThat(first.completeHeight()).isZero();
  }

  @Test
  void marksTheRepeatsOfAReplicaThatUnderstatedTheFinalHeight() throws Exception {
    replicas.stoppedBanks.addAll(List.of(0, 1));
    replicas.edits.put(2, batch -> batch.setCursor(batch.getCursorBuilder().clearFinalHeight()));
    replicas.addTransfers(2);
    var cursor = readUntil(batch -> batch.deliveredHeight() == 2).cursor();
    batches.clear();
    replicas.addTransfers(1);
    replicas.chain.recoverFromFork(3);
    replicas.addTransfers(1);
    replicas.forkHeight = 0;
    feed = openFeed(cursor);

    readUntil(batch -> batch.deliveredHeight() == 2 && !batch.transfers().isEmpty());

    assertThat(listAmounts()).contains(1L, 2L);
    assertThat(batches).allMatch(EventFeed.Batch::mayRepeat);
  }

  @Test
  void continuesAfterAReplicaHasFilledTheCursorWithInventedSegments() throws Exception {
    replicas.edits.put(0, batch -> addSegments(batch, 2048));
    replicas.addTransfers(1);
    readUntil(batch -> batch.deliveredHeight() == 1);
    replicas.stoppedBanks.add(0);
    for (int bank = 1; bank < MockChain.SIZE; bank++) {
      replicas.edits.put(bank, batch -> addSegments(batch, 1));
    }
    replicas.addTransfers(1);

    var last = readUntil(batch -> batch.deliveredHeight() == 2);

    assertThat(listAmounts()).containsExactly(1L, 2L);
    assertThat(last.cursor().getSerializedSize()).isLessThan(65_536);
  }

  @Test
  void withdrawsABranchThatAnotherBanksReplicaLeftWithoutReversals() throws Exception {
    replicas.stoppedBanks.add(2);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    creditBankTwo(7);
    Receipt displaced = readUntil(batch -> batch.deliveredHeight() == 1).transfers().getFirst();
    var displacedHash = WireCodec.encodeValue(displaced.blockProof().header().computeId().hash());
    replicas.chain.recoverFromFork(0);
    creditBankTwo(8);
    creditBankTwo(9);
    // No decision lists the branch, so replica 2 learns of it only from a cursor.
    replicas.onCall =
        (bank, cursor) -> {
          boolean isDisplaced = cursor.getBlockHash().equals(displacedHash);
          replicas.forkHeight = isDisplaced ? 0 : -1;
          if (isDisplaced && bank == 2 && !replicas.stoppedBanks.contains(2)) {
            replicas.edits.put(
                2, batch -> batch.setDisplaced(replicas.createWithdrawal(displaced)));
          }
        };
    var cursor = readUntil(batch -> batch.deliveredHeight() == 2).cursor();
    assertThat(batches).allMatch(batch -> batch.reversals().isEmpty());

    replicas.stoppedBanks.clear();
    feed = openFeedOfBankTwo(Wire.EventCursor.parseFrom(cursor.toByteArray()));
    var last = readUntil(batch -> batch.cursor().getHeight() == 2);

    Map<EventId, Long> books = new HashMap<>();
    for (var batch : batches) {
      batch.reversals().forEach(reversal -> books.remove(EventId.of(reversal)));
      batch.transfers().forEach(receipt -> books.put(EventId.of(receipt), getAmount(receipt)));
    }
    assertThat(books.values()).containsExactlyInAnyOrder(8L, 9L);
    assertThat(last.cursor().getFeedState().getClosedEpochMarksList()).isEmpty();
  }

  /**
   * Replica 3 sends a reversal without its current receipt. A payment that is submitted again can
   * execute between the reads of two honest replicas, and a final feed has no kept ones.
   */
  @ParameterizedTest
  @CsvSource({
    "SAVED, kept, 1:KEPT",
    "SAVED, submitted again, 3:REPLAYED",
    "FINAL, kept, ''",
    "FINAL, unused, 3:REVERTED"
  })
  void confirmsNoReversalWhoseCurrentReceiptAnotherBanksReplicaRemoved(
      FeedMode mode, String fate, String expectedReversals) throws Exception {
    MockChain fork = replicas.chain.copyBranch();
    creditBankTwo(7);
    boolean isKept = !fate.equals("submitted again");
    boolean isListed = mode == FeedMode.SAVED || fate.equals("unused");
    boolean hasCurrent = !fate.equals("unused");
    if (!isKept) {
      replicas.chain.recoverFromFork(1);
    }
    creditBankTwo(8);
    if (isKept) {
      replicas.chain.recoverFromFork(2);
    }
    creditBankTwo(9);
    replicas.chain.certifyCheckpoint();
    Receipt current = replicas.chain.findReceipt(1);
    for (int number : List.of(10, 11)) {
      fork.appendBlock(
          MockChain.createContent(number, MockChain.createTransfer(1)), Outcome.APPLIED);
    }
    fork.appendBlock(
        hasCurrent ? current.content() : MockChain.createContent(12, current.content().operation()),
        Outcome.APPLIED);
    var stripped =
        replicas
            .createWithdrawal(fork.findReceipt(hasCurrent ? 1 : 12))
            .setWithdrawsEvents(false)
            .build();
    var complete =
        stripped.toBuilder().addCurrent(MockFeedTransport.encodeReceipt(current)).build();
    for (int bank : isListed ? List.of(1, 2, 3) : List.of(3)) {
      replicas.edits.put(
          bank,
          batch ->
              batch.getCursor().getHeight() == 1
                  ? batch.setDisplaced(bank != 3 && hasCurrent ? complete : stripped)
                  : batch);
    }
    stopReplicaTwo();
    var tracker =
        new FeedTracker(
            Wire.EventCursor.getDefaultInstance(), replicas.getHistory(), 2, new Random(1));
    feed = new EventFeed(replicas, () -> List.of(2, 3, 1), tracker, mode);
    assertThat(readUntil(batch -> batch.deliveredHeight() == 3).isStale()).isTrue();

    replicas.stoppedBanks.clear();
    readUntil(batch -> batch.completeHeight() == 3);

    assertThat(
            batches.stream()
                .flatMap(
                    batch ->
                        batch.reversals().stream()
                            .map(proof -> batch.replicaBank() + ":" + proof.getDisposition()))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedReversals);
  }

  /**
   * Replica 2 delivers a reversal. In a later call, replica 3 sends it again without its current
   * receipt, after a batch that changes the segment or under another tip of the same branch.
   */
  @ParameterizedTest
  @ValueSource(strings = {"same segment", "removed segment", "lower segment", "other tip"})
  void acceptsNoRepeatedReversalWithoutItsCurrentReceipt(String variant) throws Exception {
    MockChain fork = replicas.chain.copyBranch();
    creditBankTwo(7);
    creditBankTwo(8);
    replicas.chain.recoverFromFork(2);
    creditBankTwo(9);
    replicas.chain.certifyCheckpoint();
    Receipt current = replicas.chain.findReceipt(1);
    fork.appendBlock(MockChain.createContent(10, MockChain.createTransfer(1)), Outcome.APPLIED);
    fork.appendBlock(MockChain.createContent(11, MockChain.createTransfer(1)), Outcome.APPLIED);
    fork.appendBlock(current.content(), Outcome.APPLIED);
    fork.appendBlock(MockChain.createContent(12, MockChain.createTransfer(1)), Outcome.APPLIED);
    Receipt displaced = fork.findReceipt(1);
    BlockProof tip = fork.findReceipt(12).blockProof();
    var descendant = new BlockProof.Descendant(tip.header(), fork.buildHistory(4).getPath(3));
    Receipt underTip =
        new Receipt(
            displaced.content(),
            Outcome.APPLIED,
            0,
            List.of(),
            new BlockProof(displaced.blockProof().header(), descendant, tip.certificate()));
    var segment =
        Wire.EventCursor.SegmentPosition.newBuilder()
            .setTipHash(WireCodec.encodeValue(tip.header().computeId().hash()))
            .setHeight(4);
    replicas.edits.put(
        2,
        batch -> {
          if (batch.getCursor().getHeight() == 1) {
            batch.setDisplaced(
                replicas
                    .createWithdrawal(underTip)
                    .setWithdrawsEvents(false)
                    .addCurrent(MockFeedTransport.encodeReceipt(current)));
          }
          batch.getCursorBuilder().clearSegments().addSegments(segment);
          return batch;
        });
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    readUntil(batch -> batch.completeHeight() == 3);

    replicas.stoppedBanks.add(2);
    replicas.edits.put(
        3,
        batch -> {
          batch.getPassedBlockBuilder().setBlockProof(WireCodec.encodeValue(tip));
          if (variant.equals("removed segment")) {
            batch.getCursorBuilder().clearSegments();
          } else if (variant.equals("lower segment")) {
            batch.getCursorBuilder().clearSegments().addSegments(segment.clone().setHeight(2));
          }
          return batch;
        });
    creditBankTwo(10);
    feed = openFeedWithoutOwnReplica(readUntil(batch -> batch.deliveredHeight() == 4).cursor());
    Receipt repeated = variant.equals("other tip") ? displaced : underTip;
    replicas.edits.put(
        3,
        batch -> batch.setDisplaced(replicas.createWithdrawal(repeated).setWithdrawsEvents(false)));
    creditBankTwo(11);
    readUntil(batch -> batch.deliveredHeight() == 5);
    replicas.edits.put(3, UnaryOperator.identity());
    replicas.stoppedBanks.clear();
    readUntil(batch -> batch.completeHeight() == 5);

    assertThat(listDispositions()).containsExactly(Disposition.KEPT);
  }

  /** Replica 3 sends a reversal in every call, and its cursor has no segment or a lower one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoReversalWhoseSegmentAReplicaDidNotAdvance(boolean hasSegment) throws Exception {
    creditBankTwo(7);
    Receipt displaced = replicas.chain.findReceipt(0);
    var tipHash = WireCodec.encodeValue(displaced.blockProof().header().computeId().hash());
    replicas.chain.recoverFromFork(0);
    replicas.edits.put(
        3,
        batch -> {
          if (hasSegment) {
            batch.getCursorBuilder().clearSegments().addSegmentsBuilder().setTipHash(tipHash);
          }
          return batch.setDisplaced(replicas.createWithdrawal(displaced).setWithdrawsEvents(false));
        });
    feed = openFeedWithoutOwnReplica(Wire.EventCursor.getDefaultInstance());

    feed = openFeedWithoutOwnReplica(readUntil(batch -> !batch.reversals().isEmpty()).cursor());
    creditBankTwo(8);
    readUntil(batch -> batch.deliveredHeight() == 1);

    assertThat(listDispositions()).containsExactly(Disposition.REVERTED);
  }

  /**
   * Replica 2 delivers a reversal, and stops before the feed has left the displaced branch. Replica
   * 3 sends it again under another tip, without its current receipt.
   */
  @Test
  void reportsNoFalseRepeatOfAReversalOnADisplacedBranch() throws Exception {
    Receipt displaced = deliverSavedCredit();
    creditBankTwo(8);
    BlockProof tip = replicas.chain.findReceipt(1).blockProof();
    var descendant =
        new BlockProof.Descendant(tip.header(), replicas.chain.buildHistory(2).getPath(1));
    var proof = new BlockProof(displaced.blockProof().header(), descendant, tip.certificate());
    Receipt underTip = new Receipt(displaced.content(), Outcome.APPLIED, 0, List.of(), proof);
    var tipHash = WireCodec.encodeValue(tip.header().computeId().hash());
    var current = MockFeedTransport.encodeReceipt(replaySavedCredit());
    replicas.edits.put(
        2,
        batch -> {
          if (batch.getCursor().getSegmentsList().stream()
              .noneMatch(segment -> segment.getTipHash().equals(tipHash))) {
            batch.setDisplaced(replicas.createWithdrawal(underTip).addCurrent(current));
            batch.getCursorBuilder().addSegmentsBuilder().setTipHash(tipHash).setHeight(1);
          }
          return batch;
        });
    readUntil(batch -> !batch.reversals().isEmpty());

    replicas.stoppedBanks.add(2);
    replicas.edits.put(3, batch -> batch.setDisplaced(replicas.createWithdrawal(displaced)));
    assertThatThrownBy(feed::readBatch).isExactlyInstanceOf(UnavailableException.class);
    replicas.edits.remove(3);
    replicas.stoppedBanks.clear();
    var displacedHash = WireCodec.encodeValue(proof.header().computeId().hash());
    replicas.onCall =
        (_, cursor) -> replicas.forkHeight = cursor.getBlockHash().equals(displacedHash) ? 0 : -1;

    assertFeedConfirmsReplay();
  }

  /** No replica has the branch. Only replica 3 answers, and it omits the current receipt. */
  @Test
  void reportsNoFalseReversalOfALostBranch() throws Exception {
    deliverSavedCredit();
    replaySavedCredit();
    replicas.answersReceipts = true;
    replicas.stoppedBanks.addAll(List.of(2, 3));
    replicas.banksWithoutReceipts.add(2);
    replicas.banksOmittingCurrentReceipts.add(3);
    assertThatThrownBy(feed::readBatch).isExactlyInstanceOf(UnavailableException.class);

    replicas.banksWithoutReceipts.clear();
    readUntil(EventFeed.Batch::isFromOwnReceipts);
    replicas.stoppedBanks.clear();

    assertFeedConfirmsReplay();
  }

  /** Delivers the saved credit 7 at height 1 from replica 2. */
  private Receipt deliverSavedCredit() throws InterruptedException {
    replicas.edits.put(2, batch -> batch.setCursor(batch.getCursorBuilder().clearFinalHeight()));
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    creditBankTwo(7);
    return readUntil(batch -> batch.deliveredHeight() == 1).transfers().getFirst();
  }

  /** Displaces all blocks, and returns the receipt of credit 7 in the next epoch. */
  private Receipt replaySavedCredit() {
    replicas.chain.recoverFromFork(0);
    creditBankTwo(7);
    replicas.chain.certifyCheckpoint();
    return replicas.chain.findReceipt(0);
  }

  private void assertFeedConfirmsReplay() throws InterruptedException {
    creditBankTwo(9);
    readUntil(batch -> batch.completeHeight() == 2 && !batch.isStale());
    assertThat(listDispositions()).containsExactly(Disposition.REPLAYED);
  }

  private List<Disposition> listDispositions() {
    return batches.stream()
        .flatMap(batch -> batch.reversals().stream())
        .map(ReversalProof::getDisposition)
        .toList();
  }

  /** An honest replica would take the segment for delivered reversals after a recovery. */
  @Test
  void acceptsNoSegmentOnABranchThatIsNotProvenDisplaced() throws Exception {
    replicas.stoppedBanks.add(2);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    replicas.edits.put(
        3,
        batch -> {
          var cursor = batch.getCursorBuilder();
          cursor.addSegmentsBuilder().setTipHash(cursor.getBlockHash()).setHeight(1);
          return batch;
        });
    creditBankTwo(7);

    var cursor = readUntil(batch -> batch.deliveredHeight() == 1).cursor();

    assertThat(cursor.getFeedState().getDelivered().getPosition().getSegmentsList()).isEmpty();
  }

  /** Replica 3 proves a late branch displaced, and claims more progress on it than it has shown. */
  @Test
  void confirmsOnlyTheSegmentsThatItsOwnReplicaHasPassed() throws Exception {
    creditBankTwo(7);
    BlockProof tip = replicas.chain.findReceipt(0).blockProof();
    replicas.chain.recoverFromFork(0);
    creditBankTwo(8);
    replicas.stoppedBanks.add(2);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    replicas.edits.put(
        3,
        batch -> {
          var tipHash = WireCodec.encodeValue(tip.header().computeId().hash());
          batch.getPassedBlockBuilder().setBlockProof(WireCodec.encodeValue(tip));
          batch.getCursorBuilder().addSegmentsBuilder().setTipHash(tipHash).setHeight(1);
          return batch;
        });
    var supplied = readUntil(batch -> batch.deliveredHeight() == 1).cursor();
    assertThat(supplied.getFeedState().getDelivered().getPosition().getSegmentsList()).hasSize(1);

    replicas.stoppedBanks.clear();
    readUntil(batch -> !batch.isStale());

    assertThat(feed.readBatch().cursor().getSegmentsList()).isEmpty();
  }

  /** The own replica begins the new epoch, and another one then leaves the branch. */
  @Test
  void keepsAMarkOnABranchThatAnotherBanksReplicaLeavesLater() throws Exception {
    replicas.stoppedBanks.add(2);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    creditBankTwo(7);
    var cursor = readUntil(batch -> batch.deliveredHeight() == 1).cursor();
    var displacedHash = cursor.getFeedState().getDelivered().getPosition().getBlockHash();
    replicas.chain.recoverFromFork(0);
    replicas.stoppedBanks.clear();
    replicas.edits.put(
        2, batch -> batch.setReversals(Wire.EventBatch.Reversals.REVERSALS_REMAINING));
    feed = openFeedOfBankTwo(cursor);
    assertThat(feed.readBatch().replicaBank()).isEqualTo(2);
    replicas.stoppedBanks.add(2);
    replicas.forkHeight = 0;
    creditBankTwo(8);

    cursor = readUntil(batch -> !batch.transfers().isEmpty()).cursor();

    assertThat(cursor.getFeedState().getClosedEpochMarksList())
        .map(mark -> mark.getPosition().getBlockHash())
        .containsExactly(displacedHash);
  }

  @Test
  void joinsTheReversalsOfSeveralBlocks() throws Exception {
    creditBankTwo(7);
    creditBankTwo(8);
    var displaced = List.of(replicas.chain.findReceipt(0), replicas.chain.findReceipt(1));
    replicas.chain.recoverFromFork(0);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    for (Receipt receipt : displaced) {
      replicas.edits.put(2, batch -> batch.setDisplaced(replicas.createWithdrawal(receipt)));
      replicas.queueBatches();
    }

    assertThat(feed.readBatch().reversals()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawsALostBranchWhileItsOwnReplicaIsDown(boolean hasReceipts) throws Exception {
    var delivering = openFeed(Wire.EventCursor.getDefaultInstance(), List.of(2, 3, 1));
    replicas.answersReceipts = true;
    replicas.edits.put(2, batch -> batch.setCursor(batch.getCursorBuilder().clearFinalHeight()));
    creditBankTwo(7);
    var delivered = delivering.readBatch();
    replicas.chain.recoverFromFork(0);
    replicas.hasCulprits = false;
    replicas.stoppedBanks.add(2);
    replicas.banksWithoutReceipts.add(2);
    List.of(1, 3)
        .forEach(bank -> replicas.edits.put(bank, batch -> batch.setWithdrawAboveHeight(0)));

    if (hasReceipts) {
      assertThat(delivering.readBatch().reversals())
          .map(EventId::of)
          .containsExactly(EventId.of(delivered.transfers().getFirst()));
    } else {
      assertThatThrownBy(openFeed(delivered.cursor(), List.of(2, 3, 1))::readBatch)
          .isInstanceOf(LostBranchException.class);
    }
  }

  /** The other branch starts below the cursor, or within the batch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysOnItsBranchWithinAnEpoch(boolean isWithinBatch) throws Exception {
    replicas.stoppedBanks.add(2);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    MockChain otherBranch = replicas.chain.copyBranch();
    creditBankTwo(otherBranch, 8);
    creditBankTwo(otherBranch, 9);
    creditBankTwo(7);
    if (isWithinBatch) {
      replicas.edits.put(
          3,
          batch -> {
            var proof = otherBranch.findReceipt(1).blockProof();
            batch.getCursorBuilder().setHeight(2).setBlockProof(WireCodec.encodeValue(proof));
            return batch;
          });
    } else {
      readUntil(batch -> batch.deliveredHeight() == 1);
      replicas.branches.put(3, otherBranch);
    }

    assertThatThrownBy(() -> readUntil(batch -> batch.deliveredHeight() == 2))
        .isInstanceOf(UnavailableException.class);

    assertThat(listAmounts()).isEqualTo(isWithinBatch ? List.of() : List.of(7L));
    replicas.stoppedBanks.clear();
    readUntil(batch -> batch.cursor().getHeight() == 1);
    assertThat(listAmounts()).containsExactly(7L);
  }

  @Test
  void leavesAReplicaWhoseBatchesStayEmptyWhateverCursorItClaims() throws Exception {
    replicas.edits.put(
        0,
        batch -> batch.clearBlocks().setCursor(Wire.EventCursor.newBuilder().setHeight(1L << 40)));
    replicas.addTransfers(1);

    var last = readUntil(batch -> !batch.transfers().isEmpty());

    assertThat(last.failoverReason()).isEqualTo("replica 0: the feed stays at height 0");
    assertThat(batches).allMatch(batch -> batch.cursor().getHeight() == 0);
    assertThat(batches.get(batches.size() - 2).isStale()).isTrue();
  }

  @Test
  void leavesAReplicaWithoutAQuorumUntilItIsCurrent() throws Exception {
    replicas.edits.put(
        0,
        batch -> {
          batch.getViewBuilder().setState(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM).setStale(true);
          return batch.clearBlocks().clearCursor();
        });
    replicas.addTransfers(1);
    assertThat(readUntil(batch -> batch.replicaBank() == 1).transfers()).hasSize(1);
    assertThat(replicas.getTimeMillis()).isLessThan(EventStream.STALL_TIMEOUT_MILLIS);

    replicas.edits.clear();

    assertThat(readUntil(batch -> batch.cursor().getHeight() == 1).replicaBank()).isZero();
    assertThat(listAmounts()).containsExactly(1L);
  }

  @Test
  void staysStaleWhileNoReplicaAdvances() throws Exception {
    int stalledBank = readUntil(EventFeed.Batch::isStale).replicaBank();

    var next = feed.readBatch();
    assertThat(next.replicaBank()).isNotEqualTo(stalledBank);
    assertThat(next.isStale()).isTrue();
    replicas.addTransfers(1);
    assertThat(feed.readBatch().transfers()).hasSize(1);
    while (next.isStale()) {
      assertThat(replicas.getTimeMillis()).isLessThan(6 * EventStream.STALL_TIMEOUT_MILLIS);
      replicas.addTransfers(batches.size() % 20 == 0 ? 1 : 0);
      next = feed.readBatch();
      batches.add(next);
    }
    assertThat(next.replicaBank()).isZero();
  }

  /** Replica 3 claims that the credit is final, and later that its branch is lost. */
  @Test
  void reportsALostBranchDownToTheFinalHeightOfItsOwnReplica() throws Exception {
    replicas.stoppedBanks.add(2);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    creditBankTwo(7);
    readUntil(batch -> batch.deliveredHeight() == 1);
    replicas.stoppedBanks.clear();
    readUntil(batch -> batch.cursor().getHeight() == 1);
    replicas.stoppedBanks.add(2);
    replicas.chain.recoverFromFork(0);
    replicas.edits.put(3, batch -> batch.setWithdrawAboveHeight(1));

    assertThatThrownBy(feed::readBatch).isExactlyInstanceOf(UnavailableException.class);

    replicas.stoppedBanks.clear();
    replicas.edits.put(2, batch -> batch.setWithdrawAboveHeight(1));
    assertThatThrownBy(feed::readBatch)
        .isInstanceOfSatisfying(
            LostBranchException.class, lost -> assertThat(lost.getHeight()).isZero());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void buildsTheReversalsOfALostBranchFromItsOwnReceipts(boolean hasCulprits) throws Exception {
    Receipt displaced = loseSecondCredit();
    replicas.hasCulprits = hasCulprits;
    if (hasCulprits) {
      replicas.stoppedBanks.addAll(List.of(2, 3));
    } else {
      replicas.edits.put(2, batch -> batch.setWithdrawAboveHeight(0));
    }

    var withdrawal = feed.readBatch();

    assertThat(withdrawal.isFromOwnReceipts()).isTrue();
    assertThat(withdrawal.reversals()).map(EventId::of).containsExactly(EventId.of(displaced));
    replicas.stoppedBanks.clear();
    replicas.edits.clear();
    batches.clear();
    feed = openFeedOfBankTwo(withdrawal.cursor());
    readUntil(batch -> batch.deliveredHeight() == 2);
    assertThat(listAmounts()).containsExactly(7L, 9L);
    assertThat(batches.getFirst().mayRepeat()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksALateReversalOfAWithdrawnEventAsARepetition(boolean hasReceipts) throws Exception {
    Receipt displaced = loseSecondCredit();
    replicas.edits.put(2, batch -> batch.setWithdrawAboveHeight(0));
    Wire.EventCursor cursor;
    if (hasReceipts) {
      cursor = feed.readBatch().cursor();
    } else {
      feed = openFeedOfBankTwo(batches.getLast().cursor());
      cursor = catchThrowableOfType(LostBranchException.class, feed::readBatch).getCursor();
    }
    replicas.edits.clear();
    feed = openFeedOfBankTwo(cursor);
    readUntil(batch -> batch.deliveredHeight() == 2);
    EventFeed.Batch settled = feed.readBatch();
    assertThat(settled.mayRepeat()).isFalse();

    feed = openFeedOfBankTwo(Wire.EventCursor.parseFrom(settled.cursor().toByteArray()));
    replicas.edits.put(2, batch -> batch.setDisplaced(replicas.createWithdrawal(displaced)));

    assertThat(readUntil(batch -> !batch.reversals().isEmpty()).mayRepeat()).isTrue();
  }

  /** The replica lacks the branch of the cursor's segment, which can contain the block at 2. */
  @ParameterizedTest
  @CsvSource({"3, 0, true", "2, 0, true", "1, 1, true", "1, 0, false"})
  void marksAReversalThatAnotherBranchOfTheCursorCanContain(
      long height, int leafIndex, boolean expectedMayRepeat) throws InterruptedException {
    creditBankTwo(7);
    creditBankTwo(8);
    Receipt displaced = replicas.chain.findReceipt(1);
    replicas.chain.recoverFromFork(1);
    var cursor = Wire.EventCursor.newBuilder();
    cursor
        .addSegmentsBuilder()
        .setTipHash(WireCodec.encodeValue(Digest.ZERO))
        .setHeight(height)
        .setLeafIndex(leafIndex);
    feed = openFeedOfBankTwo(cursor.build());
    replicas.edits.put(
        2,
        batch ->
            batch.setDisplaced(replicas.createWithdrawal(displaced).setWithdrawsEvents(false)));

    assertThat(readUntil(batch -> !batch.reversals().isEmpty()).mayRepeat())
        .isEqualTo(expectedMayRepeat);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsABlockUnderAnotherCertificateOnlyInAFeedWithOpenings(boolean includeOpenings) {
    creditBankTwo(7);
    creditBankTwo(8);
    Receipt displaced = replicas.chain.findReceipt(1);
    creditBankTwo(9);
    BlockProof tip = replicas.chain.findReceipt(2).blockProof();
    var descendant =
        new BlockProof.Descendant(tip.header(), replicas.chain.buildHistory(3).getPath(2));
    Receipt underTip =
        new Receipt(
            displaced.content(),
            Outcome.APPLIED,
            0,
            List.of(),
            new BlockProof(displaced.blockProof().header(), descendant, tip.certificate()));
    replicas.chain.recoverFromFork(1);
    var verifier =
        new FeedVerifier(
            Wire.EventCursor.newBuilder().setBank(2).build(),
            includeOpenings ? FeedMode.WITH_OPENINGS : FeedMode.SAVED);

    List<Integer> reversalCounts = new ArrayList<>();
    for (Receipt receipt : List.of(displaced, underTip, underTip)) {
      var batch = Wire.EventBatch.newBuilder().setDisplaced(replicas.createWithdrawal(receipt));
      batch.getViewBuilder().setEpoch(1);
      reversalCounts.add(
          verifier.verifyBatch(batch.build(), replicas.getHistory()).reversals().size());
    }

    assertThat(reversalCounts).containsExactly(1, includeOpenings ? 1 : 0, 0);
  }

  @Test
  void acceptsNoReversalWithoutCulpritsBeforeItsOwnReplicaReportsALostBranch() throws Exception {
    loseSecondCredit();
    replicas.hasCulprits = false;
    replicas.stoppedBanks.addAll(List.of(2, 3));

    assertThatThrownBy(feed::readBatch).isExactlyInstanceOf(UnavailableException.class);
  }

  @Test
  void reportsALostBranchWhoseEventsAnEarlierFeedDelivered() throws Exception {
    loseSecondCredit();
    feed = openFeedOfBankTwo(batches.getLast().cursor());
    replicas.edits.put(2, batch -> batch.setWithdrawAboveHeight(0));

    assertThatThrownBy(feed::readBatch).isInstanceOf(LostBranchException.class);
    assertThatThrownBy(feed::readBatch).isInstanceOf(LostBranchException.class);
  }

  @Test
  void reportsAnOutageAfterARestartWithACursorOfAnUnknownEpoch() throws Exception {
    replicas.chain.recoverFromFork(0);
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    creditBankTwo(7);
    var cursor = readUntil(batch -> batch.deliveredHeight() == 1).cursor();
    var restarted = new MockFeedTransport();
    restarted.stoppedBanks.addAll(List.of(2, 3));
    var tracker = new FeedTracker(cursor, restarted.getHistory(), 2, new Random(1));

    feed = new EventFeed(restarted, () -> List.of(2, 3), tracker, FeedMode.SAVED);

    assertThatThrownBy(feed::readBatch).isExactlyInstanceOf(UnavailableException.class);
  }

  /** Delivers the saved credits 7 and 8. A recovery keeps the first, and 9 follows it. */
  private Receipt loseSecondCredit() throws Exception {
    replicas.answersReceipts = true;
    replicas.edits.put(2, batch -> batch.setCursor(batch.getCursorBuilder().clearFinalHeight()));
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    creditBankTwo(7);
    creditBankTwo(8);
    Receipt displaced = readUntil(batch -> batch.deliveredHeight() == 2).transfers().getFirst();
    replicas.chain.recoverFromFork(1);
    creditBankTwo(9);
    replicas.chain.certifyCheckpoint();
    return displaced;
  }

  @Test
  void withdrawsNoEventOfTheCurrentEpochOnAReplicasRequest() throws Exception {
    feed = openFeedOfBankTwo(Wire.EventCursor.getDefaultInstance());
    creditBankTwo(7);
    readUntil(batch -> batch.deliveredHeight() == 1);

    replicas.edits.put(2, batch -> batch.setWithdrawAboveHeight(0));

    assertThat(feed.readBatch().failoverReason()).contains("no saved block of a closed epoch");
  }

  @Test
  void takesNoEventFromAReplicaInAnOlderEpoch() throws Exception {
    replicas.chain.recoverFromFork(0);
    replicas.addTransfers(1);
    replicas.edits.put(2, batch -> batch.clearView());

    assertThat(readUntil(batch -> !batch.transfers().isEmpty()).replicaBank()).isEqualTo(3);
    assertThat(listAmounts()).containsExactly(1L);
  }

  @Test
  void dropsAnEventThatAReplicaSendsAgain() throws Exception {
    List<Wire.BlockReceipts> sentBlocks = new ArrayList<>();
    replicas.edits.put(
        0,
        batch -> {
          sentBlocks.addAll(batch.getBlocksList());
          return batch.clearBlocks().addAllBlocks(sentBlocks).addAllBlocks(sentBlocks);
        });
    replicas.addTransfers(3);

    readUntil(batch -> batch.deliveredHeight() == 3);

    assertThat(listAmounts()).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"100, 0, APPLIED", "200, 1, APPLIED", "200, 0, REJECTED_MALFORMED"})
  void passesOverAnUnknownOperationThatChangesNoBalanceOfItsBank(
      int code, int bank, Outcome outcome) throws Exception {
    replicas.addTransfers(1);
    addUnknownOperation(code, bank, outcome);
    replicas.addTransfers(1);

    var last = readUntil(batch -> batch.deliveredHeight() == 3);

    assertThat(listAmounts()).containsExactly(1L, 3L);
    assertThat(last.failoverReason()).isNull();
  }

  @Test
  void stopsBeforeAnUnknownOperationThatChangesABalanceOfItsBank() throws Exception {
    replicas.addTransfers(1);
    readUntil(batch -> batch.deliveredHeight() == 1);
    addUnknownOperation(Operation.FIRST_BALANCE_CODE, 0, Outcome.APPLIED);
    replicas.addTransfers(1);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> readUntil(batch -> batch.deliveredHeight() > 1))
          .isInstanceOf(UnknownOperationException.class)
          .hasMessageContaining("operation code 128 at height 2 changes a balance of bank 0");
    }
    assertThat(listAmounts()).containsExactly(1L);
  }

  /** The second account is of {@code bank}. */
  private void addUnknownOperation(int code, int bank, Outcome outcome) {
    ByteBuffer bytes = ByteBuffer.allocate(Operation.LENGTH).put((byte) code);
    bytes.putLong(Ids.createAccountId(3, 1)).putLong(Ids.createAccountId(bank, 1));
    var operation = new Operation.Malformed(HexFormat.of().formatHex(bytes.array()));
    replicas.chain.appendBlock(
        MockChain.createContent(replicas.chain.listExecutions().size(), operation), outcome);
  }

  private EventFeed openFeed(Wire.EventCursor cursor) {
    return new EventFeed(
        replicas,
        () -> List.copyOf(replicas.getHistory().getCommittee().getSeats().keySet()),
        new FeedTracker(cursor, replicas.getHistory(), 0, new Random(1)),
        FeedMode.FINAL);
  }

  private EventFeed.Batch readUntil(Predicate<EventFeed.Batch> condition)
      throws InterruptedException {
    do {
      assertThat(batches).hasSizeLessThan(1_000);
      batches.add(feed.readBatch());
    } while (!condition.test(batches.getLast()));
    return batches.getLast();
  }

  private List<Long> listAmounts() {
    return batches.stream()
        .flatMap(batch -> batch.transfers().stream())
        .map(EventFeedTest::getAmount)
        .toList();
  }

  private static long getAmount(Receipt receipt) {
    return ((Operation.Transfer) receipt.content().operation()).amount();
  }

  /** Bank 2 keeps its seat in a recovery. */
  private EventFeed openFeedOfBankTwo(Wire.EventCursor cursor) {
    return openFeed(cursor, List.of(2, 3));
  }

  /** Replica 2 is down, and replica 1 is honest. */
  private EventFeed openFeedWithoutOwnReplica(Wire.EventCursor cursor) {
    stopReplicaTwo();
    return openFeed(cursor, List.of(2, 3, 1));
  }

  private void stopReplicaTwo() {
    replicas.stoppedBanks.add(2);
    replicas.answersReceipts = true;
    replicas.banksWithoutReceipts.add(2);
  }

  private EventFeed openFeed(Wire.EventCursor cursor, List<Integer> banks) {
    return new EventFeed(
        replicas,
        () -> banks,
        new FeedTracker(cursor, replicas.getHistory(), 2, new Random(1)),
        FeedMode.SAVED);
  }

  private void creditBankTwo(long amount) {
    creditBankTwo(replicas.chain, amount);
  }

  private static void creditBankTwo(MockChain chain, long amount) {
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(0, 1), Ids.createAccountId(2, 1), amount, new UUID(0, amount));
    var content = MockChain.createContent(chain.listExecutions().size(), transfer);
    chain.appendBlock(content, Outcome.APPLIED);
  }

  private static Wire.EventBatch.Builder addSegments(Wire.EventBatch.Builder batch, int count) {
    for (int index = 0; index < count; index++) {
      Digest tipHash = Digest.compute(Ints.toByteArray(count + index));
      batch.getCursorBuilder().addSegmentsBuilder().setTipHash(WireCodec.encodeValue(tipHash));
    }
    return batch;
  }

  private static UnaryOperator<Wire.EventBatch.Builder> omitHeight(long height) {
    return batch -> batch.getCursor().getHeight() == height ? batch.clearBlocks() : batch;
  }
}
