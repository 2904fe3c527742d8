package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Relays of bank 0 that share only a database. */
class FeedRelayTest implements FeedRelay.Books {
  @TempDir Path directory;
  private final MockFeedTransport replicas = new MockFeedTransport();
  private final TestDatabase database = new TestDatabase(EventTable.SCHEMA);
  private final ClientRuntime runtime = new ClientRuntime(replicas.getHistory());
  private final EventTable table = new EventTable(replicas.getHistory().getChainId(), 0);
  private int remainingFailureCount;
  private int remainingRollbackCount;
  private Runnable beforeReadingBalances = () -> {};

  @BeforeEach
  void addFeed() {
    database.runTransaction(
        connection -> {
          table.addFeed(connection, 0);
          return null;
        });
  }

  @AfterEach
  void closeResources() {
    runtime.close();
    database.close();
  }

  @Test
  void booksOnceWhileTwoRelaysReadAndOneTakesOver() throws Exception {
    var first = createRelay();
    var second = createRelay();
    replicas.addTransfers(3);
    pollFeed(first, 1);
    pollFeed(second, 1);

    for (int round = 0; round < 4; round++) {
      pollFeed(first, 1);
      pollFeed(second, 1);
    }
    assertThat(pollFeed(first, 1)).isZero();
    assertThat(pollFeed(second, 1)).as("the standby's delay").isPositive();
    replicas.addTransfers(2);
    pollFeed(second, 4);
    assertThat(database.listBookings()).hasSize(5);
    pollFeed(first, 6);

    assertThat(database.listBookings()).containsExactly("1", "2", "3", "4", "5");
    assertThat(database.<Map<Long, Long>>runTransaction(next -> table.sumEventsAbove(next, 3)))
        .isEqualTo(Map.of(Ids.createAccountId(0, 1), -9L));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void removesTheRepeatsOfAFeedThatGoesBackForAnOmission(long prunedHeight) throws Exception {
    var relay = createRelay();
    replicas.stoppedBanks.add(0);
    replicas.edits.put(
        1, batch -> batch.getCursor().getHeight() == 2 ? batch.clearBlocks() : batch);
    replicas.addTransfers(3);
    pollFeed(relay, 10);
    assertThat(database.listBookings()).containsExactly("1", "3");

    database.runTransaction(
        connection -> {
          table.pruneEvents(connection, prunedHeight);
          return null;
        });
    replicas.stoppedBanks.clear();
    pollFeed(relay, 100);

    assertThat(database.listBookings()).containsExactly("1", "3", "2");
    assertThat(database.<Map<Long, Long>>runTransaction(next -> table.sumEventsAbove(next, 0)))
        .containsValue(prunedHeight - 6);
  }

  @Test
  void prunesNoHeightThatItsOwnReplicaHasNotConfirmed() throws Exception {
    var relay = createRelay();
    replicas.stoppedBanks.add(0);
    replicas.edits.put(
        1, batch -> batch.getCursor().getHeight() == 2 ? batch.clearBlocks() : batch);
    replicas.addTransfers(3);
    pollFeed(relay, 10);

    var reconciliation = new FeedRelay.Reconciliation(createEmptyListing(3), new TreeMap<>());
    database.runTransaction(
        connection -> {
          table.pruneEvents(connection, reconciliation);
          return null;
        });
    replicas.stoppedBanks.clear();
    pollFeed(relay, 100);

    assertThat(database.listBookings()).containsExactly("1", "3", "2");
  }

  /** The database loses the commit of the first relay, and the second stores its own first one. */
  @Test
  void skipsNoEventAfterALostCommitWhoseBatchCountRecurs() throws Exception {
    replicas.stoppedBanks.add(0);
    var initial = database.runTransaction(table::readPosition);
    var paused = createRelay();
    replicas.addTransfers(1);
    pollFeed(paused, 3);
    assertThat(database.listBookings()).containsExactly("1");
    database.runTransaction(
        connection -> {
          Sql.executeUpdate(connection, "DELETE FROM bookings");
          Sql.executeUpdate(connection, "DELETE FROM zinnia_events");
          var emptyBatch = new EventTable.Position(1, 0, initial.getCursor());
          return table.replacePosition(connection, table.readPosition(connection), emptyBatch);
        });
    replicas.addTransfers(1);

    pollFeed(paused, 8);

    assertThat(database.listBookings()).containsExactly("1", "2");
  }

  /** The active relay stores a batch between any two steps of the other, until it has to wait. */
  @Test
  void takesOverFromARelayThatCannotReachTheBanksReplica() throws Exception {
    var cutOff = createRelay();
    var connected = createRelay();
    pollFeed(connected, 1);
    replicas.stoppedBanks.add(0);
    pollFeed(cutOff, 2);

    for (int round = 0; round == 0 || pollFeed(cutOff, 1) == 0; round++) {
      assertThat(round).isLessThan(30);
      replicas.addTransfers(1);
      assertThat(database.runTransaction(table::readPosition).completeHeight()).isZero();
      if (round > 0) {
        replicas.stoppedBanks.clear();
        pollFeed(connected, 1);
        replicas.stoppedBanks.add(0);
      }
    }
    replicas.stoppedBanks.clear();
    pollFeed(connected, 40);

    int eventCount = replicas.chain.listExecutions().size();
    assertThat(database.runTransaction(table::readPosition).completeHeight()).isEqualTo(eventCount);
    assertThat(database.listBookings()).hasSize(eventCount).doesNotHaveDuplicates();
  }

  @Test
  void booksABatchAgainWhoseTransactionFailed() throws Exception {
    var relay = createRelay();
    replicas.addTransfers(2);
    remainingFailureCount = 1;
    assertThatThrownBy(() -> pollFeed(relay, 2)).hasMessage("deadlock");

    relay.closeFeed();
    pollFeed(relay, 4);

    assertThat(database.listBookings()).containsExactly("1", "2");
  }

  @Test
  void booksOnceAfterARollbackThatTheBooksIgnore() throws Exception {
    var relay = createRelay();
    replicas.addTransfers(2);
    remainingRollbackCount = 1;
    assertThatThrownBy(() -> pollFeed(relay, 2)).isInstanceOf(SQLException.class);

    relay.closeFeed();
    pollFeed(relay, 4);

    assertThat(database.listBookings()).containsExactly("1", "2");
  }

  @Test
  void reversesABookingOnceWhoseFinalBlockIsDisplaced() throws Exception {
    var relay = createRelay();
    replicas.addTransfers(2);
    pollFeed(relay, 4);
    Receipt displaced = replicas.chain.findReceipt(1);
    replicas.chain.recoverFromFork(1);
    var reversal = replicas.createWithdrawal(displaced);
    replicas.answersReceipts = true;
    replicas.edits.put(2, batch -> batch.setDisplaced(reversal));

    for (int restart = 0; restart < 2; restart++) {
      relay.closeFeed();
      pollFeed(relay, 3);
    }

    assertThat(database.listBookings()).containsExactly("1", "2", "-2");
  }

  @Test
  void reconcilesOneStateOfTheDatabaseWhileAnotherHostBooks() throws Exception {
    var relay = createRelay();
    replicas.addTransfers(2);
    pollFeed(relay, 4);
    replicas.addTransfers(1);
    beforeReadingBalances = () -> assertThatNoException().isThrownBy(() -> pollFeed(relay, 2));
    AccountListing point = createEmptyListing(1);

    assertThat(createRelay().compareBalances(point, Duration.ZERO).orElseThrow().differences())
        .isEqualTo(Map.of(Ids.createAccountId(0, 1), -1L));
    assertThat(database.listBookings()).containsExactly("1", "2", "3");
  }

  @Override
  public void bookTransfer(Connection connection, Operation.Transfer transfer, Receipt receipt)
      throws SQLException {
    if (remainingRollbackCount-- > 0) {
      connection.rollback();
    }
    TestDatabase.addBooking(connection, Long.toString(transfer.amount()));
    if (remainingFailureCount-- > 0) {
      throw new SQLException("deadlock");
    }
  }

  @Override
  public void reverseTransfer(
      Connection connection, Operation.Transfer transfer, ReversalProof proof) throws SQLException {
    TestDatabase.addBooking(connection, Long.toString(-transfer.amount()));
  }

  @Override
  public Map<Long, Long> readBalances(Connection connection) throws SQLException {
    beforeReadingBalances.run();
    long sum =
        Sql.queryRows(
                connection,
                1,
                row -> row.getLong(1),
                "SELECT SUM(CAST(text AS BIGINT)) FROM bookings")
            .getFirst();
    return Map.of(Ids.createAccountId(0, 1), -sum);
  }

  private AccountListing createEmptyListing(long height) {
    Statement checkpoint =
        Statement.forAttestation(0, new BlockId(height, Digest.ZERO), Digest.ZERO)
            .withKind(StatementKind.CONFIRM);
    return new AccountListing(0, replicas.getHistory().getGenesis(), List.of(), _ -> false)
        .addResponse(
            Wire.ListAccountsResponse.newBuilder()
                .setCheckpoint(WireCodec.encodeValue(replicas.chain.certifyStatement(checkpoint)))
                .build(),
            replicas.getHistory());
  }

  private FeedRelay createRelay() throws IOException {
    return new FeedRelay(
        runtime, MockChain.createCredentials(), directory.resolve("epochs"), database.pool, this);
  }

  /** Returns the delay that the last step asks for. */
  private long pollFeed(FeedRelay relay, int stepCount) throws Exception {
    long delayMillis = 0;
    for (int step = 0; step < stepCount; step++) {
      delayMillis = relay.pollFeed(this::openFeed);
    }
    return delayMillis;
  }

  private EventFeed openFeed(Wire.EventCursor cursor) {
    return new EventFeed(
        replicas,
        () ->
            List.of(0, 1, 2, 3).stream()
                .filter(replicas.getHistory().getCommittee().getBanks()::contains)
                .toList(),
        new FeedTracker(cursor, replicas.getHistory(), 0, new Random(1)),
        FeedMode.FINAL);
  }
}
