package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.epoch.EpochHistory;

/** The feed of bank 0 continues after an exception, and from its cursor after each batch. */
@Timeout(60)
class FeedResumptionTest {
  private MockFeedTransport replicas = new MockFeedTransport();
  private final List<EventFeed.Batch> batches = new ArrayList<>();

  /** The feed probes, fails over and audits. Each run fails at another read of the clock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversEachEventOnceWhereverAnExceptionOccurs(boolean isInterrupt) throws Exception {
    for (int failureIndex = 0; failureIndex < 120; failureIndex++) {
      replicas = new MockFeedTransport();
      replicas.wallTimeMillis = Long.MAX_VALUE;
      replicas.addTransfers(6);
      batches.clear();
      EventFeed feed = openFeed(Wire.EventCursor.getDefaultInstance());
      var remainingCount = new AtomicInteger(failureIndex);
      replicas.onClockRead =
          () -> {
            if (remainingCount.getAndDecrement() == 0) {
              if (!isInterrupt) {
                throw new OutOfMemoryError("injected");
              }
              Thread.currentThread().interrupt();
            }
          };
      int failureCount = 0;
      while (failureCount == 0 || getLastCompleteHeight() < 6) {
        replicas.stoppedBanks.clear();
        replicas.stoppedBanks.addAll(batches.size() == 2 ? List.of(0) : List.of());
        try {
          batches.add(feed.readBatch());
        } catch (InterruptedException | OutOfMemoryError _) {
          failureCount++;
        }
      }

      assertThat(listHeights()).as("failureIndex=%d", failureIndex).isEqualTo(listRange(6));
    }
  }

  /** The audit needs more batches than one feed reads, and each feed finds a new event. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsTheEventsOfACallerThatOpensAFeedForEachBatch(boolean omitsEvent) throws Exception {
    readDuringOutage(omitsEvent ? 25 : -1, 30);

    for (int count = 0; getLastCompleteHeight() < 30 || batches.getLast().isStale(); count++) {
      assertThat(count).isLessThan(omitsEvent ? 40 : 8);
      replicas.addTransfers(1);
      readWithNewFeed();
    }

    assertThat(listHeights()).containsAll(listRange(30));
    assertThat(batches.stream().anyMatch(EventFeed.Batch::mayRepeat)).isEqualTo(omitsEvent);
  }

  /** The caller gets an event without ever reading a second batch of a feed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAnOwnReplicaWithoutAQuorumBeforeTheFirstBatch(boolean isPinned) throws Exception {
    replicas.addTransfers(1);
    var tracker =
        new FeedTracker(readWithNewFeed().cursor(), replicas.getHistory(), 0, new Random(1));
    tracker.addUnconfirmedTime(isPinned ? FeedTracker.RETURN_TIMEOUT_MILLIS : 0);
    replicas.edits.put(0, FeedResumptionTest::markWithoutQuorum);
    replicas.addTransfers(1);

    EventFeed.Batch batch = openFeed(tracker.createCursor()).readBatch();

    assertThat(batch.replicaBank()).isEqualTo(1);
    assertThat(batch.transfers()).hasSize(1);
  }

  @Test
  void leavesTwoReplicasWithoutAQuorumBeforeTheFirstBatch() throws Exception {
    replicas.addTransfers(1);
    List.of(0, 1).forEach(bank -> replicas.edits.put(bank, FeedResumptionTest::markWithoutQuorum));

    assertThat(readWithNewFeed().transfers()).as("the events of the first batch").hasSize(1);
  }

  @Test
  void leavesAReplicaWithoutAQuorumAfterAStoppedOwnOne() throws Exception {
    replicas.addTransfers(1);
    replicas.stoppedBanks.add(0);
    replicas.edits.put(1, FeedResumptionTest::markWithoutQuorum);

    assertThat(readWithNewFeed().transfers()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsAStaleFirstBatchIfNoReplicaHasAQuorum(boolean areOthersStopped) throws Exception {
    List.of(0, 1, 2, 3)
        .forEach(bank -> replicas.edits.put(bank, FeedResumptionTest::markWithoutQuorum));
    replicas.stoppedBanks.addAll(areOthersStopped ? List.of(1, 2, 3) : List.of());

    assertThat(readWithNewFeed().isStale()).isTrue();
  }

  /**
   * A host that knows only epoch 0 gets the cursor, and reads the excluded replica 0, which omits
   * the same event again. The cursor's last batch is of epoch 1, or of a replica still in epoch 0.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoConfirmationBeforeItKnowsTheEpochOfItsCursor(boolean isBatchOfOldEpoch)
      throws Exception {
    MockFeedTransport outdated = new MockFeedTransport();
    for (MockFeedTransport transport : List.of(replicas, outdated)) {
      transport.addTransfers(3);
      transport.edits.put(
          0, batch -> batch.getCursor().getHeight() == 2 ? batch.clearBlocks() : batch);
    }
    readUntilComplete(openFeed(Wire.EventCursor.getDefaultInstance()), 3);
    replicas.chain.recoverFromFork(3);
    replicas.edits.put(2, batch -> isBatchOfOldEpoch ? batch.clearView() : batch);
    var tracker =
        new FeedTracker(batches.getLast().cursor(), replicas.getHistory(), 0, new Random(1));
    var cursor =
        new EventFeed(replicas, () -> List.of(2), tracker, FeedMode.FINAL).readBatch().cursor();
    replicas = outdated;
    EventFeed feed = openFeed(cursor);

    for (int count = 0; count < 20; count++) {
      assertThat(feed.readBatch().completeHeight()).isZero();
    }
  }

  @Test
  void auditsACursorWithoutAuditProgress() throws Exception {
    readDuringOutage(2, 3);
    var cursor = batches.getLast().cursor().toBuilder();
    cursor.getFeedStateBuilder().clearAudit();

    readUntilComplete(openFeed(cursor.build()), 3);

    assertThat(listHeights()).containsAll(listRange(3));
  }

  /** Version 0.4.0 advances the feed, here past an omitted event, and copies the unknown field. */
  @Test
  void discardsTheAuditProgressThatAnOlderLibraryHasCopied() throws Exception {
    readDuringOutage(-1, 2);
    EventFeed feed = openFeed(batches.getLast().cursor());
    while (!batches.getLast().cursor().getFeedState().getAudit().getIsTargetTrusted()) {
      batches.add(feed.readBatch());
    }
    var audit = batches.getLast().cursor().getFeedState().getAudit();
    readDuringOutage(3, 4);
    var cursor = batches.getLast().cursor().toBuilder();
    cursor.getFeedStateBuilder().setAudit(audit);

    readUntilComplete(openFeed(cursor.build()), 4);

    assertThat(listHeights()).containsAll(listRange(4));
  }

