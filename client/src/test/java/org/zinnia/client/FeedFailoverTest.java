package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.feed.FeedAudit;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.grpc.Wire;

/** The feed of bank 0, whose replica is silent or lags. The times are those of the mock's clock. */
@Timeout(60)
class FeedFailoverTest {
  private final MockFeedTransport replicas = new MockFeedTransport();
  private final List<EventFeed.Batch> batches = new ArrayList<>();
  private EventFeed feed = openFeed(Wire.EventCursor.getDefaultInstance(), List.of(0, 1, 2, 3));

  @BeforeEach
  void readFirstEvent() throws Exception {
    replicas.addTransfers(1);
    pollFor(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void leavesSilentReplicasWithinTwoSecondsAndReturns(int silentCount) throws Exception {
    replicas.silentBanks.addAll(List.of(0, 1).subList(0, silentCount));
    replicas.addTransfers(2);

    pollFor(2_000);

    assertThat(batches.getLast().replicaBank()).isEqualTo(silentCount);
    assertThat(batches.getLast().failoverReason()).isEqualTo("replica 0: it is silent");
    assertEachEventOnce(3);

    replicas.silentBanks.clear();
    pollFor(8_000);

    assertThat(batches.getLast().replicaBank()).isZero();
    assertThat(batches.getLast().cursor().getHeight()).isEqualTo(3);
    assertEachEventOnce(3);
  }

  @Test
  void leavesALaggingReplicaUntilItIsCurrent() throws Exception {
    replicas.wallTimeMillis = Long.MAX_VALUE;
    setHeight(0, 3);
    replicas.addTransfers(39);

    pollFor(1_000);

    assertThat(batches.getLast().replicaBank()).isEqualTo(1);
    assertThat(batches.getLast().failoverReason()).isEqualTo("replica 0: it lags");

    replicas.wallTimeMillis = 0;
    pollFor(12_000);

    assertThat(batches.getLast().replicaBank()).isEqualTo(1);

    replicas.edits.clear();
    pollFor(20_000);

    assertThat(batches.getLast().cursor().getHeight()).isEqualTo(40);
    assertEachEventOnce(40);
  }

  @Test
  void leavesADegradedReplicaBeforeItLagsAndReturnsWithoutTheMark() throws Exception {
    for (int bank : List.of(0, 1)) {
      replicas.edits.put(
          bank, batch -> batch.setView(batch.getView().toBuilder().setDegraded(true)));
    }
    replicas.addTransfers(39);

    pollFor(2_000);
    assertThat(batches.getLast().replicaBank()).isEqualTo(2);
    pollFor(12_000);
    assertThat(batches.getLast().replicaBank()).isEqualTo(2);

    replicas.edits.clear();
    pollFor(8_000);
    assertThat(batches.getLast().replicaBank()).isZero();
    assertEachEventOnce(40);
  }

  @Test
  void catchesUpAtADegradedReplicaBeforeItLeaves() throws Exception {
    replicas.edits.put(0, batch -> batch.setView(batch.getView().toBuilder().setDegraded(true)));
    replicas.addTransfers(99);

    pollFor(14_000);

    assertThat(batches)
        .filteredOn(batch -> batch.deliveredHeight() < 60)
        .allMatch(batch -> batch.replicaBank() == 0);
    assertThat(batches.getLast().replicaBank()).isEqualTo(1);
    assertEachEventOnce(100);
  }

  @Test
  void returnsToADegradedReplicaToCatchUp() throws Exception {
    replicas.edits.put(0, batch -> batch.setView(batch.getView().toBuilder().setDegraded(true)));
    replicas.addTransfers(9);
    pollFor(2_000);
    assertThat(batches.getLast().replicaBank()).isEqualTo(1);
    replicas.batchIntervalsMillis.put(1, 800L);
    replicas.addTransfers(90);

    pollFor(6_000);

    assertThat(batches.getLast().replicaBank()).isZero();
  }

  @Test
  void waitsLongerForASilentReplicaWhileItCatchesUp() throws Exception {
    replicas.addTransfers(99);
    pollFor(500);
    replicas.silentBanks.add(0);

    pollFor(3_500);
    assertThat(replicas.callCount).isOne();
    pollFor(1_000);
    assertThat(batches.getLast().replicaBank()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale", "degraded", "lagging"})
  void getsOmittedEventsFromAnOwnReplicaThatNeverRecovers(String defect) throws Exception {
    replicas.edits.put(
        1, batch -> batch.getCursor().getHeight() == 3 ? batch.clearBlocks() : batch);
    replicas.stoppedBanks.add(0);
    replicas.addTransfers(3);
    pollFor(1_000);
    replicas.stoppedBanks.clear();
    replicas.edits.put(
        0,
        batch -> {
          batch
              .getViewBuilder()
              .setStale(defect.equals("stale"))
              .setDegraded(defect.equals("degraded"));
          return defect.equals("lagging")
              ? batch.setView(batch.getView().toBuilder().setHeight(-20))
              : batch;
        });

    while (batches.stream()
        .flatMap(batch -> batch.transfers().stream())
        .noneMatch(event -> event.blockProof().header().height() == 3)) {
      assertThat(batches.getLast().completeHeight()).isLessThan(3);
      assertThat(batches.getLast().isStale() || batches.getLast().mayRepeat()).isTrue();
      assertThat(replicas.getTimeMillis()).isLessThan(FeedAudit.AUDIT_INTERVAL_MILLIS + 15_000);
      replicas.addTransfers(1);
      pollFor(1_000);
    }
    pollFor(5_000);

    assertThat(batches).anyMatch(batch -> batch.completeHeight() > 20);
  }

  @Test
  void confirmsEventsAtADegradedOwnReplicaWithoutReturningToIt() throws Exception {
    replicas.edits.put(0, batch -> batch.setView(batch.getView().toBuilder().setDegraded(true)));
    replicas.addTransfers(3);
    pollFor(2_000);
    int firstIndex = batches.size();

    while (replicas.getTimeMillis() < FeedTracker.RETURN_TIMEOUT_MILLIS + 30_000) {
      replicas.addTransfers(1);
      pollFor(3_000);
    }

    assertThat(batches.subList(firstIndex, batches.size()))
        .allMatch(batch -> batch.replicaBank() == 1 && batch.isStale());
    assertThat(batches.getLast().deliveredHeight() - batches.getLast().completeHeight())
        .isLessThan(15);
    assertEachEventOnce(replicas.chain.listExecutions().size());
  }

  @Test
  void returnsToAStaleOwnReplicaIfTheOtherAllowsNoAudit() throws Exception {
    replicas.stoppedBanks.add(0);
    replicas.edits.put(
        1, batch -> batch.setReversals(Wire.EventBatch.Reversals.REVERSALS_REMAINING));
    pollFor(1_000);
    replicas.stoppedBanks.clear();
    replicas.edits.put(0, batch -> batch.setView(batch.getView().toBuilder().setStale(true)));

    while (replicas.getTimeMillis() < FeedTracker.RETURN_TIMEOUT_MILLIS + 20_000) {
      replicas.addTransfers(1);
      pollFor(3_000);
    }

    assertThat(batches).anyMatch(batch -> batch.completeHeight() > 30);
  }

  @Test
  void deliversItsBacklogBeforeItStartsAnAudit() throws Exception {
    replicas.stoppedBanks.add(0);
    replicas.addTransfers(1);
    pollFor(1_000);
    replicas.stoppedBanks.clear();
    replicas.addTransfers(150);
    List<Long> auditStartHeights = new ArrayList<>();
    replicas.onCall =
        (bank, cursor) -> {
          if (bank == 0 && cursor.getHeight() == 1) {
            auditStartHeights.add(batches.getLast().deliveredHeight());
          }
        };

    pollFor(30_000);

    assertThat(auditStartHeights).singleElement().matches(height -> height > 100);
    assertThat(batches.getLast().completeHeight()).isEqualTo(152);
    assertEachEventOnce(152);
  }

  @Test
  void staysIfOnlyItsClockIsAhead() throws Exception {
    replicas.wallTimeMillis = Long.MAX_VALUE;
    List.of(0, 1, 2, 3).forEach(bank -> setHeight(bank, 20 + bank));
    replicas.addTransfers(19);

    pollFor(10_000);

    assertThat(batches).allMatch(batch -> batch.replicaBank() == 0);
    assertThat(replicas.callCount).isBetween(2, 8);
    assertEachEventOnce(20);
  }

  @Test
  void staysAtItsOwnReplicaAndKeepsUpWithASlowConsumer() throws Exception {
    replicas.wallTimeMillis = Long.MAX_VALUE;
    replicas.pollMillis = 0;
    for (int round = 0; round < 15; round++) {
      for (int count = 0; count < 4; count++) {
        replicas.addTransfers(1);
        replicas.queueBatches();
        replicas.advanceTime(50);
      }
      batches.add(feed.readBatch());
    }

    assertThat(batches).allMatch(batch -> batch.replicaBank() == 0 && !batch.isStale());
    assertThat(batches.getLast().completeHeight()).isEqualTo(61);
    assertEachEventOnce(61);
  }

  @Test
  void auditsWhileItMovesBetweenOtherReplicas() throws Exception {
    replicas.edits.put(0, batch -> batch.setView(batch.getView().toBuilder().setDegraded(true)));
    // A probe replaces a stream only if it has something new.
    replicas.onCall = (_, _) -> replicas.addTransfers(1);
    while (replicas.getTimeMillis() < FeedAudit.AUDIT_INTERVAL_MILLIS + 10_000) {
      replicas.edits.keySet().retainAll(List.of(0));
      replicas.edits.put(batches.getLast().replicaBank(), replicas.edits.get(0));
      replicas.addTransfers(2);
      pollFor(3_000);
    }

    assertThat(batches).map(EventFeed.Batch::replicaBank).contains(1, 2);
    assertThat(batches.getLast().replicaBank()).isNotZero();
    assertThat(batches.getLast().completeHeight()).isGreaterThan(10);
    assertEachEventOnce((int) batches.getLast().deliveredHeight());
  }

  /** The chain has 2 blocks a second, and a slow link carries a batch with one every 0.8 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAReplicaWhoseBacklogGrowsOnlyForAFasterOne(boolean hasFasterReplica) throws Exception {
    replicas.pollMillis = 0;
    List.of(0, 1, 2, 3).forEach(bank -> replicas.batchIntervalsMillis.put(bank, 800L));
    replicas.batchIntervalsMillis.put(2, hasFasterReplica ? 40L : 800L);
    replicas.addTransfers(40);

    for (int step = 0; step < 40; step++) {
      replicas.addTransfers(1);
      pollFor(500);
    }

    assertThat(batches.getLast().replicaBank()).isEqualTo(hasFasterReplica ? 2 : 0);
    assertThat(batches).noneMatch(batch -> batch.replicaBank() % 2 == 1);
    assertEachEventOnce(hasFasterReplica ? 81 : (int) batches.getLast().deliveredHeight());
  }

  @Test
  void movesToTheNearestReplicaWithoutASeat() throws Exception {
    feed = openFeed(batches.getLast().cursor(), List.of(1, 2, 3));
    replicas.distanceOrder = Comparator.reverseOrder();
    pollFor(6_000);
    assertThat(batches.getLast().replicaBank()).isEqualTo(3);

    replicas.stoppedBanks.add(3);
    replicas.addTransfers(1);
    pollFor(1_000);
    assertThat(batches.getLast().replicaBank()).isEqualTo(2);
    replicas.stoppedBanks.clear();
    pollFor(6_000);

    assertThat(batches.getLast().replicaBank()).isEqualTo(3);
    assertEachEventOnce(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesASilentOwnReplicaAfterAnEpochChange(boolean isReopened) throws Exception {
    replicas.silentBanks.add(0);
    replicas.chain.closeEpoch();
    replicas.addTransfers(1);
    if (isReopened) {
      feed = openFeed(batches.getLast().cursor(), List.of(0, 1, 2, 3));
    }

    pollFor(5_000);

    assertEachEventOnce(2);
  }

  @Test
  void keepsTheCompleteHeightOfSavedEventsInAFailover() throws Exception {
    replicas.edits.put(0, batch -> batch.setCursor(batch.getCursorBuilder().clearFinalHeight()));
    replicas.addTransfers(2);
    pollFor(1_000);
    replicas.stoppedBanks.add(0);
    pollFor(1_000);

    assertThat(batches.getLast().replicaBank()).isEqualTo(1);
    assertThat(batches).map(EventFeed.Batch::completeHeight).isSorted().endsWith(3L);
  }

  private EventFeed openFeed(Wire.EventCursor cursor, List<Integer> banks) {
    var tracker = new FeedTracker(cursor, replicas.getHistory(), 0, new Random(1));
    return new EventFeed(replicas, () -> banks, tracker, FeedMode.SAVED);
  }

  private void setHeight(int bank, long height) {
    replicas.edits.put(bank, batch -> batch.setView(batch.getView().toBuilder().setHeight(height)));
  }

  private void pollFor(long durationMillis) throws InterruptedException {
    long endMillis = replicas.getTimeMillis() + durationMillis;
    while (replicas.getTimeMillis() < endMillis) {
      EventFeed.Batch batch = feed.pollBatch();
      if (batch != null) {
        batches.add(batch);
      }
    }
  }

  private void assertEachEventOnce(int eventCount) {
    assertThat(batches)
        .flatMap(EventFeed.Batch::transfers)
        .hasSize(eventCount)
        .doesNotHaveDuplicates();
  }
}
