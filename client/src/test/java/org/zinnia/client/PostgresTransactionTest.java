package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.ds.common.BaseDataSource;
import org.postgresql.xa.PGXADataSource;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.PostgresServer;

/** The settings and locks of the library's transactions on PostgreSQL. */
@Timeout(600)
class PostgresTransactionTest {
  private final OrderTable table = new OrderTable(Digest.ZERO, MockChain.GATEWAY_ID);
  private PostgresServer server;
  private TestDatabase database;

  @BeforeEach
  void startServer() throws IOException {
    server = new PostgresServer();
    database =
        new TestDatabase(
            server.createDataSource("-c idle_in_transaction_session_timeout=1h"),
            OrderTable.SCHEMA);
  }

  @AfterEach
  void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  /** A pooler gives each transaction another session, so a session's setting reaches others. */
  @Test
  void readsOneSnapshotWithoutChangingTheSession() throws SQLException {
    String levels =
        Sql.readSnapshot(
            database.pool,
            Duration.ZERO,
            connection ->
                queryText(
                    connection,
                    "current_setting('transaction_isolation') || ', ' || current_setting('default_transaction_isolation')"));

    assertThat(levels).isEqualTo("repeatable read, read committed");
  }

  @Test
  void setsANetworkTimeoutForItsOwnTransactions() {
    assertThat(database.runTransaction(Connection::getNetworkTimeout)).isPositive();
  }

  @Test
  void leavesTheQueueForTheGatewaysRowWhileItsHostIsPaused() throws Exception {
    database.runTransaction(
        connection -> {
          table.addGateway(connection);
          return null;
        });
    var pause = new CompletableFuture<Void>();
    var resumption = new CompletableFuture<Void>();
    try (var threads = Executors.newSingleThreadExecutor();
        Connection holder = database.pool.getConnection()) {
      holder.setAutoCommit(false);
      table.addOrder(holder, "first", createTransfer(1), Instant.EPOCH);
      var lockTimeout =
          threads.submit(
              () ->
                  database.runTransaction(
                      connection -> {
                        TestDatabase.addBooking(connection, "before the order");
                        Connection pausing = pauseAtRollback(connection, pause, resumption);
                        table.addOrder(pausing, "paused", createTransfer(2), Instant.EPOCH);
                        return queryText(connection, "current_setting('lock_timeout')");
                      }));
      try {
        pause.get(60, TimeUnit.SECONDS);
        holder.commit();
        database.runTransaction(
            next -> table.addOrder(next, "second", createTransfer(3), Instant.EPOCH));
      } finally {
        resumption.complete(null);
      }
      assertThat(lockTimeout.get()).isEqualTo("0");
    }

    assertThat(database.listOpenKeys()).containsExactly("first", "second", "paused");
    assertThat(database.listBookings()).containsExactly("before the order");
  }

  @Test
  void addsAnOrderInAnXaTransaction() throws Exception {
    var source = new PGXADataSource();
    source.initializeFrom((BaseDataSource) server.createDataSource(""));
    Xid xid =
        Reflection.newProxy(
            Xid.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getFormatId", "hashCode" -> 1;
                  case "equals" -> proxy == arguments[0];
                  default -> new byte[] {1};
                });
    XAConnection branch = source.getXAConnection();
    try (Connection connection = branch.getConnection()) {
      connection.setAutoCommit(false);
      branch.getXAResource().start(xid, XAResource.TMNOFLAGS);
      table.addGateway(connection);
      table.addOrder(connection, "first", createTransfer(1), Instant.EPOCH);
      branch.getXAResource().end(xid, XAResource.TMSUCCESS);
      branch.getXAResource().commit(xid, true);
    } finally {
      branch.close();
    }

    assertThat(database.listOpenKeys()).hasSize(1);
  }

  @Test
  void letsTheServerDetectADeadlockOnTwoGateways() throws Exception {
    var other = new OrderTable(Digest.ZERO, MockChain.GATEWAY_ID + 1);
    database.runTransaction(
        connection -> {
          table.addGateway(connection);
          other.addGateway(connection);
          return null;
        });
    var barrier = new CyclicBarrier(2);
    List<FutureTask<String>> results = new ArrayList<>();
    for (List<OrderTable> tables : List.of(List.of(table, other), List.of(other, table))) {
      results.add(
          new FutureTask<>(
              () -> {
                try (Connection connection = database.pool.getConnection()) {
                  connection.setAutoCommit(false);
                  tables
                      .getFirst()
                      .addOrder(
                          connection,
                          UUID.randomUUID().toString(),
                          createTransfer(1),
                          Instant.EPOCH);
                  barrier.await();
                  tables
                      .getLast()
                      .addOrder(
                          connection,
                          UUID.randomUUID().toString(),
                          createTransfer(2),
                          Instant.EPOCH);
                  return "added";
                } catch (SQLException exception) {
                  return exception.getSQLState();
                }
              }));
      Thread.ofPlatform().daemon().start(results.getLast());
    }

    assertThat(
            List.of(
                results.getFirst().get(60, TimeUnit.SECONDS),
                results.getLast().get(60, TimeUnit.SECONDS)))
        .containsExactlyInAnyOrder("added", "40P01");
  }

  /** A rollback is the first call after a wait for a lock has failed. */
  private static Connection pauseAtRollback(
      Connection connection, CompletableFuture<Void> pause, CompletableFuture<Void> resumption) {
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          if (method.getName().equals("prepareStatement")
              && arguments[0].toString().startsWith("ROLLBACK")) {
            pause.complete(null);
            resumption.join();
          }
          try {
            return method.invoke(connection, arguments);
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        });
  }

  private static String queryText(Connection connection, String expression) throws SQLException {
    return Sql.queryRows(connection, 1, row -> row.getString(1), "SELECT " + expression).getFirst();
  }
}
