package org.zinnia.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import org.h2.jdbcx.JdbcConnectionPool;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.testbed.layout.ClusterDirectory;

/** One instance of the service in a test cluster, and the checks of its database. */
final class TestBank implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final CoreBankingService service;
  private final ClientRuntime runtime;
  private final Credentials credentials;
  private final JdbcConnectionPool database;

  TestBank(ClusterDirectory cluster, int bank, Path directory, String url, LinkShaper shaper)
      throws IOException {
    runtime = new ClientRuntime(Documents.readAnchor(cluster.getGenesisFile()), 1, shaper);
    credentials =
        new Credentials(
            Ids.createGatewayId(bank, 1),
            KeyFiles.read(cluster.getKeyDirectory().resolve("gateway-" + bank + "-1.key")));
    database = JdbcConnectionPool.create(url, "bank", "");
    service = new CoreBankingService(runtime, credentials, directory, database);
  }

  static void waitUntil(Callable<Boolean> condition) {
    await()
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .atMost(TIMEOUT)
        .ignoreException(UnavailableException.class)
        .until(condition);
  }

  void createBooks() throws Exception {
    waitUntil(
        () -> {
          service.createBooks();
          return true;
        });
  }

  /** Returns a transaction like that of an instance that is paused in {@code addPayment}. */
  Connection lockGateway() throws SQLException {
    Connection connection = database.getConnection();
    connection.setAutoCommit(false);
    try (var statement = connection.createStatement()) {
      statement.executeUpdate(
          "UPDATE zinnia_gateways SET next_order_number = next_order_number + 1");
    }
    return connection;
  }

  long countOrders(String state) throws SQLException {
    return Long.parseLong(
        queryColumn("SELECT COUNT(*) FROM zinnia_orders WHERE state = '" + state + "'").getFirst());
  }

  /** Returns whether {@code replica} has a receipt for each of the {@code count} orders. */
  boolean hasSavedOrders(int replica, int count) throws SQLException {
    return new QueryClient(runtime, credentials)
                .atBank(replica)
                .findPayments(queryColumn("SELECT idempotency_key FROM zinnia_orders"))
                .stream()
                .filter(lookup -> lookup.receipt() != null)
                .count()
        == count;
  }

  /** Returns the first column of each row. */
  List<String> queryColumn(String sql) throws SQLException {
    try (var connection = database.getConnection();
        var statement = connection.createStatement()) {
      List<String> values = new ArrayList<>();
      for (var row = statement.execute(sql) ? statement.getResultSet() : null;
          row != null && row.next(); ) {
        values.add(row.getString(1));
      }
      return values;
    }
  }

  /** Some instance must be serving. Returns the newest epoch. */
  int assertBooksEqualLedger() throws Exception {
    waitUntil(() -> countOrders("OPEN") == 0);
    waitUntil(
        () -> {
          assertThat(service.reconcileBooks()).isEmpty();
          return true;
        });
    assertThat(queryColumn("SELECT id || ' ' || status FROM payments ORDER BY 1"))
        .isEqualTo(
            queryColumn("SELECT idempotency_key || ' ' || state FROM zinnia_orders ORDER BY 1"));
    assertThat(listPaidOperations().stream().sorted().toList())
        .isEqualTo(
            queryColumn(
                "SELECT operation FROM zinnia_orders WHERE state = 'APPLIED' ORDER BY operation"))
        .isNotEmpty()
        .doesNotHaveDuplicates();
    return runtime.getHistory().getEpoch();
  }

  @Override
  public void close() {
    service.close();
    runtime.close();
    database.dispose();
  }

  /** Reads the gateway's applied transfers from the log, without the relays. */
  private List<String> listPaidOperations() throws InterruptedException {
    var queries = new QueryClient(runtime, credentials);
    long endHeight = queries.getStatus().getFinalHeight();
    List<String> operations = new ArrayList<>();
    try (var feed = queries.watchEvents(Wire.EventCursor.getDefaultInstance(), false)) {
      for (long height = 0; height < endHeight; ) {
        var batch = feed.readBatch();
        height = batch.completeHeight();
        batch.transfers().stream()
            .map(Receipt::content)
            .filter(content -> content.gatewayId() == credentials.gatewayId())
            .forEach(
                content -> operations.add(HexFormat.of().formatHex(content.operation().encode())));
      }
    }
    return operations;
  }
}
