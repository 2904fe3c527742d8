package org.zinnia.example;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcConnectionPool;
import org.zinnia.client.AccountListing;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.EventTable;
import org.zinnia.client.FeedRelay;
import org.zinnia.client.Order;
import org.zinnia.client.OrderRelay;
import org.zinnia.client.OrderTable;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation.Transfer;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Keeps a bank's accounts in a database, pays from them and books the ledger's transfers. Any
 * number of instances can serve at once. Each has its own directory, and they share the database.
 */
public final class CoreBankingService
    implements OrderRelay.Handler, FeedRelay.Books, AutoCloseable {
  private static final String USAGE =
      "arguments: GENESIS GATEWAY KEY_FILE DIRECTORY JDBC_URL (init | serve | pay ID FROM TO AMOUNT CREATED_AT | reconcile)";

  private final int bank;
  private final DataSource database;
  private final QueryClient queries;
  private final OrderTable orders;
  private final EventTable events;
  private final OrderRelay orderRelay;
  private final FeedRelay feedRelay;

  CoreBankingService(
      ClientRuntime runtime, Credentials credentials, Path directory, DataSource database)
      throws IOException {
    this.database = database;
    bank = Ids.getGatewayBank(credentials.gatewayId());
    queries = new QueryClient(runtime, credentials);
    orders = new OrderTable(runtime.getHistory().getChainId(), credentials.gatewayId());
    events = new EventTable(runtime.getHistory().getChainId(), bank);
    Path epochsFile = Files.createDirectories(directory).resolve("epochs");
    orderRelay = new OrderRelay(runtime, credentials, epochsFile, database, this);
    feedRelay = new FeedRelay(runtime, credentials, epochsFile, database, this);
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 6 || arguments.length != (arguments[5].equals("pay") ? 11 : 6)) {
      throw new IllegalArgumentException(USAGE);
    }
    Credentials credentials =
        new Credentials(
            IdParser.parseGatewayId(arguments[1]), KeyFiles.read(Path.of(arguments[2])));
    DataSource database = JdbcConnectionPool.create(arguments[4], "bank", "");
    try (var runtime = new ClientRuntime(Documents.readAnchor(Path.of(arguments[0])));
        var service =
            new CoreBankingService(runtime, credentials, Path.of(arguments[3]), database)) {
      switch (arguments[5]) {
        case "init" -> service.createBooks();
        case "serve" -> service.runRelays();
        case "pay" ->
            service.addPayment(
                arguments[6],
                new Transfer(
                    IdParser.parseAccountId(arguments[7]),
                    IdParser.parseAccountId(arguments[8]),
                    Long.parseLong(arguments[9]),
                    UUID.nameUUIDFromBytes(arguments[6].getBytes(StandardCharsets.UTF_8))),
                Instant.parse(arguments[10]));
        case "reconcile" -> System.out.println("differences: " + service.reconcileBooks());
        default -> throw new IllegalArgumentException(USAGE);
      }
    }
  }

  /** Opens the books with the proven balances of a checkpoint, and starts the feed there. */
  void createBooks() throws SQLException {
    AccountListing opening = queries.listProvenAccounts();
    try (Connection connection = database.getConnection()) {
      for (String sql : Iterables.concat(OrderTable.SCHEMA, EventTable.SCHEMA)) {
        executeUpdate(connection, sql);
      }
      executeUpdate(connection, "CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT)");
      executeUpdate(
          connection, "CREATE TABLE payments (id VARCHAR(256) PRIMARY KEY, status VARCHAR(16))");
      connection.setAutoCommit(false);
      orders.addGateway(connection);
      events.addFeed(connection, opening.getHeight());
      for (AccountProof account : opening.getAccounts()) {
        addBalance(connection, account.accountId(), account.getBalance());
      }
      connection.commit();
    }
  }

  /** A repeated {@code id} changes nothing. The pool rolls back a transaction that throws. */
  void addPayment(String id, Transfer transfer, Instant createdAt) throws SQLException {
    try (Connection connection = database.getConnection()) {
      connection.setAutoCommit(false);
      if (orders.addOrder(connection, id, transfer, createdAt)) {
        executeUpdate(connection, "INSERT INTO payments VALUES (?, 'PENDING')", id);
      }
      connection.commit();
    }
  }

  /** Returns after {@link #close}, and throws if a relay stops. */
  void runRelays() throws InterruptedException, ExecutionException {
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      var relays = new ExecutorCompletionService<Boolean>(threads);
      relays.submit(
          () -> {
            orderRelay.run();
            return true;
          });
      relays.submit(
          () -> {
            feedRelay.run();
            return true;
          });
      try {
        Future<Boolean> stopped;
        while ((stopped = relays.poll(1, TimeUnit.SECONDS)) == null) {
          abortIdleTransactions();
        }
        stopped.get();
      } finally {
        close();
      }
    }
  }

  /** Returns the booked minus the proven balance of each account where they differ. */
  Map<Long, Long> reconcileBooks() throws SQLException, InterruptedException {
    return feedRelay.reconcileBooks(Duration.ofMinutes(2)).differences();
  }

  @Override
  public void onFinal(Connection connection, Order order, Receipt receipt) throws SQLException {
    storeStatus(connection, order);
  }

  /** An operator must look for such a payment in a statement. */
  @Override
  public void onTooOld(Connection connection, Order order) throws SQLException {
    storeStatus(connection, order);
  }

  @Override
  public void bookTransfer(Connection connection, Transfer transfer, Receipt receipt)
      throws SQLException {
    addBalance(connection, transfer.debitAccount(), -transfer.amount());
    addBalance(connection, transfer.creditAccount(), transfer.amount());
  }

  @Override
  public void reverseTransfer(Connection connection, Transfer transfer, ReversalProof proof)
      throws SQLException {
    addBalance(connection, transfer.debitAccount(), transfer.amount());
    addBalance(connection, transfer.creditAccount(), -transfer.amount());
  }

  @Override
  public Map<Long, Long> readBalances(Connection connection) throws SQLException {
    Map<Long, Long> balances = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT id, balance FROM accounts")) {
      while (row.next()) {
        balances.put(row.getLong("id"), row.getLong("balance"));
      }
    }
    return balances;
  }

  @Override
  public void close() {
    orderRelay.close();
    feedRelay.close();
  }

  private static void storeStatus(Connection connection, Order order) throws SQLException {
    executeUpdate(
        connection,
        "UPDATE payments SET status = ? WHERE id = ?",
        order.state().name(),
        order.idempotencyKey());
  }

  /** An account that was opened after the books has no row yet. */
  private void addBalance(Connection connection, long accountId, long amount) throws SQLException {
    if (Ids.getAccountBank(accountId) == bank
        && executeUpdate(
                connection,
                "UPDATE accounts SET balance = balance + ? WHERE id = ?",
                amount,
                accountId)
            == 0) {
      executeUpdate(connection, "INSERT INTO accounts VALUES (?, ?)", accountId, amount);
    }
  }

  /** Frees the locks of a paused instance. H2 has no timeout for that; PostgreSQL needs nothing. */
  private void abortIdleTransactions() {
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "SELECT ABORT_SESSION(SESSION_ID) FROM INFORMATION_SCHEMA.SESSIONS"
              + " WHERE CONTAINS_UNCOMMITTED AND SLEEP_SINCE < CURRENT_TIMESTAMP - INTERVAL '5' SECOND");
    } catch (SQLException exception) {
      System.err.println("cannot abort idle transactions: " + exception.getMessage());
    }
  }

  private static int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return statement.executeUpdate();
    }
  }
}
