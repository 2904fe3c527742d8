package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.client.MockChain.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.sql.ConnectionPoolDataSource;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.PostgresServer;

/** Hosts that share only a database. An order's key follows from its amount. */
class OrderRelayTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();
  @TempDir Path directory;
  private TestDatabase database = new TestDatabase(OrderTable.SCHEMA);
  private final List<Host> hosts = new ArrayList<>();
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
      this(MockChain.GATEWAY_ID);
    }

    Host(int gatewayId) throws IOException {
      relay =
          new OrderRelay(
              process.runtime,
              new Credentials(gatewayId, new DeviceKey()),
              directory.resolve("epochs" + hosts.size()),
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
    table = addGateway(MockChain.GATEWAY_ID);
  }

  @AfterEach
  void closeHosts() {
    hosts.forEach(host -> host.relay.closeSession());
    hosts.forEach(host -> host.process.close());
    database.close();
  }

  @Test
  void paysAndBooksOnceWhileTwoHostsSendAtTheSameMoment() throws Exception {
    Host[] both = {new Host(), new Host()};
    runHosts(1_000, both);
    addOrders(1, 2, MockChain.BALANCE + 1);
    addOrders(3, 2, 1);

    finishOrders(both);

    assertPaidOnce(1, 2, MockChain.BALANCE + 1, 3);
    assertThat(database.listBookings())
        .containsExactlyInAnyOrder("1 APPLIED", "2 APPLIED", "1001 REJECTED", "3 APPLIED");
  }

  @Test
  void addsOnlyTheNewOrdersOfAListOrNoneAfterAConflict() throws Exception {
    addOrders(2);
    List<OrderTable.NewOrder> orders =
        LongStream.of(1, 2, 3, 1, 4)
            .mapToObj(
                amount ->
                    new OrderTable.NewOrder("" + amount, createTransfer(amount), Instant.EPOCH))
            .toList();
    var conflict = new OrderTable.NewOrder("2", createTransfer(5), Instant.EPOCH);

    List<OrderTable.NewOrder> added =
        database.runTransaction(
            connection -> {
              assertThatThrownBy(
                      () -> table.addOrders(connection, List.of(orders.getLast(), conflict)))
                  .hasMessageContaining("\"2\" was used for a different operation");
              return table.addOrders(connection, orders.subList(0, 4));
            });
    finishOrders(new Host());

    assertThat(added).containsExactly(orders.get(0), orders.get(2));
    assertPaidOnce(2, 1, 3);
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
  void paysOnceIfAPausedHostResumesLater() throws Exception {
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
  void sendsNoOrderWhoseTransactionRollsBack() throws Exception {
    var host = new Host();
    try (var connection = database.pool.getConnection()) {
      assertThatThrownBy(() -> table.addOrder(connection, "1", createTransfer(1), Instant.EPOCH))
          .hasMessageContaining("autoCommit=true");
      connection.setAutoCommit(false);
      table.addOrder(connection, "1", createTransfer(1), Instant.EPOCH);
      runHosts(1_000, host);
      connection.rollback();
    }
    addOrders(2);
    assertThatThrownBy(
            () ->
                database.runTransaction(
                    next -> table.addOrder(next, "2", createTransfer(3), Instant.EPOCH)))
        .hasMessageContaining("different operation");

    finishOrders(host);

    assertPaidOnce(2);
  }

  @Test
  void addsEachKeyOnceFromConcurrentTransactions() {
    long addedCount =
        IntStream.range(0, 200)
            .parallel()
            .filter(
                index ->
                    database.runTransaction(
                        next ->
                            table.addOrder(
                                next, "k" + index % 50, createTransfer(1), Instant.EPOCH)))
            .count();

    assertThat(addedCount).isEqualTo(50);
    assertThat(database.listOpenKeys()).hasSize(50);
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

  @Test
  void cancelsOrdersBeyondTheWindowDuringASuspension() throws Exception {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    addOrders(LongStream.rangeClosed(1, 32_771).toArray());
    var late = createTransfer(1).withDeadline(Instant.ofEpochSecond(5));
    var timely = createTransfer(2).withDeadline(Instant.ofEpochSecond(3_600));
    addOrder("timely", timely);
    addOrder("late", late);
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

  @Test
  void acceptsTheCancelOfAHostWhoseClockIsAhead() throws Exception {
    var transfer = createTransfer(1).withDeadline(Instant.ofEpochSecond(240));
    addOrder("1", transfer);
    var first = new Host();
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    for (int step = 0; step < 300 && cluster.chain.listOperations().isEmpty(); step++) {
      runHosts(1_000, first);
    }

    var second = new Host();
    finishOrders(second);

    assertThat(second.process.getNowMillis()).isLessThan(60_000);
    assertThat(database.listBookings()).containsExactly("1 CANCELLED");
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
    cluster.chain.recoverFromFork(1);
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
      table.addOrder(connection, "1", createTransfer(1), Instant.EPOCH);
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
  void throwsIfTheGatewayIsRevokedBeforeItsFirstOrder() throws Exception {
    var host = new Host();
    runHosts(1_000, host);
    cluster.setBehavior(MockReplica.Behavior.CLAIM_UNKNOWN_KEY, 0, 1, 2, 3);
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);
    addOrders(1);

    assertThatThrownBy(() -> runHosts(20_000, host)).isInstanceOf(InvalidDataException.class);
  }

  @Test
  void retriesThroughAnOutageOfTheKeysDevice() throws Exception {
    var host = new Host();
    runHosts(1_000, host);
    isDeviceDown = true;
    cluster.replicas.forEach(replica -> replica.refusesCredentials = true);
    addOrders(1);
    runHosts(20_000, host);
    runHosts(10_000, new Host());
    assertThat(database.listOpenKeys()).containsExactly("1");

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
                database.runTransaction(
                    next -> otherChain.addOrder(next, "1", createTransfer(1), Instant.EPOCH)))
        .hasMessageContaining("the database is for chain");
    assertThatThrownBy(
            () ->
                database.runTransaction(
                    next -> otherGateway.addOrder(next, "1", createTransfer(1), Instant.EPOCH)))
        .hasMessageContaining("no row for gateway 0:2");
  }

  /**
   * The database loses order 1, and the application adds it again through the same or another
   * gateway.
   */
  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "9, true", "9, false"})
  void paysALostOrderOnceThatIsAddedAgain(int gatewayIndex, boolean isInLog) throws Exception {
    List<Group> inFlight = sendAndLoseOrder(1);
    if (isInLog) {
      inFlight.forEach(cluster.chain::executeGroup);
    }
    // The lost commits include the gateway's row, and the new host has seen no order.
    database.executeUpdate("DELETE FROM zinnia_gateways");
    int gatewayId = Ids.createGatewayId(0, gatewayIndex);
    table = addGateway(gatewayId);
    addOrders(2, 1);

    finishOrders(new Host(gatewayId));
    inFlight.forEach(cluster.chain::executeGroup);

    assertPaidOnce(1, 2);
    assertThat(database.listBookings()).containsExactlyInAnyOrder("1 APPLIED", "2 APPLIED");
  }

  @Test
  void sendsTheOrdersThatARestoredDatabaseNumbersBelowItsCursor() throws Exception {
    var host = new Host();
    addOrders(1, 2, 3);
    finishOrders(host);
    loseAllOrders();
    addOrders(4, 2);

    finishOrders(host);

    assertPaidOnce(1, 2, 3, 4);
    assertThat(database.listBookings()).containsExactlyInAnyOrder("4 APPLIED", "2 APPLIED");
  }

  @Test
  void paysNoOrderWhoseCancelRequestIsLost() throws Exception {
    addOrders(1);
    database.runTransaction(next -> table.requestCancel(next, "1"));
    finishOrders(new Host());
    database.executeUpdate("UPDATE zinnia_orders SET state = 'OPEN', is_cancel_requested = 0");
    database.executeUpdate("DELETE FROM bookings");

    finishOrders(new Host());

    assertThat(cluster.chain.listPayments()).isEmpty();
    assertThat(database.listBookings()).containsExactly("1 CANCELLED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAConflictIfALostKeyIsAddedWithAnotherAmount(boolean isCancelled) throws Exception {
    var host = new Host();
    addOrders(1);
    runHosts(1_000, host);
    loseAllOrders();
    addOrder("1", createTransfer(2));
    if (isCancelled) {
      database.runTransaction(next -> table.requestCancel(next, "1"));
    }
    List<Operation> reported = new ArrayList<>();
    afterBooking = (_, _, receipt) -> reported.add(receipt.content().operation());

    finishOrders(host);

    assertPaidOnce(1);
    assertThat(database.listBookings()).containsExactly("1 CONFLICT");
    assertThat(reported).containsExactly(createTransfer(1));
  }

  @Test
  void cancelsAnOrderOfASuspendedBankWhileTwoHostsRun() throws Exception {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    Host[] both = {new Host(), new Host()};
    addOrders(1, 2);
    runHosts(5_000, both);
    database.runTransaction(next -> table.requestCancel(next, "2"));
    runHosts(2_000, both);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);

    finishOrders(both);

    assertPaidOnce(1);
    assertThat(database.listBookings()).containsExactlyInAnyOrder("1 APPLIED", "2 CANCELLED");
  }

  @Test
  void sendsNoOrderOfABackupThatIsOlderThanTheRetention() throws Exception {
    addOrders(1);
    finishOrders(new Host());
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.moveHorizon(Instant.EPOCH);
    database.executeUpdate("UPDATE zinnia_orders SET state = 'OPEN'");
    database.executeUpdate("DELETE FROM bookings");

    finishOrders(new Host());

    assertPaidOnce(1);
    assertThat(database.listBookings()).isEmpty();
    assertThat(database.<Order>runTransaction(next -> table.findOrder(next, "1")).state())
        .isEqualTo(Order.State.TOO_OLD);
  }

  @Test
  void storesADuplicateWhosePaymentIsForgottenAsTooOld() throws Exception {
    var reference = new UUID(7, 7);
    cluster.chain.executeEntry(MockChain.createContent("first", createTransfer(1, reference)));
    cluster.chain.moveHorizon(Instant.EPOCH);
    cluster.chain.executeEntry(MockChain.createContent("second", createTransfer(9, reference)));
    cluster.chain.moveHorizon(Instant.EPOCH);
    addOrder("second", createTransfer(9, reference));

    finishOrders(new Host());

    assertThat(database.<Order>runTransaction(next -> table.findOrder(next, "second")).state())
        .isEqualTo(Order.State.TOO_OLD);
  }

  /** Release 0.4.0 dated a row by the host's clock, also when it was added after its deadline. */
  @ParameterizedTest
  @CsvSource({"false, CANCELLED", "true, TOO_OLD"})
  void finishesAStoredOrderThatIsDatedAfterItsDeadline(
      boolean isDeadlineExpired, Order.State expected) throws Exception {
    var late = createTransfer(1).withDeadline(Instant.ofEpochSecond(1));
    addOrder("late", late);
    database.executeUpdate("UPDATE zinnia_orders SET created_millis = 5000");
    cluster.chain.executeEntry(MockChain.createContent("filler", createTransfer(2)));
    cluster.chain.moveHorizon(Instant.ofEpochSecond(isDeadlineExpired ? 2 : 0));
    var host = new Host();
    host.process.runFor(2_000);

    finishOrders(host);

    assertThat(database.<Order>runTransaction(next -> table.findOrder(next, "late")).state())
        .isEqualTo(expected);
    assertThatThrownBy(
            () ->
                database.runTransaction(
                    next -> table.addOrder(next, "new", late, Instant.ofEpochSecond(5))))
        .hasMessageContaining("after the deadline");
  }

  @Test
  void sendsAnOrderOfAHostWhoseClockIsAheadOnceItsTimeIsNear() throws Exception {
    database.runTransaction(
        next -> table.addOrder(next, "1", createTransfer(1), Instant.ofEpochSecond(70)));
    addOrders(2);
    var host = new Host();
    runHosts(8_000, host);
    assertPaidOnce(2);

    finishOrders(host);

    assertPaidOnce(1, 2);
  }

  @Test
  void adoptsTheOpenOrdersOfARevokedGateway() throws Exception {
    addOrders(1);
    runHosts(1_000, new Host());
    addOrders(2);
    OrderTable successor = addGateway(MockChain.OTHER_GATEWAY_ID);

    assertThat(
            database.<Integer>runTransaction(
                next -> successor.adoptOrders(next, MockChain.GATEWAY_ID)))
        .isEqualTo(2);
    table = successor;
    addOrders(3);
    finishOrders(new Host(MockChain.OTHER_GATEWAY_ID));

    assertThat(cluster.chain.listPayments())
        .map(Operation.Transfer::amount)
        .containsExactly(1L, 2L, 3L);
    assertThatThrownBy(
            () ->
                database.runTransaction(
                    next -> successor.adoptOrders(next, MockChain.OTHER_BANK_GATEWAY_ID)))
        .hasMessageContaining("not another gateway of the bank");
  }

  @Test
  void keepsTheOrderOfOpenOrdersThroughManyMutualAdoptions() {
    addOrders(2, 1);
    int[] gatewayIds = {MockChain.GATEWAY_ID, MockChain.OTHER_GATEWAY_ID};
    OrderTable[] tables = {table, addGateway(gatewayIds[1])};

    for (int count = 1; count <= 200; count++) {
      table = tables[count % 2];
      int otherGatewayId = gatewayIds[1 - count % 2];
      assertThat(database.<Integer>runTransaction(next -> table.adoptOrders(next, otherGatewayId)))
          .isEqualTo(2);
    }
    addOrders(3);

    assertThat(database.listOpenKeys()).containsExactly("2", "1", "3");
  }

  @Test
  void dropsTheOrdersThatAnotherHostHasStoredWhileItGetsNoResults() throws Exception {
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    addOrders(LongStream.rangeClosed(1, 10_000).toArray());
    var host = new Host();
    runHosts(1_000, host);

    database.executeUpdate("UPDATE zinnia_orders SET state = 'APPLIED' WHERE order_number > 0");
    runHosts(5_000, host);
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    finishOrders(host);

    // The mock replicas execute whatever the host still holds.
    assertThat(cluster.chain.listOperations().size()).isOne();
    assertThat(database.listBookings()).containsExactly("1 APPLIED");
  }

  @Test
  void keepsItsOrdersOpenUntilTheBankHasCompletedItsImport() throws Exception {
    cluster.replicas.forEach(replica -> replica.isImporting = true);
    addOrders(1);
    var host = new Host();
    assertThatThrownBy(() -> runHosts(5_000, host))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("CompleteImport");
    host.relay.closeSession();
    cluster.replicas.forEach(replica -> replica.isImporting = false);

    finishOrders(host);

    assertThat(database.listBookings()).containsExactly("1 APPLIED");
  }

  @Test
  void refusesTheTablesOfAnOlderRelease() throws Exception {
    database.close();
    database =
        new TestDatabase(
            List.of(
                "CREATE TABLE zinnia_gateways (gateway_id INTEGER NOT NULL PRIMARY KEY, format_version INTEGER NOT NULL, chain_id CHAR(64) NOT NULL, next_sequence BIGINT NOT NULL, lost_sequence BIGINT NOT NULL, skipped_sequence BIGINT NOT NULL)",
                "CREATE TABLE zinnia_orders (idempotency_key VARCHAR(256) NOT NULL PRIMARY KEY, gateway_id INTEGER NOT NULL, sequence_number BIGINT NOT NULL, nonce BIGINT NOT NULL, operation VARCHAR(256) NOT NULL, is_cancel_requested SMALLINT NOT NULL, state VARCHAR(16) NOT NULL)",
                "INSERT INTO zinnia_orders VALUES ('1', 1, 0, 7, '', 0, 'OPEN')"));
    var host = new Host();
    List<ThrowableAssert.ThrowingCallable> calls =
        List.of(
            () -> addGateway(MockChain.GATEWAY_ID),
            () -> addOrders(2),
            () -> database.runTransaction(next -> table.findOrder(next, "1")),
            () -> database.runTransaction(next -> table.requestCancel(next, "1")),
            () -> runHosts(1_000, host));

    for (var call : calls) {
      assertThatThrownBy(call)
          .isInstanceOf(InvalidDataException.class)
          .hasMessageContaining("zinnia journal import");
    }
    assertThat(cluster.chain.listOperations()).isEmpty();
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

  private OrderTable addGateway(int gatewayId) {
    var added = new OrderTable(cluster.chain.getHistory().getChainId(), gatewayId);
    return database.runTransaction(
        connection -> {
          added.addGateway(connection);
          return added;
        });
  }

  /** Returns the signed groups of an order that a stopped host has sent, and the database lost. */
  private List<Group> sendAndLoseOrder(long amount) throws Exception {
    var host = new Host();
    cluster.replicas.forEach(replica -> replica.isBankSuspended = true);
    addOrders(amount);
    runHosts(1_000, host);
    host.relay.closeSession();
    cluster.replicas.forEach(replica -> replica.isBankSuspended = false);
    loseAllOrders();
    assertThat(cluster.replicas.getFirst().groups).isNotEmpty();
    return List.copyOf(cluster.replicas.getFirst().groups);
  }

  private void loseAllOrders() {
    database.executeUpdate("DELETE FROM zinnia_orders");
    database.executeUpdate("DELETE FROM bookings");
    database.executeUpdate("UPDATE zinnia_gateways SET next_order_number = 0");
  }

  private void addOrders(long... amounts) {
    for (long amount : amounts) {
      addOrder(Long.toString(amount), createTransfer(amount));
    }
  }

  /** The hosts' simulated clocks start in 1970. */
  private void addOrder(String key, Operation operation) {
    database.runTransaction(
        connection -> table.addOrder(connection, key, operation, Instant.EPOCH));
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
    while (!database.listOpenKeys().isEmpty()) {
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
