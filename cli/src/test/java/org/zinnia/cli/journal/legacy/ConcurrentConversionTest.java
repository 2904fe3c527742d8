package org.zinnia.cli.journal.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.zinnia.client.relay.Sql;
import org.zinnia.testing.PostgresServer;

class ConcurrentConversionTest {
  @Test
  void convertsTheTablesOnceIfASecondBankBeginsAfterTheFirstQuery() throws Exception {
    try (var server = new PostgresServer();
        Connection first = openConnection(server);
        Connection second = openConnection(server)) {
      Sql.executeUpdate(
          first, "CREATE TABLE zinnia_gateways (next_sequence BIGINT, format_version INT)");
      Sql.executeUpdate(
          first, "CREATE TABLE zinnia_orders (gateway_id INT, sequence_number BIGINT, state TEXT)");
      var secondConversion = new FutureTask<>(() -> convertTables(second));
      var queryCount = new AtomicInteger();

      convertTables(
          Reflection.newProxy(
              Connection.class,
              (_, method, arguments) -> {
                if (method.getName().equals("createStatement")
                    && queryCount.incrementAndGet() == 2) {
                  Thread.ofVirtual().start(secondConversion);
                  while (!secondConversion.isDone() && !hasLockWaiter(first)) {
                    Thread.sleep(10);
                  }
                }
                return method.invoke(first, arguments);
              }));

      assertThat(secondConversion.get()).isTrue();
      assertThat(Sql.listColumns(first, "zinnia_gateways")).contains("next_order_number");
    }
  }

  private static Connection openConnection(PostgresServer server) throws SQLException {
    return server.createDataSource("").getPooledConnection().getConnection();
  }

  private static boolean convertTables(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    OldOrderTable.convertTables(connection, Instant.EPOCH);
    connection.commit();
    return true;
  }

  private static boolean hasLockWaiter(Connection connection) throws SQLException {
    return !Sql.queryRows(connection, 1, _ -> true, "SELECT 1 FROM pg_locks WHERE NOT granted")
        .isEmpty();
  }
}
