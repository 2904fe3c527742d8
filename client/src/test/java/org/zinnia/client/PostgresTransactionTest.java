package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.client.MockChain.createTransfer;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.protocol.hash.Digest;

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
      table.addOrder(holder, "first", createTransfer(1));
      var lockTimeout =
          threads.submit(
              () ->
                  database.runTransaction(
                      connection -> {
                        TestDatabase.addBooking(connection, "before the order");
                        Connection pausing = pauseAtRollback(connection, pause, resumption);
                        table.addOrder(pausing, "paused", createTransfer(2));
                        return queryText(connection, "current_setting('lock_timeout')");
                      }));
      try {
        pause.get(60, TimeUnit.SECONDS);
        holder.commit();
        database.runTransaction(next -> table.addOrder(next, "second", createTransfer(3)));
      } finally {
        resumption.complete(null);
      }
      assertThat(lockTimeout.get()).isEqualTo("0");
    }

    assertThat(database.<List<Order>>runTransaction(next -> table.listOpenOrders(next, 0, 9)))
        .map(order -> order.sequence() + " " + order.idempotencyKey())
        .containsExactly("0 first", "1 second", "2 paused");
    assertThat(database.listBookings()).containsExactly("before the order");
  }

  /** A rollback is the first call after a wait for a lock has failed. */
  private static Connection pauseAtRollback(
      Connection connection, CompletableFuture<Void> pause, CompletableFuture<Void> resumption) {
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          if (method.getName().equals("rollback")) {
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
