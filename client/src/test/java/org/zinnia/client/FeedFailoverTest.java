package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.feed.ConfirmationSchedule;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.grpc.Wire;

/** The feed of bank 0, whose replica is silent or lags. The times are those of the mock's clock. */
@Timeout(60)
class FeedFailoverTest {
  private final MockFeedTransport replicas = new MockFeedTransport();
  private final List<EventFeed.Batch> batches = new ArrayList<>();
  private final EventFeed feed =
      new EventFeed(
          replicas,
          () -> List.of(0, 1, 2, 3),
          new FeedTracker(
              Wire.EventCursor.getDefaultInstance(), replicas.getHistory(), 0, new Random(1)),
          FeedMode.SAVED);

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
      assertThat(replicas.getTimeMillis())
          .isLessThan(ConfirmationSchedule.AUDIT_INTERVAL_MILLIS + 15_000);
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

    while (replicas.getTimeMillis() < ConfirmationSchedule.RETURN_TIMEOUT_MILLIS + 30_000) {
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

    while (replicas.getTimeMillis() < ConfirmationSchedule.RETURN_TIMEOUT_MILLIS + 20_000) {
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
