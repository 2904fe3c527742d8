package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.zinnia.client.MockChain.createTransfer;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.sql.ConnectionPoolDataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.ExpectedFailure;

/** Hosts that share only a database. An order's key and reference follow from its amount. */
class OrderRelayTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;
  private TestDatabase database = new TestDatabase(OrderTable.SCHEMA);
  private final List<Host> hosts = new ArrayList<>();
  private final List<Entry> entriesInFlight = new CopyOnWriteArrayList<>();
  private OrderTable table;
  private int remainingFailureCount;
  private boolean isDeviceDown;
  private OrderRelay.Handler afterBooking = (_, _, _) -> {};

  private final class DeviceKey implements SigningKey {
    private final SigningKey key = MockChain.createCredentials().key();

    @Override
    public PublicKey getPublicKey() {
      return key.getPublicKey();
    }

    @Override
    public Signature sign(byte[] message) {
      if (isDeviceDown) {
        throw new KeyUnavailableException("the device is down", new IOException());
      }
      return key.sign(message);
    }
  }

  private final class Host {
    final SimulatedProcess process = new SimulatedProcess(cluster);
    final OrderRelay relay;

    Host() throws IOException {
      this(hosts.size());
    }

    /** Has the files of the host at {@code index}. */
    Host(int index) throws IOException {
      relay =
          new OrderRelay(
              process.runtime,
              new Credentials(MockChain.GATEWAY_ID, new DeviceKey()),
              directory.resolve("epochs" + index),
              database.pool,
              (connection, order, receipt) -> {
                TestDatabase.addBooking(connection, order.idempotencyKey() + " " + order.state());
                afterBooking.onFinal(connection, order, receipt);
                if (remainingFailureCount-- > 0) {
                  throw new SQLException("deadlock");
                }
              });
      hosts.add(this);
    }
  }

  @BeforeEach
  void addGateway() {
    table = new OrderTable(cluster.chain.getHistory().getChainId(), MockChain.GATEWAY_ID);
    database.runTransaction(
        connection -> {
          table.addGateway(connection);
          return null;
        });
  }

  @AfterEach
  void closeHosts() {
    hosts.forEach(host -> host.relay.closeSession());
    hosts.forEach(host -> host.process.close());
    database.close();
  }

  @Test
  void paysAndBooksOnceWhileTwoHostsClaimAtTheSameMoment() throws Exception {
    Host[] both = {new Host(), new Host()};
    runHosts(1_000, both);
    addOrders(1, 2, MockChain.BALANCE + 1);
    addOrders(3, 2, 1);

    finishOrders(both);

    assertThat(cluster.replicas.get(0).entryCount).hasValue(4);
    assertThat(cluster.chain.listAppliedClaims()).hasSize(1);
    assertPaidOnce(1, 2, MockChain.BALANCE + 1, 3);
    assertThat(database.listBookings())
        .containsExactlyInAnyOrder("1 APPLIED", "2 APPLIED", "1001 REJECTED", "3 APPLIED");
  }

  @Test
  void paysOnceWhileTheHostsAreOnDifferentSidesOfAFork() throws Exception {
    var first = new Host();
    var second = new Host();
    runHosts(1_000, first, second);
    MockChain loser = cluster.chain.copyBranch();
    addOrders(1);
    runHosts(1_000, first);
    addOrders(2, 3);
    cluster.replicas.forEach(replica -> replica.chain = loser);
    runHosts(1_000, second);
    assertThat(loser.listOperations()).hasSize(3);
    assertThat(database.listBookings()).isEmpty();

    cluster.chain.recoverFromFork(1);
    cluster.replicas.forEach(replica -> replica.chain = cluster.chain);
    runHosts(10_000, second);
    finishOrders(second);
    finishOrders(first, second);

    assertPaidOnce(1, 2, 3);
    assertThat(database.listBookings())
        .containsExactlyInAnyOrder("1 APPLIED", "2 APPLIED", "3 APPLIED");
  }

  @Test
  void takesOverFromAPausedHostThatResumesLater() throws Exception {
    var paused = new Host();
    addOrders(1, 2);
    runHosts(1_000, paused);
    assertPaidOnce(1, 2);
    addOrders(3);
    paused.relay.pollDatabase();

    finishOrders(new Host());
    assertThat(database.listBookings()).hasSize(3);
    finishOrders(paused);

    assertPaidOnce(1, 2, 3);
    assertThat(database.listBookings()).containsExactly("1 APPLIED", "2 APPLIED", "3 APPLIED");
  }

  @Test
  void sendsNoOrderWhoseTransactionRollsBackAndLeavesNoGap() throws Exception {
    var host = new Host();
    try (var connection = database.pool.getConnection()) {
      assertThatThrownBy(() -> table.addOrder(connection, "1", createTransfer(1)))
          .hasMessageContaining("autoCommit=true");
      connection.setAutoCommit(false);
      table.addOrder(connection, "1", createTransfer(1));
      runHosts(1_000, host);
      connection.rollback();
    }
    addOrders(2);
    assertThatThrownBy(
            () -> database.runTransaction(next -> table.addOrder(next, "2", createTransfer(3))))
        .hasMessageContaining("different operation");

    finishOrders(host);

    assertPaidOnce(2);
    assertThat(cluster.chain.findReceipt(0)).isNotNull();
  }

  @Test
  void givesConcurrentTransactionsOneNumberForEachKey() {
    long addedCount =
        IntStream.range(0, 200)
            .parallel()
            .filter(
                index ->
                    database.runTransaction(
                        next -> table.addOrder(next, "k" + index % 50, createTransfer(1))))
            .count();

    assertThat(addedCount).isEqualTo(50);
    assertThat(database.<List<Order>>runTransaction(next -> table.listOpenOrders(next, 0, 100)))
        .map(Order::sequence)
        .isEqualTo(LongStream.range(0, 50).boxed().toList());
  }

  @Test
  void cancelsUnsentAndUnansweredOrdersButNoPaidOne() throws Exception {
    var host = new Host();
    addOrders(1);
    runHosts(1_000, host);
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    addOrders(2);
    runHosts(1_000, host);
    addOrders(3);

    for (String key : List.of("1", "2", "3")) {
      assertThat(database.<Boolean>runTransaction(next -> table.requestCancel(next, key))).isTrue();
    }
    runHosts(1_000, host);
    cluster.setBehavior(MockReplica.Behavior.HONEST, 0, 1, 2, 3);
    finishOrders(host);

    assertPaidOnce(1);
    assertThat(database.listBookings())
        .containsExactlyInAnyOrder("1 APPLIED", "2 CANCELLED", "3 CANCELLED");
    assertThat(database.<Boolean>runTransaction(next -> table.requestCancel(next, "1"))).isFalse();
  }

  @Test
  void booksAnOutcomeAgainWhoseTransactionFailed() throws Exception {
    var host = new Host();
    addOrders(1);
    remainingFailureCount = 1;
    assertThatThrownBy(() -> finishOrders(host)).hasMessage("deadlock");
    assertThat(database.listBookings()).isEmpty();

    host.relay.closeSession();
    finishOrders(host);

    assertThat(database.listBookings()).containsExactly("1 APPLIED");
    assertPaidOnce(1);
  }

  /** The paid order 2 gets an unused number, behind two new orders with used ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsBeforeARestoredDatabasePaysAgain(boolean keepsRunning) throws Exception {
    var first = new Host();
    addOrders(1, 2, 3);
    finishOrders(first);
    database.executeUpdate("DELETE FROM zinnia_orders WHERE sequence_number > 0");
    database.executeUpdate("UPDATE zinnia_gateways SET next_sequence = 1");
    var host = keepsRunning ? first : new Host();

    assertThat(awaitLoss(host, 2_000)).hasMessageContaining("next_sequence=1");
    addOrders(4, 5, 2, 6);
    assertThatThrownBy(() -> finishOrders(host))
        .hasMessageContaining(
            keepsRunning ? "up to sequence number 2" : "sequence number 1 of order \"4\"")
        .isInstanceOfSatisfying(
            JournalBehindException.class,
            exception -> assertThat(exception.getNextSequence()).isEqualTo(3));
    assertPaidOnce(1, 2, 3);

    host.relay.closeSession();
    database.runTransaction(
        connection -> {
          table.skipSequences(connection, 3);
          return table.requestCancel(connection, "2");
        });
    finishOrders(host);
    assertPaidOnce(1, 2, 3, 6);
    assertThat(database.listBookings())
        .endsWith("4 SUPERSEDED", "5 SUPERSEDED", "2 CANCELLED", "6 APPLIED");
  }

  /** The second host never saw the row, so it cannot distinguish it from a replacement. */
  @Test
  void reportsAPossibleLossIfARestoreRevertsTheDeletionOfAnOrder() throws Exception {
    addOrders(1);
    finishOrders(new Host());
    database.executeUpdate("CREATE TABLE saved_orders AS SELECT * FROM zinnia_orders");
    database.executeUpdate("DELETE FROM zinnia_orders");
    var host = new Host();
    runHosts(2_000, host);
    database.executeUpdate("INSERT INTO zinnia_orders SELECT * FROM saved_orders");

    assertThat(awaitLoss(host))
        .hasMessageContaining("has lost commits, and may have lost orders up to sequence number 0");
    assertPaidOnce(1);
  }

  /** Order 2 is in flight as number 1, and is added again as number 0. */
  @Test
  void stopsEveryHostIfAFailoverOfTheDatabaseLosesOrdersInFlight() throws Exception {
    var survivor = new Host();
    runHosts(1_000, survivor);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    addOrders(1, 2, 3);
    runHosts(1_000, survivor);
    assertThat(cluster.replicas.get(0).entryCount).hasPositiveValue();
    survivor.relay.closeSession();
    database.executeUpdate("DELETE FROM zinnia_orders");
    database.executeUpdate("UPDATE zinnia_gateways SET next_sequence = 0");
    addOrders(2, 1, 3);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);

    for (Host host : List.of(survivor, new Host())) {
      assertThat(awaitLoss(host).getNextSequence()).isEqualTo(3);
    }
    cluster.chain.executeEntry(signTransfer(1, 2));
    assertPaidOnce(2);
  }

  @Test
  void stopsIfLostOrdersExecuteAfterItHasStarted() throws Exception {
    var host = new Host();
    runHosts(5_000, host);
    cluster.chain.executeEntry(signTransfer(0, 1));
    addOrders(2, 1);

    assertThatThrownBy(() -> finishOrders(host)).isInstanceOf(JournalBehindException.class);
    assertPaidOnce(1);
  }

  @Test
  void stopsIfTheDatabaseLosesAnOrderThatWasFinalBeforeItStarted() throws Exception {
    addOrders(1);
    finishOrders(new Host());
    var paused = new Host();
    runHosts(1_000, paused);
    loseAllOrders();
    addOrders(2, 1);

    assertThat(awaitLoss(paused).getNextSequence()).isEqualTo(1);
    assertPaidOnce(1);
  }

  @Test
  void recordsALostOrderDuringAnOutageOfTheLog() throws Exception {
    Host host = loseOrdersInFlight();
    isDeviceDown = true;
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);

    runHosts(1_000, host);
    assertThat(database.runTransaction(table::readCounter).hasLostOrders()).isTrue();
    assertThatThrownBy(() -> runHosts(10_000, host)).isInstanceOf(JournalBehindException.class);
  }

  @Test
  void remembersItsOrdersInFlightAcrossARestart() throws Exception {
    loseOrdersInFlight();

    assertThat(awaitLoss(new Host(0)).getNextSequence()).isEqualTo(2);
    cluster.chain.executeEntry(signTransfer(1, 2));
    assertPaidOnce(2);
  }

  @Test
  void paysALostOrderInFlightOnceFromAHostThatHasNeverSeenIt() throws Exception {
    loseOrdersInFlight();

    runHosts(5_000, new Host());
    deliverEntriesInFlight();

    assertPaidOnce(2);
  }

  /** The first host has sent before, and keeps its session through the loss. */
  @Test
  void paysALostOrderInFlightOnceFromAPausedSenderThatHasNeverSeenIt() throws Exception {
    var paused = new Host();
    addOrders(7);
    finishOrders(paused);
    loseOrdersInFlight(1);

    runHosts(10_000, paused);
    deliverEntriesInFlight();

    assertPaidOnce(7, 2);
  }

  /** Order 1 is in flight as number 1, and the operator adds it again as number 2. */
  @Test
  void paysALostOrderOnceIfItsPausedSenderResumesAfterTheSkip() throws Exception {
    var paused = new Host();
    var reporter = new Host();
    loseOrderOfPausedSender(paused, reporter);

    skipSequences(awaitLoss(reporter).getNextSequence());
    addOrders(1);
    deliverEntriesInFlight();
    finishOrders(paused);

    assertPaidOnce(7, 1);
    assertThat(database.listBookings()).containsExactly("7 APPLIED", "1 APPLIED");
  }

  /** Until the claim, each replica reports number 1, which is in a block that never commits. */
  @Test
  void paysALostOrderOnceThatTheFenceHasSeenInAnAbandonedBlock() throws Exception {
    Host host = loseOrdersAroundAGap();
    MockChain abandoned = cluster.chain.copyBranch();
    abandoned.executeEntry(signTransfer(1, 1));
    int claimCount = cluster.chain.listAppliedClaims().size();
    for (MockReplica replica : cluster.replicas) {
      replica.onGatewayRead =
          () ->
              replica.claimedNextSequence =
                  cluster.chain.listAppliedClaims().size() == claimCount ? 3L : null;
    }

    skipSequences(awaitLoss(host).getNextSequence());
    assertPaidOnce(7, 2);
    addOrders(1);
    finishOrders(host);
    cluster.chain.replayBranch(abandoned);

    assertPaidOnce(7, 2, 1);
  }

  @Test
  void reportsNoSequenceToSkipUntilItsClaimIsFinal() throws Exception {
    var reporter = new Host();
    loseOrderOfPausedSender(new Host(), reporter);

    assertThatThrownBy(() -> runHosts(11_000, reporter))
        .hasMessageContaining("lost orders can still execute")
        .isInstanceOfSatisfying(
            JournalBehindException.class,
            exception -> assertThat(exception.getNextSequence()).isZero());
    assertThat(cluster.chain.listAppliedClaims()).hasSize(2);
    reporter.relay.closeSession();
    skipSequences(0);

    assertThat(awaitLoss(reporter).getNextSequence()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void completesTheFenceInOneRunWhileAReplicaIsSilent(int silentBank) throws Exception {
    Host host = loseOrdersAroundAGap();
    cluster.setBehavior(MockReplica.Behavior.SILENT, silentBank);
    cluster.replicas.get(silentBank).withholdsReceipts = true;

    assertThat(awaitLoss(host, 11_000).getNextSequence()).isEqualTo(3);
  }

  /** At least one run in four succeeds, so all fail with a probability below 10^-12. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void completesTheFenceInSomeRunIfOnlyOneReplicaAcceptsEntries(int honestBank) throws Exception {
    Host host = loseOrdersAroundAGap();
    cluster.setBehavior(MockReplica.Behavior.SILENT, 0, 1, 2, 3);
    cluster.setBehavior(MockReplica.Behavior.HONEST, honestBank);

    assertThat(
            LongStream.generate(() -> awaitLoss(host, 11_000).getNextSequence())
                .limit(100)
                .filter(nextSequence -> nextSequence != 0)
                .findFirst())
        .hasValue(3);
  }

  /** The mock chain is too slow for all cancels, so a new session follows the first ones. */
  @Test
  void paysAnOrderAfterASkipBeyondTheGapBound() throws Exception {
    cluster.chain.enforcesGapBound = true;
    addOrders(7);
    skipSequences(Outbox.GAP_BOUND + 2);
    addOrders(1);
    var host = new Host();
    for (int step = 0; step < 500 && cluster.chain.findReceipt(2) == null; step++) {
      host.relay.pollDatabase();
      host.process.runFor(20);
    }
    host.relay.closeSession();

    finishOrders(host);

    assertPaidOnce(7, 1);
    assertThat(database.listBookings()).containsExactlyInAnyOrder("7 APPLIED", "1 APPLIED");
  }

  /** Any refusal of the number is correct, as is a relay that pays without a cancel for each. */
  @Test
  void sendsNoCancelsAfterASkipFarAboveTheReportedSequence() throws Exception {
    cluster.chain.enforcesGapBound = true;
    Host host = loseOrdersAroundAGap();
    long reportedSequence = awaitLoss(host).getNextSequence();
    try {
      skipSequences(1_000_000_000_000L);
    } catch (IllegalArgumentException refusal) {
      skipSequences(reportedSequence);
    }
    addOrders(1);
    long skippedSequence = reportedSequence + 1;

    for (int step = 0; step < 500 && cluster.chain.findReceipt(skippedSequence) == null; step++) {
      host.relay.pollDatabase();
      host.process.runFor(20);
    }
    host.relay.closeSession();

    assertThat(cluster.chain.findReceipt(skippedSequence))
        .as("cancels of skipped numbers")
        .isNull();
    assertPaidOnce(7, 2, 1);
  }

  /**
   * No host has seen the lost order. Its number is high, but the log proves all lower ones used.
   */
  @Test
  void acceptsAFarSkipOnlyAfterARelayHasReportedIt() throws Exception {
    long lostSequence = 1_000_000;
    cluster.chain.executeEntry(signTransfer(lostSequence, 7));
    cluster.chain.usedPrefixLength = lostSequence;
    cluster.replicas.forEach(replica -> replica.claimedNextSequence = lostSequence + 1);
    assertThatThrownBy(() -> skipSequences(lostSequence + 1))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("nextSequence=1000001 exceeds 131072");
    var host = new Host();

    assertThat(awaitLoss(host).getNextSequence()).isEqualTo(lostSequence + 1);
    skipSequences(lostSequence + 1);
    addOrders(1);
    finishOrders(host);

    assertPaidOnce(7, 1);
  }

  /** Order 2 is beyond the gap bound, and each of its requests starts with the refused order 1. */
  @Test
  void cancelsAnOrderBeyondTheGapBoundDuringASuspension() throws Exception {
    cluster.chain.enforcesGapBound = true;
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    skipSequences(Outbox.GAP_BOUND - 1);
    addOrders(1, 2);
    var host = new Host();
    runHosts(2_000, host);
    database.runTransaction(next -> table.requestCancel(next, "2"));
    for (int step = 0; step < 500 && cluster.chain.findReceipt(2) == null; step++) {
      host.relay.pollDatabase();
      host.process.runFor(20);
    }
    assertThat(cluster.chain.findReceipt(2)).isNotNull();
    host.relay.closeSession();

    for (int step = 0; step < 20 && database.listBookings().isEmpty(); step++) {
      cluster.chain.certifyCheckpoint();
      runHosts(1_000, host);
    }

    assertThat(database.listBookings()).containsExactly("2 CANCELLED");
  }

  @Test
  void cancelsOrdersBeyondTheWindowDuringASuspension() throws Exception {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    addOrders(LongStream.rangeClosed(1, 32_771).toArray());
    var late = createTransfer(1).withDeadline(Instant.ofEpochSecond(5));
    var timely = createTransfer(2).withDeadline(Instant.ofEpochSecond(3_600));
    database.runTransaction(next -> table.addOrder(next, "timely", timely));
    database.runTransaction(next -> table.addOrder(next, "late", late));
    var host = new Host();
    runHosts(2_000, host);

    database.runTransaction(next -> table.requestCancel(next, "32770"));
    for (int step = 0; step < 10 && database.listBookings().size() < 2; step++) {
      cluster.chain.certifyCheckpoint();
      runHosts(1_000, host);
    }

    assertThat(database.listBookings())
        .containsExactlyInAnyOrder("32770 CANCELLED", "late CANCELLED");
    assertThat(cluster.chain.listOperations()).hasSize(2);
  }

  /** The comparison with the log takes two polls, and a survey can end between any two. */
  @Test
  void takesOverWithSlowPollsAfterACancelBeyondTheWindow() throws Exception {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    addOrders(LongStream.rangeClosed(1, 32_771).toArray());
    database.runTransaction(next -> table.requestCancel(next, "32770"));
    var first = new Host();
    runHosts(5_000, first);
    assertThat(cluster.chain.listOperations()).hasSize(1);
    first.relay.closeSession();
    database.runTransaction(next -> table.requestCancel(next, "1"));

    var second = new Host();
    for (int step = 0; step < 40 && database.listBookings().size() < 2; step++) {
      cluster.chain.certifyCheckpoint();
      second.relay.pollDatabase();
      second.process.runFor(1_000);
    }

    assertThat(database.listBookings()).containsExactlyInAnyOrder("1 CANCELLED", "32770 CANCELLED");
    assertThat(cluster.chain.listOperations()).hasSize(2);
  }

  /** The numbers from 4 on can belong to open orders that the session has not read. */
  @Test
  void cancelsNoSequenceBeyondTheWindowAfterARefusalOfALaterCancel() {
    try (var process = new SimulatedProcess(cluster)) {
      var registry = new SubmissionRegistry(MockChain.GATEWAY_ID, null, 10, _ -> {});
      registry.setSkippedSequence(10);
      registry.registerOrder(
          new Order(
              "1",
              MockChain.GATEWAY_ID,
              Outbox.GAP_BOUND,
              createTransfer(1),
              true,
              Order.State.OPEN),
          false);
      var caller = new Caller(process.runtime, MockChain.createCredentials());
      var filler = new GapFiller(caller, registry, MockChain.GATEWAY_ID);
      filler.setEndSequence(4);

      filler.fillGapsBelow(Outbox.GAP_BOUND);
      process.runFor(1_000);

      assertThat(registry.listSubmissions())
          .map(Submission::getSequence)
          .containsExactlyInAnyOrder(0L, 1L, 2L, 3L, Outbox.GAP_BOUND);
    }
  }

  /** An open order below the skipped sequence number can be beyond the session's window. */
  @Test
  void cancelsNoSkippedSequenceAfterARefusalOfAnUnsentOne() {
    try (var process = new SimulatedProcess(cluster)) {
      var registry = new SubmissionRegistry(MockChain.GATEWAY_ID, null, 10, _ -> {});
      registry.setSkippedSequence(10);
      var caller = new Caller(process.runtime, MockChain.createCredentials());

      new GapFiller(caller, registry, MockChain.GATEWAY_ID).fillGapsBelow(Outbox.GAP_BOUND);
      process.runFor(1_000);

      assertThat(registry.listSubmissions()).isEmpty();
    }
  }

  @Test
  void stopsSendingALostOrderAfterASkipThatNoRelayHasReported() throws Exception {
    var paused = new Host();
    loseOrderOfPausedSender(paused, new Host());

    skipSequences(2);
    addOrders(1);
    finishOrders(paused);
    runHosts(20_000, paused);

    assertPaidOnce(7, 1);
  }

  /** The entry has a number below the used one, so the claim applies. */
  @Test
  void stopsIfALostOrderExecutesBetweenTheSurveyAndTheClaim() throws Exception {
    var first = new Host();
    cluster.replicas.forEach(replica -> replica.onEntry = entriesInFlight::add);
    cluster.replicas.forEach(replica -> replica.omittedSequence = 0);
    addOrders(1, 2);
    runHosts(1_000, first);
    first.relay.closeSession();
    cluster.replicas.forEach(replica -> replica.omittedSequence = -1);
    loseAllOrders();
    addOrders(3, 2, 1);
    var host = new Host();
    runHosts(500, host);
    host.relay.pollDatabase();
    assertThat(cluster.chain.listAppliedClaims()).hasSize(1);
    cluster.chain.executeEntry(entriesInFlight.getFirst());

    assertThatThrownBy(() -> finishOrders(host)).isInstanceOf(JournalBehindException.class);
    // Those of the two sessions, and that of the fence.
    assertThat(cluster.chain.listAppliedClaims()).hasSize(3);
    assertPaidOnce(1, 2);
  }

  @Test
  void paysALostOrderOnceThatARecoveryWouldReplay() throws Exception {
    var first = new Host();
    addOrders(7);
    finishOrders(first);
    MockChain loser = cluster.chain.copyBranch();
    cluster.replicas.forEach(replica -> replica.chain = loser);
    addOrders(1, 2);
    runHosts(1_000, first);
    assertThat(loser.listPayments()).hasSize(3);
    first.relay.closeSession();
    loseOrdersFrom(1);
    addOrders(2);
    cluster.replicas.forEach(replica -> replica.chain = cluster.chain);

    runHosts(5_000, new Host());
    cluster.chain.replayBranch(loser);

    assertPaidOnce(7, 2);
  }

  /** The winner has only the second of the lost orders, so no later claim owns number 1. */
  @Test
  void paysALostOrderOnceThatARecoveryWouldReplayIntoAGap() throws Exception {
    var first = new Host();
    addOrders(7);
    finishOrders(first);
    MockChain loser = cluster.chain.copyBranch();
    cluster.replicas.forEach(replica -> replica.chain = loser);
    cluster.replicas.forEach(replica -> replica.onEntry = entriesInFlight::add);
    addOrders(1, 2);
    runHosts(1_000, first);
    first.relay.closeSession();
    assertThat(cluster.chain.listPayments()).hasSize(1);
    cluster.chain.executeEntry(entriesInFlight.get(1));
    cluster.replicas.forEach(replica -> replica.chain = cluster.chain);
    loseOrdersFrom(1);

    skipSequences(awaitLoss(first).getNextSequence());
    assertPaidOnce(7, 2);
    addOrders(1);
    finishOrders(first);
    cluster.chain.replayBranch(loser);

    assertPaidOnce(7, 2, 1);
  }

  @Test
  void stopsWhileAnotherGatewayHasARecordedLoss() throws Exception {
    OrderTable other = addOtherGateway();
    database.runTransaction(next -> other.recordLoss(next, 1));
    addOrders(1);

    assertOtherLoss(new Host(), 1);
    assertPaidOnce();
  }

  /** No relay has seen the lost order, and the other gateway has none. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoPaidOrderThatAnotherGatewayHasLost(boolean keepsRunning) throws Exception {
    OrderTable other = addOtherGateway();
    var first = new Host();
    addOrders(7);
    finishOrders(first);
    executeOtherTransfer(0, 1);
    addOrders(1, 2);
    Host host = keepsRunning ? first : new Host();

    assertOtherLoss(host, 1);
    assertPaidOnce(7);

    database.runTransaction(
        connection -> {
          other.skipSequences(connection, 1);
          return table.requestCancel(connection, "1");
        });
    finishOrders(host);
    assertPaidOnce(7, 2);
  }

  /** Only the lowest of 40 open orders differs from the log. */
  @Test
  void stopsIfAnotherGatewayHasReusedTheSequenceOfALostOrder() throws Exception {
    OrderTable other = addOtherGateway();
    for (int sequence = 0; sequence < 40; sequence++) {
      addOrder(other, 100 + sequence);
      executeOtherTransfer(sequence, sequence == 0 ? 1 : 100 + sequence);
    }
    addOrders(1);

    assertOtherLoss(new Host(), 40);
    assertPaidOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsIfItsHostHasSeenAnotherGatewaysLostOrder(boolean isInFile) throws Exception {
    OrderTable other = addOtherGateway();
    var host = new Host();
    addOrder(other, 1);
    if (isInFile) {
      Digest chainId = cluster.chain.getHistory().getChainId();
      new LastOrderFile(directory.resolve("epochs0"), chainId, MockChain.OTHER_GATEWAY_ID)
          .storeRow(database.runTransaction(next -> other.findRowId(next, 0)));
    } else {
      host.relay.pollDatabase();
      host.relay.closeSession();
    }
    loseAllOrders();
    addOrders(1);

    assertOtherLoss(host, 1);
    assertPaidOnce();
  }

  /** The offsets are in the version, the sequence number and the nonce. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 12})
  void recordsNoLossFromADamagedLastOrderFileOfAnotherGateway(int byteOffset) throws Exception {
    OrderTable other = addOtherGateway();
    addOrder(other, 100);
    Digest chainId = cluster.chain.getHistory().getChainId();
    Path epochsFile = directory.resolve("epochs0");
    new LastOrderFile(epochsFile, chainId, MockChain.OTHER_GATEWAY_ID)
        .storeRow(database.runTransaction(next -> other.findRowId(next, 0)));
    Path file = MoreFiles.listFiles(directory).getFirst();
    byte[] content = Files.readAllBytes(file);
    content[byteOffset] ^= 1;
    Files.write(file, content);
    addOrders(1);
    var host = new Host();

    assertThatThrownBy(() -> runHosts(2_000, host))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining(file + " is damaged");
    assertThatThrownBy(() -> new LastOrderFile(epochsFile, chainId, MockChain.OTHER_GATEWAY_ID))
        .isInstanceOf(InvalidDataException.class);
    assertPaidOnce();

    host.relay.closeSession();
    Files.delete(file);
    finishOrders(host);
    assertPaidOnce(1);
  }

  /** The constraint refuses the update, as a read-only database does. */
  @Test
  void reportsALossThatTheDatabaseRefusesToRecord() throws Exception {
    Host host = loseOrdersInFlight();
    database.executeUpdate(
        "ALTER TABLE zinnia_gateways ADD CONSTRAINT no_loss CHECK (lost_sequence = 0)");

    assertThatThrownBy(() -> runHosts(2_000, host))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("lacks orders of gateway 0:1, and cannot store lost_sequence=2");

    host.relay.closeSession();
    database.executeUpdate("ALTER TABLE zinnia_gateways DROP CONSTRAINT no_loss");
    assertThat(awaitLoss(host).getNextSequence()).isEqualTo(2);
  }

  @Test
  void reportsItsOwnLossBeforeThatOfAnotherGateway() throws Exception {
    OrderTable other = addOtherGateway();
    database.runTransaction(next -> other.recordLoss(next, 5));
    cluster.chain.executeEntry(signTransfer(0, 1));
    addOrders(2);

    assertThat(awaitLoss(new Host()).getNextSequence()).isEqualTo(1);
  }

  /** Its orders are deleted, paid and open, and unsent. One replica has the receipts. */
  @Test
  void paysWhileAnotherGatewayHasNoRelay() throws Exception {
    OrderTable other = addOtherGateway();
    LongStream.of(100, 101, 102).forEach(amount -> addOrder(other, amount));
    executeOtherTransfer(0, 100);
    executeOtherTransfer(1, 101);
    database.executeUpdate("DELETE FROM zinnia_orders WHERE sequence_number = 0");
    cluster.replicas.subList(0, 3).forEach(replica -> replica.withholdsReceipts = true);
    addOrders(1);

    finishOrders(new Host());

    assertPaidOnce(1);
  }

  @Test
  void fetchesNoReceiptOfAnotherGatewayAgainInANewSession() throws Exception {
    Host host = verifyOtherOpenOrders(300);
    cluster.replicas.forEach(replica -> replica.withheldGatewayId = MockChain.OTHER_GATEWAY_ID);
    addOrders(1);

    finishOrders(host);

    assertPaidOnce(7, 1);
  }

  /** The application has deleted the newest row, so its nonce cannot show the restore. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsIfARestoreHasReplacedAVerifiedOrderOfAnotherGateway(boolean hasSession)
      throws Exception {
    Host host = verifyOtherOpenOrders(2);
    if (hasSession) {
      runHosts(2_000, host);
    }
    String condition = " WHERE gateway_id = " + MockChain.OTHER_GATEWAY_ID;
    database.executeUpdate("DELETE FROM zinnia_orders" + condition);
    database.executeUpdate("DELETE FROM zinnia_gateways" + condition);
    OrderTable other = addOtherGateway();
    LongStream.of(50, 51).forEach(amount -> addOrder(other, amount));
    database.executeUpdate("DELETE FROM zinnia_orders" + condition + " AND sequence_number = 1");
    addOrders(100);

    assertOtherLoss(host, 2);
    assertPaidOnce(7);
  }

  /** The session outlasts the restore, and the application has deleted the newest row. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsIfARestoreHasReplacedAnOwnOrderBelowTheCursor(boolean isSender) throws Exception {
    var sender = new Host();
    addOrders(1, 2);
    runHosts(2_000, sender);
    Host host = isSender ? sender : new Host();
    runHosts(2_000, host);
    assertPaidOnce(1, 2);
    loseAllOrders();
    addOrders(50, 2, 1);
    database.executeUpdate("DELETE FROM zinnia_orders WHERE sequence_number = 1");

    runHosts(6_000, host);

    assertPaidOnce(1, 2);
    assertThat(awaitLoss(host).getNextSequence()).isEqualTo(2);
  }

  @Test
  void claimsOnlyAfterItsFirstComparisonOfAnotherGateway() throws Exception {
    addOrder(addOtherGateway(), 100);
    executeOtherTransfer(0, 100);
    cluster.replicas.forEach(replica -> replica.withheldGatewayId = MockChain.OTHER_GATEWAY_ID);
    addOrders(1);
    var host = new Host();

    runHosts(5_000, host);
    assertThat(cluster.chain.listAppliedClaims()).isEmpty();

    cluster.replicas.forEach(replica -> replica.withheldGatewayId = -1);
    finishOrders(host);
    assertPaidOnce(1);
  }

  /** A session lists the gateways in an earlier transaction, and retries after an SQLException. */
  @Test
  void reportsADeletedRowOfAnotherGatewayAsRetryable() throws Exception {
    addOtherGateway();
    Digest chainId = cluster.chain.getHistory().getChainId();
    var check =
        new OtherGatewayCheck(
            new Caller(new Host().process.runtime, MockChain.createCredentials()),
            MockChain.GATEWAY_ID,
            MockChain.OTHER_GATEWAY_ID,
            new LastOrderFile(directory.resolve("epochs0"), chainId, MockChain.GATEWAY_ID),
            new VerifiedOrderCache());
    check.collectEvidence(1);
    database.executeUpdate(
        "DELETE FROM zinnia_gateways WHERE gateway_id = " + MockChain.OTHER_GATEWAY_ID);

    try (var connection = database.pool.getConnection()) {
      assertThatThrownBy(() -> check.pollDatabase(connection))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("gateway 0:9");
    }
    assertThat(check.hasCompletedComparison()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsIfItHasSeenAnOrderOfAGatewayWhoseRowIsLost(boolean hasSession) throws Exception {
    Host host = verifyOtherOpenOrders(1);
    if (hasSession) {
      addOrders(8);
      finishOrders(host);
    }
    var expectedPayments = List.copyOf(cluster.chain.listPayments());
    deleteOtherGateway();
    addOrders(100, 2);

    JournalBehindException loss = awaitLoss(host);
    assertThat(loss).hasMessageContainingAll("no row for gateway 0:9", "addGateway");
    assertThat(loss.getNextSequence()).isZero();
    assertThat(awaitLoss(host)).hasMessage(loss.getMessage());

    OrderTable other = addOtherGateway();
    assertOtherLoss(host, 1);
    assertThat(cluster.chain.listPayments()).isEqualTo(expectedPayments);

    database.runTransaction(
        connection -> {
          other.skipSequences(connection, 1);
          return table.requestCancel(connection, "100");
        });
    finishOrders(host);
    assertThat(database.listBookings()).contains("100 CANCELLED", "2 APPLIED");
    assertThat(cluster.chain.listPayments()).hasSize(expectedPayments.size() + 1);
  }

  @Test
  void paysThroughANewRelayAfterARetiredGatewayIsDeleted() throws Exception {
    Host host = verifyOtherOpenOrders(1);
    deleteOtherGateway();
    addOrders(1);
    awaitLoss(host);

    finishOrders(new Host());

    assertPaidOnce(7, 1);
  }

  @Test
  void paysAfterAnUnusedGatewayIsDeleted() throws Exception {
    addOtherGateway();
    var host = new Host();
    addOrders(1);
    finishOrders(host);
    deleteOtherGateway();
    addOrders(2);

    finishOrders(host);

    assertPaidOnce(1, 2);
  }

  /** Only the other gateway's key can fence that order, and nothing shows it to this host. */
  @Test
  @ExpectedFailure("repeats of the other gateway's order")
  void repeatsNoLostOrderInFlightOfAnotherGatewayThatNoRunningHostHasSeen() throws Exception {
    addOrder(addOtherGateway(), 1);
    loseAllOrders();
    addOrders(1);

    runHosts(5_000, new Host());
    executeOtherTransfer(0, 1);

    assertThat(cluster.chain.listPayments()).as("repeats of the other gateway's order").isEmpty();
  }

  /** The relay has the same input if that gateway has paid an equal transfer from a journal. */
  @Test
  @ExpectedFailure("repeats of the lost gateway's order")
  void repeatsNoPaidOrderOfAGatewayWhoseRowIsLost() throws Exception {
    addOrder(addOtherGateway(), 1);
    executeOtherTransfer(0, 1);
    loseAllOrders();
    database.executeUpdate(
        "DELETE FROM zinnia_gateways WHERE gateway_id = " + MockChain.OTHER_GATEWAY_ID);
    addOrders(1);

    runHosts(5_000, new Host());

    assertThat(cluster.chain.listPayments()).as("repeats of the lost gateway's order").isEmpty();
  }

  /** A gateway debits only its own bank, so the two payments of the key differ in that account. */
  @Test
  @ExpectedFailure("repeats of the other bank's order")
  void repeatsNoPaidOrderThatAGatewayOfAnotherBankHasLost() throws Exception {
    int gatewayId = MockChain.OTHER_BANK_GATEWAY_ID;
    Operation.Transfer repeat = createTransfer(1);
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(2, 1), repeat.creditAccount(), repeat.amount(), repeat.reference());
    OrderTable other = addOtherGateway(gatewayId);
    database.runTransaction(next -> other.addOrder(next, "1", transfer));
    executeOtherEntry(new EntryContent(gatewayId, 0, transfer));
    loseAllOrders();
    addOrders(1);

    runHosts(5_000, new Host());

    assertThat(cluster.chain.listPayments()).as("repeats of the other bank's order").isEmpty();
  }

  @Test
  void takesOverOnlyFromASenderThatHasStopped() throws Exception {
    Host[] both = {new Host(), new Host()};
    for (int amount = 1; amount <= 5; amount++) {
      addOrders(amount);
      runHosts(3_000, both);
    }
    assertThat(cluster.chain.listAppliedClaims()).hasSize(1);

    addOrders(6);
    runHosts(5_000, both[1]);
    addOrders(7);
    runHosts(7_000, both[0]);

    assertThat(cluster.chain.listAppliedClaims()).hasSize(3);
    assertPaidOnce(1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void cancelsAnOrderOfASuspendedBankWhileTwoHostsRun() throws Exception {
    Host[] both = {new Host(), new Host()};
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    addOrders(1, 2);
    runHosts(20_000, both);
    database.runTransaction(next -> table.requestCancel(next, "2"));
    runHosts(5_000, both);
    assertThat(cluster.chain.listOperations()).hasSize(1);

    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    finishOrders(both);

    assertThat(database.listBookings()).containsExactlyInAnyOrder("1 APPLIED", "2 CANCELLED");
  }

  @Test
  void claimsAgainAfterARecoveryHasMissedItsClaim() throws Exception {
    var host = new Host();
    addOrders(1);
    runHosts(1_000, host);
    assertPaidOnce(1);
    cluster.chain.recoverFromFork(0);

    finishOrders(host);

    assertPaidOnce(1);
  }

  @Test
  void acceptsTheCancelOfAHostWhoseClockIsAhead() throws Exception {
    var transfer = createTransfer(1).withDeadline(Instant.ofEpochSecond(240));
    database.runTransaction(next -> table.addOrder(next, "1", transfer));
    var first = new Host();
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    for (int step = 0; step < 300 && cluster.chain.listOperations().isEmpty(); step++) {
      runHosts(1_000, first);
    }

    var second = new Host();
    finishOrders(second);

    assertThat(second.process.runtime.getClock().millis()).isLessThan(60_000);
    assertThat(database.listBookings()).containsExactly("1 CANCELLED");
  }

  /** Version 0.2.0 has the same tables. It signs without a token, and its cancels name no order. */
  @Test
  void continuesTheOpenOrdersOfVersionTwo() throws Exception {
    addOrders(1, 2);
    database.runTransaction(
        next -> table.addOrder(next, "3", createTransfer(3).withDeadline(Instant.EPOCH)));
    addOrders(4);
    database.runTransaction(next -> table.requestCancel(next, "2"));
    cluster.chain.executeEntry(signTransfer(0, 1));
    cluster.chain.executeEntry(cluster.chain.signEntry(1, new Operation.Cancel()));
    cluster.chain.executeEntry(cluster.chain.signEntry(2, new Operation.Cancel()));

    finishOrders(new Host());

    assertThat(database.listBookings())
        .containsExactlyInAnyOrder("1 APPLIED", "2 CANCELLED", "3 CANCELLED", "4 APPLIED");
    assertPaidOnce(1, 4);
  }

  @Test
  void stopsIfANewOrderGetsTheNumberOfALostCancelOfVersionTwo() throws Exception {
    cluster.chain.executeEntry(cluster.chain.signEntry(0, new Operation.Cancel()));
    addOrders(1);

    assertThatThrownBy(() -> finishOrders(new Host())).isInstanceOf(JournalBehindException.class);
  }

  @Test
  void stopsIfANewOrderGetsTheNumberOfALostCancel() throws Exception {
    addOrders(1);
    database.runTransaction(next -> table.requestCancel(next, "1"));
    finishOrders(new Host());
    loseAllOrders();
    addOrders(2);
    var host = new Host();

    assertThatThrownBy(() -> finishOrders(host)).isInstanceOf(JournalBehindException.class);
    host.relay.closeSession();
    database.runTransaction(
        connection -> {
          table.skipSequences(connection, 1);
          return null;
        });
    finishOrders(host);

    assertThat(database.listBookings()).containsExactly("1 CANCELLED", "2 SUPERSEDED");
  }

  @Test
  void stopsIfAnOrderWithAFutureDeadlineGetsTheNumberOfALostCancel() throws Exception {
    assertStopAfterLostCancel(MockChain.createTransfer(2).withDeadline(Instant.ofEpochSecond(240)));
  }

  @Test
  void stopsIfANewOrderGetsTheNumberOfALostCancelAfterARecovery() throws Exception {
    cluster.chain.recoverFromFork(0);
    assertStopAfterLostCancel(MockChain.createTransfer(2));
  }

  private void assertStopAfterLostCancel(Operation.Transfer transfer) throws Exception {
    addOrders(1);
    database.runTransaction(next -> table.requestCancel(next, "1"));
    finishOrders(new Host());
    loseAllOrders();
    database.runTransaction(next -> table.addOrder(next, "2", transfer));

    assertThatThrownBy(() -> finishOrders(new Host())).isInstanceOf(JournalBehindException.class);
  }

  @Test
  void acceptsAnotherHostsCancelOfARejectionThatARecoveryDisplaced() throws Exception {
    var first = new Host();
    addOrders(1);
    finishOrders(first);
    addOrders(MockChain.BALANCE + 1);
    MockChain loser = cluster.chain.copyBranch();
    cluster.replicas.forEach(replica -> replica.chain = loser);
    runHosts(2_000, first);
    assertThat(loser.listOperations()).hasSize(2);
    cluster.chain.recoverFromFork(2);
    cluster.replicas.forEach(replica -> replica.chain = cluster.chain);
    for (int step = 0; step < 400 && cluster.chain.listOperations().size() < 2; step++) {
      runHosts(250, first);
    }

    finishOrders(new Host());

    assertThat(database.listBookings()).containsExactly("1 APPLIED", "1001 CANCELLED");
  }

  @Test
  void storesAnOutcomeAgainWhoseCommitWasLost() throws Exception {
    var host = new Host();
    addOrders(1);
    finishOrders(host);
    database.executeUpdate("UPDATE zinnia_orders SET state = 'OPEN'");
    database.executeUpdate("DELETE FROM bookings");

    finishOrders(host);

    assertThat(database.listBookings()).containsExactly("1 APPLIED");
    assertPaidOnce(1);
  }

  @Test
  void sendsNoUncommittedOrderFromAPoolThatReadsUncommittedRows() throws Exception {
    replaceDatabase(
        TestDatabase.createMemorySource(
            ";INIT=SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ UNCOMMITTED"));
    var host = new Host();
    try (var connection = database.pool.getConnection()) {
      connection.setAutoCommit(false);
      table.addOrder(connection, "1", createTransfer(1));
      runHosts(2_000, host);
      connection.rollback();
    }

    assertThat(cluster.chain.listOperations()).isEmpty();
  }

  @Test
  void noticesThatPostgresRollsBackAfterAnErrorThatTheHandlerIgnores() throws Exception {
    try (var server = new PostgresServer()) {
      replaceDatabase(server.createDataSource("-c idle_in_transaction_session_timeout=1h"));
      assertRollbackIsNoticed(
          (connection, order, _) -> {
            if (order.idempotencyKey().equals("2")) {
              assertThatThrownBy(() -> Sql.executeUpdate(connection, "invalid"))
                  .isInstanceOf(SQLException.class);
            }
          });
    }
  }

  /** H2 does this to the victim of a deadlock, and then accepts further statements. */
  @Test
  void noticesARollbackDuringTheHandler() throws Exception {
    assertRollbackIsNoticed((connection, _, _) -> connection.rollback());
  }

  @Test
  void storesOutcomesInSmallerTransactionsAfterSerializationFailures() throws Exception {
    Set<Connection> connections = new HashSet<>();
    afterBooking =
        (connection, _, _) -> {
          if (!connections.add(connection)) {
            throw new SQLException("could not serialize access", "40001");
          }
        };
    addOrders(LongStream.rangeClosed(1, 20).toArray());

    finishOrders(new Host());

    assertThat(database.listBookings()).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void continuesAfterItsLastOrderIsDeleted() throws Exception {
    var host = new Host();
    addOrders(1);
    finishOrders(host);
    database.executeUpdate("DELETE FROM zinnia_orders");
    runHosts(5_000, host);
    addOrders(2);

    finishOrders(host);

    assertPaidOnce(1, 2);
  }

  @Test
  void throwsIfTheGatewayIsRevokedWhileItHasOpenOrders() throws Exception {
    var host = new Host();
    addOrders(7);
    finishOrders(host);
    cluster.replicas.get(0).entryCount.set(0);
    cluster.setBehavior(MockReplica.Behavior.CLAIM_UNKNOWN_KEY, 0, 1, 2, 3);
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);
    addOrders(1);

    assertThatThrownBy(() -> runHosts(20_000, host)).isInstanceOf(InvalidDataException.class);
    assertThat(cluster.replicas.get(0).entryCount).hasPositiveValue();
  }

  @Test
  void throwsIfTheGatewayIsRevokedBeforeItsFirstClaim() throws Exception {
    var host = new Host();
    runHosts(1_000, host);
    cluster.setBehavior(MockReplica.Behavior.CLAIM_UNKNOWN_KEY, 0, 1, 2, 3);
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);
    addOrders(1);

    assertThatThrownBy(() -> runHosts(20_000, host)).isInstanceOf(InvalidDataException.class);
  }

  @Test
  void reportsARevokedKeyTogetherWithALoss() throws Exception {
    var reporter = new Host();
    loseOrderOfPausedSender(new Host(), reporter);
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);

    JournalBehindException loss = awaitLoss(reporter, 11_000);

    assertThat(loss)
        .hasMessageNotContaining("run the relay again")
        .hasMessageContaining("refuse the gateway's key");
    assertThat(loss.getNextSequence()).isZero();
  }

  @Test
  void retriesThroughAnOutageOfTheKeysDevice() throws Exception {
    var host = new Host();
    runHosts(1_000, host);
    isDeviceDown = true;
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);
    addOrders(1);
    runHosts(20_000, host);
    assertThatThrownBy(() -> runHosts(1_000, new Host())).isInstanceOf(UnavailableException.class);

    isDeviceDown = false;
    cluster.replicas.forEach(replica -> replica.refusesCredentials = false);
    finishOrders(host);

    assertPaidOnce(1);
  }

  @Test
  void refusesTheDatabaseOfAnotherChainAndAnUnknownGateway() {
    var otherChain = new OrderTable(Digest.ZERO, MockChain.GATEWAY_ID);
    var otherGateway = new OrderTable(Digest.ZERO, MockChain.GATEWAY_ID + 1);

    assertThatThrownBy(
            () ->
                database.runTransaction(next -> otherChain.addOrder(next, "1", createTransfer(1))))
        .hasMessageContaining("the database is for chain");
    assertThatThrownBy(
            () ->
                database.runTransaction(
                    next -> otherGateway.addOrder(next, "1", createTransfer(1))))
        .hasMessageContaining("no row for gateway 0:2");
  }

  private void assertRollbackIsNoticed(OrderRelay.Handler handler) throws Exception {
    var host = new Host();
    addOrders(1, 2);
    afterBooking = handler;
    assertThatThrownBy(() -> finishOrders(host)).isInstanceOf(SQLException.class);

    afterBooking = (_, _, _) -> {};
    host.relay.closeSession();
    finishOrders(host);
    assertThat(database.listBookings()).containsExactly("1 APPLIED", "2 APPLIED");
  }

  private void replaceDatabase(ConnectionPoolDataSource source) {
    database.close();
    database = new TestDatabase(source, OrderTable.SCHEMA);
    addGateway();
  }

  /** Order 2 is in flight as number 1, and is added again as number 0. Returns its sender. */
  private Host loseOrdersInFlight() throws Exception {
    return loseOrdersInFlight(0);
  }

  /** Like the other overload, with both numbers raised by {@code firstSequence}. */
  private Host loseOrdersInFlight(long firstSequence) throws Exception {
    var host = new Host();
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    cluster.replicas.forEach(replica -> replica.onEntry = entriesInFlight::add);
    addOrders(1, 2);
    runHosts(2_000, host);
    assertThat(entriesInFlight)
        .map(Entry::content)
        .contains(new EntryContent(MockChain.GATEWAY_ID, firstSequence + 1, createTransfer(2)));
    host.relay.closeSession();
    cluster.replicas.forEach(replica -> replica.onEntry = _ -> {});
    loseOrdersFrom(firstSequence);
    addOrders(2);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    return host;
  }

  /** Order 7 is paid as number 0. Order 1 is lost as number 1, after both hosts have seen it. */
  private void loseOrderOfPausedSender(Host sender, Host observer) throws Exception {
    addOrders(7);
    finishOrders(sender);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    cluster.replicas.forEach(replica -> replica.onEntry = entriesInFlight::add);
    addOrders(1);
    runHosts(1_000, sender);
    observer.relay.pollDatabase();
    assertThat(entriesInFlight).isNotEmpty();
    cluster.replicas.forEach(replica -> replica.onEntry = _ -> {});
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    loseOrdersFrom(1);
  }

  /** The log has numbers 0 and 2, and the database only number 0. Returns their sender. */
  private Host loseOrdersAroundAGap() throws Exception {
    var host = new Host();
    addOrders(7);
    finishOrders(host);
    host.relay.closeSession();
    cluster.chain.executeEntry(signTransfer(2, 2));
    return host;
  }

  private JournalBehindException awaitLoss(Host host) {
    return awaitLoss(host, 5_000);
  }

  /** Certifies checkpoints until {@code host} throws, and ends its session as the relay does. */
  private JournalBehindException awaitLoss(Host host, long timeoutMillis) {
    var loss =
        assertThrows(
            JournalBehindException.class,
            () -> {
              for (long millis = 0; millis < timeoutMillis; millis += 250) {
                cluster.chain.certifyCheckpoint();
                runHosts(250, host);
              }
            });
    host.relay.closeSession();
    return loss;
  }

  private void skipSequences(long nextSequence) {
    database.runTransaction(
        connection -> {
          table.skipSequences(connection, nextSequence);
          return null;
        });
  }

  private void deliverEntriesInFlight() {
    entriesInFlight.forEach(cluster.chain::executeEntry);
  }

  private void loseAllOrders() {
    loseOrdersFrom(0);
  }

  private void loseOrdersFrom(long sequence) {
    database.executeUpdate("DELETE FROM zinnia_orders WHERE sequence_number >= " + sequence);
    database.executeUpdate("UPDATE zinnia_gateways SET next_sequence = " + sequence);
  }

  private Entry signTransfer(long sequence, long amount) {
    return Entry.sign(
        cluster.chain.getHistory().getChainId(),
        0,
        new EntryContent(MockChain.GATEWAY_ID, sequence, createTransfer(amount)),
        MockChain.createCredentials().key());
  }

  private void addOrders(long... amounts) {
    for (long amount : amounts) {
      addOrder(table, amount);
    }
  }

  private void addOrder(OrderTable target, long amount) {
    database.runTransaction(
        connection -> target.addOrder(connection, Long.toString(amount), createTransfer(amount)));
  }

  private OrderTable addOtherGateway() {
    return addOtherGateway(MockChain.OTHER_GATEWAY_ID);
  }

  private OrderTable addOtherGateway(int gatewayId) {
    var other = new OrderTable(cluster.chain.getHistory().getChainId(), gatewayId);
    return database.runTransaction(
        connection -> {
          other.addGateway(connection);
          return other;
        });
  }

  private void deleteOtherGateway() {
    String condition = " WHERE gateway_id = " + MockChain.OTHER_GATEWAY_ID;
    database.executeUpdate("DELETE FROM zinnia_orders" + condition);
    database.executeUpdate("DELETE FROM zinnia_gateways" + condition);
  }

  private void executeOtherTransfer(long sequence, long amount) {
    executeOtherEntry(
        new EntryContent(MockChain.OTHER_GATEWAY_ID, sequence, createTransfer(amount)));
  }

  private void executeOtherEntry(EntryContent content) {
    cluster.chain.appendBlock(
        Entry.sign(
            cluster.chain.getHistory().getChainId(),
            0,
            content,
            MockChain.createKey("other gateway")),
        Outcome.APPLIED);
  }

  /** Returns a host without a session, which has paid the amount 7 after the comparison. */
  private Host verifyOtherOpenOrders(int orderCount) throws Exception {
    OrderTable other = addOtherGateway();
    for (int sequence = 0; sequence < orderCount; sequence++) {
      addOrder(other, 100 + sequence);
      executeOtherTransfer(sequence, 100 + sequence);
    }
    var host = new Host();
    addOrders(7);
    finishOrders(host);
    host.relay.closeSession();
    return host;
  }

  private void assertOtherLoss(Host host, long expectedLostSequence) {
    JournalBehindException loss = awaitLoss(host);
    assertThat(loss).hasMessageContaining("gateway 0:9 (lost_sequence=%d)", expectedLostSequence);
    assertThat(loss.getNextSequence()).isZero();
  }

  private static void runHosts(long durationMillis, Host... running) throws SQLException {
    for (long millis = 0; millis < durationMillis; millis += 250) {
      for (Host host : running) {
        host.relay.pollDatabase();
        host.process.runFor(250);
      }
    }
  }

  /** Certifies checkpoints until no order is open, and for 2 s more. */
  private void finishOrders(Host... running) throws SQLException {
    int roundCount = 0;
    while (!database.runTransaction(next -> table.listOpenOrders(next, 0, 1)).isEmpty()) {
      assertThat(roundCount++).isLessThan(120);
      cluster.chain.certifyCheckpoint();
      runHosts(1_000, running);
    }
    runHosts(2_000, running);
  }

  private void assertPaidOnce(long... amounts) {
    assertThat(cluster.chain.listOperations())
        .filteredOn(Operation.Transfer.class::isInstance)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(amounts).mapToObj(MockChain::createTransfer).toList());
  }
}