  @Test
  void isStaleUntilItHasReachedTheTip() throws Exception {
    replicas.addTransfers(3);
    replicas.edits.put(0, batch -> batch.setHasMoreBlocks(batch.getCursor().getHeight() < 3));

    readUntilComplete(openFeed(Wire.EventCursor.getDefaultInstance()), 3);

    assertThat(batches).map(EventFeed.Batch::isStale).containsExactly(true, true, false);
  }

  @Test
  void isStaleUntilItsReplicaHasFinishedTheEpochChange() throws Exception {
    replicas.edits.put(
        0, batch -> batch.setReversals(Wire.EventBatch.Reversals.REVERSALS_REMAINING));

    assertThat(readWithNewFeed().isStale()).isTrue();
  }

  /** A relay retries after an {@link UnavailableException}, and ends after any other. */
  @Test
  void isUnavailableWhileTheRecordsOfACompactAnchorAreMissing() throws Exception {
    replicas.addTransfers(1);
    Wire.EventCursor cursor = readWithNewFeed().cursor();
    replicas.chain.closeEpoch();
    EpochHistory complete = replicas.getHistory();
    EpochHistory compact = complete.startFromSummary(complete.getSummary(1));
    replicas =
        new MockFeedTransport() {
          @Override
          public EpochHistory getHistory() {
            return compact;
          }
        };

    assertThatThrownBy(() -> openFeed(cursor).readBatch()).isInstanceOf(UnavailableException.class);
  }

  /** Replica 1 supplies the blocks up to {@code endHeight}, without the event of one. */
  private void readDuringOutage(long omittedHeight, int endHeight) throws InterruptedException {
    replicas.stoppedBanks.add(0);
    replicas.edits.put(
        1, batch -> batch.getCursor().getHeight() == omittedHeight ? batch.clearBlocks() : batch);
    replicas.addTransfers(endHeight - replicas.chain.listExecutions().size());
    while (readWithNewFeed().deliveredHeight() < endHeight) {
      assertThat(batches.getLast().isStale()).isTrue();
    }
    assertThat(listHeights()).doesNotContain(omittedHeight);
    replicas.stoppedBanks.clear();
  }

  private EventFeed.Batch readWithNewFeed() throws InterruptedException {
    try (EventFeed feed =
        openFeed(
            batches.isEmpty()
                ? Wire.EventCursor.getDefaultInstance()
                : batches.getLast().cursor())) {
      batches.add(feed.readBatch());
    }
    return batches.getLast();
  }

  private void readUntilComplete(EventFeed feed, long height) throws InterruptedException {
    do {
      assertThat(batches).hasSizeLessThan(1_000);
      batches.add(feed.readBatch());
    } while (getLastCompleteHeight() < height);
  }

  private static Wire.EventBatch.Builder markWithoutQuorum(Wire.EventBatch.Builder batch) {
    batch.getViewBuilder().setState(Wire.ReplicaState.REPLICA_STATE_NO_QUORUM).setStale(true);
    return batch.clearBlocks().clearCursor();
  }

  private long getLastCompleteHeight() {
    return batches.isEmpty() ? 0 : batches.getLast().completeHeight();
  }

  private List<Long> listHeights() {
    return batches.stream()
        .flatMap(batch -> batch.transfers().stream())
        .map(receipt -> receipt.blockProof().header().height())
        .toList();
  }

  private static List<Long> listRange(long endHeight) {
    return LongStream.rangeClosed(1, endHeight).boxed().toList();
  }

  private EventFeed openFeed(Wire.EventCursor cursor) {
    var tracker = new FeedTracker(cursor, replicas.getHistory(), 0, new Random(1));
    return new EventFeed(replicas, () -> List.of(0, 1, 2, 3), tracker, FeedMode.FINAL);
  }
}
