package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.zinnia.client.relay.RelayLoop;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.PostgresServer;

/** A host stops while its driver has sent only a part of a batch, which has locked a row. */
@Timeout(600)
class StalledSessionTest {
  private final OrderTable table = new OrderTable(Digest.ZERO, MockChain.GATEWAY_ID);
  private final CompletableFuture<Void> pause = new CompletableFuture<>();
  private final CompletableFuture<Void> resumption = new CompletableFuture<>();
  private PostgresServer server;
  private TestDatabase database;

  @BeforeEach
  void startServer() throws IOException {
    server = new PostgresServer();
    database = new TestDatabase(server.createDataSource(""), OrderTable.SCHEMA);
    database.runTransaction(
        connection -> {
          table.addGateway(connection);
          return addOrder(connection, "first");
        });
  }

  @AfterEach
  void stopServer() throws IOException {
    resumption.complete(null);
    if (server != null) {
      server.close();
    }
  }

  @Test
  void addsAnOrderWhileAPausedHostHoldsTheGatewaysRow() throws Exception {
    FutureTask<?> paused = pauseInBatch("zinnia_gateways SET next_order_number = 99");

    startTask(() -> database.runTransaction(connection -> addOrder(connection, "second")))
        .get(100, TimeUnit.SECONDS);

    assertRolledBack(paused);
    assertThat(database.listOpenKeys()).containsExactly("first", "second");
  }

  @Test
  void runsARelaysStepWhileAPausedHostHoldsAnOrdersRow() throws Exception {
    FutureTask<?> paused = pauseInBatch("zinnia_orders SET state = 'REJECTED'");
    var loop = new RelayLoop();
    RelayLoop.Step step =
        () -> {
          Sql.runTransaction(
              database.pool,
              connection ->
                  Sql.updateSharedRow(connection, "UPDATE zinnia_orders SET state = 'APPLIED'"));
          loop.stop();
          return 0;
        };

    try (var runtime = new ClientRuntime(new MockFeedTransport().getHistory())) {
      startTask(
              () -> {
                loop.runSteps("the relay", runtime.getCore(), database.pool, step, () -> {});
                return null;
              })
          .get(100, TimeUnit.SECONDS);
    }

    assertRolledBack(paused);
    assertThat(database.runTransaction(connection -> table.findOrder(connection, "first")).state())
        .isEqualTo(Order.State.APPLIED);
  }

  /** A COPY is one statement that waits for its client for most of its duration. */
  @ParameterizedTest
  @CsvSource({"0, true", "10min, false"})
  void sparesACopyThatAdvancesOrIsWithinItsOwnTimeout(String idleTimeout, boolean sendsRows)
      throws Exception {
    FutureTask<?> waiter;
    try (Connection connection = database.pool.getConnection()) {
      CopyIn copy = startCopy(connection, idleTimeout);
      waiter = startTask(() -> database.runTransaction(other -> addOrder(other, "third")));
      // The waiter checks every 2 s, and the default timeout is 5 s.
      for (int count = 0; count < 100; count++) {
        if (sendsRows) {
          copy.writeToCopy(new byte[] {'x', '\n'}, 0, 2);
          copy.flushCopy();
        }
        Thread.sleep(100);
      }
      copy.endCopy();
      connection.commit();
    }

    waiter.get(100, TimeUnit.SECONDS);
    assertThat(database.listOpenKeys()).containsExactly("first", "second", "third");
  }

  @Test
  void addsAnOrderWhileAHostIsPausedInACopy() throws Exception {
    Connection connection = database.pool.getConnection();
    CopyIn copy = startCopy(connection, "0");

    startTask(() -> database.runTransaction(other -> addOrder(other, "third")))
        .get(100, TimeUnit.SECONDS);

    assertThatThrownBy(copy::endCopy).isInstanceOf(SQLException.class);
    assertThat(database.listOpenKeys()).containsExactly("first", "third");
  }

  /** Adds the order "second" in the same transaction. */
  private CopyIn startCopy(Connection connection, String idleTimeout) throws SQLException {
    connection.setAutoCommit(false);
    Sql.executeUpdate(connection, "CREATE TABLE details (line TEXT)");
    Sql.executeUpdate(
        connection, "SET LOCAL idle_in_transaction_session_timeout = '" + idleTimeout + "'");
    addOrder(connection, "second");
    return connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY details FROM STDIN");
  }

  private boolean addOrder(Connection connection, String key) throws SQLException {
    return table.addOrder(connection, key, MockChain.createTransfer(1), Instant.now());
  }

  /** The second parameter exceeds the driver's buffer, so the first statement is sent before it. */
  private FutureTask<?> pauseInBatch(String update) throws Exception {
    InputStream pausingStream =
        new ByteArrayInputStream(new byte[1 << 20]) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            if (pos >= count / 2) {
              pause.complete(null);
              resumption.join();
            }
            return super.read(bytes, offset, length);
          }
        };
    FutureTask<?> task =
        startTask(
            () -> {
              try (Connection connection = database.pool.getConnection();
                  PreparedStatement statement =
                      connection.prepareStatement("UPDATE " + update + " WHERE length(?) > 0")) {
                connection.setAutoCommit(false);
                statement.setBytes(1, new byte[1]);
                statement.addBatch();
                statement.setBinaryStream(1, pausingStream, 1 << 20);
                statement.addBatch();
                statement.executeBatch();
                connection.commit();
                return null;
              }
            });
    pause.get(100, TimeUnit.SECONDS);
    await()
        .atMost(100, TimeUnit.SECONDS)
        .until(
            () ->
                !database
                    .runTransaction(
                        connection ->
                            Sql.queryRows(
                                connection,
                                0,
                                row -> true,
                                "SELECT FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND wait_event = 'ClientRead'"))
                    .isEmpty());
    return task;
  }

  private void assertRolledBack(FutureTask<?> paused) {
    resumption.complete(null);
    assertThatThrownBy(paused::get)
        .isInstanceOf(ExecutionException.class)
        .hasCauseInstanceOf(SQLException.class);
  }

  private static FutureTask<?> startTask(Callable<?> body) {
    FutureTask<?> task = new FutureTask<>(body);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
