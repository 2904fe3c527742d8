package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.grpc.Wire;

/** The feed of bank 0 catches up. The times are those of the mock's clock. */
@Timeout(120)
class FeedRaceTest {
  private static final int EVENT_COUNT = 150;
  private static final long SHORT_CATCH_UP_MILLIS = 10_000;

  private final MockFeedTransport replicas = new MockFeedTransport();
  private final List<EventFeed.Batch> batches = new ArrayList<>();

  @BeforeEach
  void addBacklog() {
    replicas.pollMillis = 0;
    replicas.addTransfers(EVENT_COUNT);
  }

  @Test
  void movesToAFasterReplicaWithFewerFeedsAndStaysThere() throws Exception {
    setLoad(1, 5, 400);
    setLoad(2, 1, 400);
    setLoad(3, 1, 100);

    readBacklog(List.of(1, 2, 3));

    assertThat(batches.stream().map(EventFeed.Batch::replicaBank).distinct()).containsExactly(1, 3);
    assertThat(batches).map(EventFeed.Batch::replicaBank).isSorted();
    assertThat(replicas.getTimeMillis()).isLessThan(EVENT_COUNT * 400 / 2);
  }

  @Test
  void passesReplicasThatFailOrAreSilent() throws Exception {
    setLoad(1, 5, 400);
    replicas.stoppedBanks.add(2);
    replicas.silentCallIndexes.add(2);
    setLoad(3, 1, 100);

    readBacklog(List.of(1, 2, 3));

    assertThat(batches.getLast().replicaBank()).isEqualTo(3);
  }

  @Test
  void staysInAShortCatchUpIfTheOthersHaveAsManyFeeds() throws Exception {
    setLoad(1, 2, 100);
    setLoad(2, 2, 20);

    readUntil(openFeed(List.of(1, 2)), SHORT_CATCH_UP_MILLIS);

    assertThat(batches).allMatch(batch -> batch.replicaBank() == 1);
    assertThat(replicas.callCount).isBetween(2, 6);
    assertThat(replicas.lastRequest.getCatchingUpFeedLimit()).isOne();
  }

  /** The other replica is five times as fast. A feed gains on the log from 60 blocks a second. */
  @ParameterizedTest
  @CsvSource({"7, 1", "5, 2"})
  void staysInALongCatchUpThatGainsIfTheOthersHaveAsManyFeeds(
      int blockCountPerBatch, int expectedBank) throws Exception {
    replicas.blockCountPerBatch = blockCountPerBatch;
    replicas.addTransfers((2 * blockCountPerBatch - 1) * EVENT_COUNT);
    setLoad(1, 2, 100);
    setLoad(2, 2, 20);

    readUntil(openFeed(List.of(1, 2)), 2 * SHORT_CATCH_UP_MILLIS);

    assertThat(batches).map(EventFeed.Batch::replicaBank).isSorted().endsWith(expectedBank);
  }

  @ParameterizedTest
  @CsvSource({"100, 2", "240, 1"})
  void leavesAReplicaAtWhichItHardlyGainsForABusyOneThatIsTwiceAsFast(
      long otherIntervalMillis, int expectedBank) throws Exception {
    setLoad(1, 2, 400);
    setLoad(2, 3, otherIntervalMillis);

    readBacklog(List.of(1, 2));

    assertThat(batches).map(EventFeed.Batch::replicaBank).isSorted().endsWith(expectedBank);
  }

  @Test
  void returnsToANearerReplicaOnceTheOtherFeedsHaveLeft() throws Exception {
    replicas.distanceOrder = Comparator.naturalOrder();
    setLoad(1, 5, 800);
    setLoad(2, 1, 200);
    replicas.onCall =
        (bank, _) -> {
          if (bank == 1 && replicas.getTimeMillis() > 10_000) {
            setLoad(1, 1, 40);
          }
        };

    readBacklog(List.of(1, 2));

    assertThat(batches).anyMatch(batch -> batch.replicaBank() == 2);
    assertThat(batches.getLast().replicaBank()).isOne();
    assertThat(replicas.getTimeMillis()).isLessThan(25_000);
  }

  @Test
  void startsNoRaceInAShortCatchUpAloneAtOneOfTheNearestReplicas() throws Exception {
    setLoad(1, 1, 100);

    readUntil(openFeed(List.of(1, 2, 3)), SHORT_CATCH_UP_MILLIS);

    assertThat(replicas.callCount).isOne();
  }

