package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.common.BaseDataSource;
import org.zinnia.client.OrderTable.NewOrder;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.PostgresServer;

/** Two transactions add one key at the same time, through two gateways of one database. */
@Timeout(600)
class ConcurrentOrderTest {
  private final OrderTable first = new OrderTable(Digest.ZERO, MockChain.GATEWAY_ID);
  private final OrderTable second = new OrderTable(Digest.ZERO, MockChain.OTHER_GATEWAY_ID);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsARepeatOrAConflictOnPostgres(boolean rewritesBatches) throws Exception {
    try (var server = new PostgresServer()) {
      var source = server.createDataSource("-c idle_in_transaction_session_timeout=1h");
      ((BaseDataSource) source).setReWriteBatchedInserts(rewritesBatches);
      try (var database = new TestDatabase(source, OrderTable.SCHEMA)) {
        assertRepeatAndConflict(database, "SELECT 1 FROM pg_locks WHERE NOT granted");
      }
    }
  }

  @Test
  void reportsARepeatOrAConflictOnH2() throws Exception {
    try (var database = new TestDatabase(OrderTable.SCHEMA)) {
      assertRepeatAndConflict(
          database,
          "SELECT 1 FROM information_schema.sessions WHERE executing_statement LIKE 'INSERT%'");
    }
  }

  private void assertRepeatAndConflict(TestDatabase database, String waiterQuery) throws Exception {
    database.runTransaction(
        connection -> {
          first.addGateway(connection);
          second.addGateway(connection);
          return null;
        });

    assertThat(addConcurrently(database, waiterQuery, createOrder("a", 1), "b")).isEqualTo("[b]");
    assertThat(addConcurrently(database, waiterQuery, createOrder("c", 2), "d"))
        .isEqualTo("idempotencyKey \"c\" was used for a different operation");

    assertThat(database.listOpenKeys()).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(database.listBookings()).containsExactly("b", "d");
  }

  /** The second gateway adds the key of {@code order} with amount 1, and {@code newKey}. */
  private String addConcurrently(
      TestDatabase database, String waiterQuery, NewOrder order, String newKey) throws Exception {
    List<NewOrder> orders = List.of(createOrder(order.idempotencyKey(), 1), createOrder(newKey, 1));
    try (Connection holder = database.pool.getConnection()) {
      holder.setAutoCommit(false);
      first.addOrders(holder, List.of(order));
      var result =
          CompletableFuture.supplyAsync(
              () ->
                  database.runTransaction(
                      connection -> {
                        TestDatabase.addBooking(connection, newKey);
                        return describeAddition(connection, orders);
                      }),
              Thread.ofPlatform().daemon()::start);
      await()
          .atMost(50, TimeUnit.SECONDS)
          .until(
              () ->
                  !database
                      .runTransaction(next -> Sql.queryRows(next, 0, _ -> true, waiterQuery))
                      .isEmpty());
      holder.commit();
      return result.get();
    }
  }

  private String describeAddition(Connection connection, List<NewOrder> orders)
      throws SQLException {
    try {
      return second.addOrders(connection, orders).stream()
          .map(NewOrder::idempotencyKey)
          .toList()
          .toString();
    } catch (IllegalArgumentException exception) {
      return exception.getMessage();
    }
  }

  private static NewOrder createOrder(String key, long amount) {
    return new NewOrder(key, MockChain.createTransfer(amount), Instant.EPOCH);
  }
}