  @Test
  void startsNoRaceInAShortCatchUpAtTheOwnReplica() throws Exception {
    setLoad(0, 5, 100);

    readUntil(openFeed(List.of(0, 1, 2, 3)), SHORT_CATCH_UP_MILLIS);

    assertThat(replicas.callCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void leavesASlowReplicaAtWhichItIsAloneAndDoesNotReturnToCatchUp(int slowBank) throws Exception {
    setLoad(slowBank, 1, 800);
    setLoad(2, 1, 200);

    readBacklog(List.of(slowBank, 2));

    assertThat(batches).map(EventFeed.Batch::replicaBank).isSorted().endsWith(2);
    assertThat(replicas.getTimeMillis()).isLessThan(45_000);
  }

  @Test
  void staysAtTheOwnReplicaUnlessAnotherIsTwiceAsFast() throws Exception {
    setLoad(0, 1, 160);
    setLoad(1, 1, 100);

    readBacklog(List.of(0, 1));

    assertThat(replicas.callCount).isGreaterThan(1);
    assertThat(batches).allMatch(batch -> batch.replicaBank() == 0);
  }

  @Test
  void returnsToTheOwnReplicaOnceItHasCaughtUp() throws Exception {
    setLoad(0, 1, 800);
    setLoad(1, 1, 100);
    EventFeed feed = readBacklog(List.of(0, 1));
    assertThat(batches.getLast().replicaBank()).isOne();
    assertThat(batches.getLast().completeHeight()).isLessThan(EVENT_COUNT);
    setLoad(0, 0, 20);
    setLoad(1, 0, 100);

    EventFeed.Batch batch = readUntil(feed, replicas.getTimeMillis() + 15_000);

    assertThat(batch.replicaBank()).isZero();
    assertThat(batch.completeHeight()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void leavesTheWinnerOfARaceThatClaimsAnEndlessCatchUp() throws Exception {
    setLoad(0, 1, 800);
    setLoad(1, 1, 100);
    EventFeed feed = readBacklog(List.of(0, 1));
    setLoad(0, 0, 100);

    while (replicas.getTimeMillis() < 150_000) {
      replicas.addTransfers(1);
      readUntil(feed, replicas.getTimeMillis() + 10_000);
    }

    assertThat(batches.getLast().replicaBank()).isZero();
  }

  /** No replica is faster than 1, until the other feeds of the near replica 2 have finished. */
  @ParameterizedTest
  @ValueSource(longs = {400, 800})
  void racesANearReplicaAgainBeforeItHasTriedAllFarOnes(long otherIntervalMillis) throws Exception {
    List<Integer> banks = IntStream.rangeClosed(1, 17).boxed().toList();
    banks.forEach(bank -> setLoad(bank, 2, otherIntervalMillis));
    setLoad(1, 3, 400);
    replicas.onCall =
        (_, _) -> {
          if (replicas.getTimeMillis() > 8_000) {
            setLoad(2, 1, 40);
          }
        };

    readBacklog(banks);

    assertThat(batches.getLast().replicaBank()).isEqualTo(2);
    assertThat(replicas.getTimeMillis()).isLessThan(25_000);
  }

  @Test
  void findsAFarReplicaIfAllNearOnesAreSlow() throws Exception {
    List<Integer> banks = IntStream.rangeClosed(1, 7).boxed().toList();
    banks.forEach(bank -> setLoad(bank, 2, 400));
    setLoad(7, 1, 40);

    readBacklog(banks);

    assertThat(batches.getLast().replicaBank()).isEqualTo(7);
  }

  @Test
  void startsNoRaceIfItsReaderNeverWaits() throws Exception {
    setLoad(1, 5, 0);
    EventFeed feed = openFeed(List.of(1, 2, 3));

    for (int count = 0; count < 100; count++) {
      feed.readBatch();
      replicas.advanceTime(100);
    }

    assertThat(replicas.callCount).isOne();
  }

  private void setLoad(int bank, int feedCount, long batchIntervalMillis) {
    replicas.edits.put(bank, batch -> batch.setCatchingUpFeedCount(feedCount));
    replicas.batchIntervalsMillis.put(bank, batchIntervalMillis);
  }

  private EventFeed openFeed(List<Integer> banks) {
    var tracker =
        new FeedTracker(
            Wire.EventCursor.getDefaultInstance(), replicas.getHistory(), 0, new Random(1));
    return new EventFeed(replicas, () -> banks, tracker, FeedMode.SAVED);
  }

  private EventFeed.Batch readUntil(EventFeed feed, long endMillis) throws InterruptedException {
    do {
      batches.add(feed.readBatch());
    } while (replicas.getTimeMillis() < endMillis);
    // Only the last block of each batch has an event.
    assertThat(batches)
        .flatMap(EventFeed.Batch::transfers)
        .hasSize((int) batches.getLast().deliveredHeight() / replicas.blockCountPerBatch)
        .doesNotHaveDuplicates();
    return batches.getLast();
  }

  private EventFeed readBacklog(List<Integer> banks) throws InterruptedException {
    EventFeed feed = openFeed(banks);
    do {
      batches.add(feed.readBatch());
    } while (batches.getLast().deliveredHeight() < EVENT_COUNT);
    assertThat(batches)
        .flatMap(EventFeed.Batch::transfers)
        .hasSize(EVENT_COUNT)
        .doesNotHaveDuplicates();
    return feed;
  }
}
