package org.zinnia.client;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcConnectionPool;
import org.junit.jupiter.api.function.Executable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.testing.PostgresServer;

/**
 * Times the relays and the feed of one bank against a running test cluster of at least 4 banks with
 * 1,000 accounts each. {@code scripts/benchmark-clients} runs it.
 */
public final class ClientBenchmark {
  private static final int ACCOUNT_COUNT = 1_000;
  private static final int BANK_COUNT = 4;
  private static final int TRANSACTION_ORDER_COUNT = 1_000;

  private final Path directory;
  private final ClientRuntime runtime;
  private final Credentials credentials;
  private final int bank;
  private final AtomicLong callbackCount = new AtomicLong();

  private ClientBenchmark(Path directory, ClientRuntime runtime, int bank) throws Exception {
    this.directory = directory;
    this.runtime = runtime;
    this.bank = bank;
    credentials =
        new Credentials(
            Ids.createGatewayId(bank, 1),
            KeyFiles.read(directory.resolve("keys/gateway-" + bank + "-1.key")));
  }

  /** The arguments are the cluster's directory, the case, the bank and the number of items. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    int count = Integer.parseInt(arguments[3]);
    try (var runtime = new ClientRuntime(Documents.readAnchor(directory.resolve("genesis.json")))) {
      var benchmark = new ClientBenchmark(directory, runtime, Integer.parseInt(arguments[2]));
      if (arguments[1].equals("feed")) {
        benchmark.readFeed(count);
        return;
      }
      try (var server = new PostgresServer(/* syncsDisk= */ true)) {
        DataSource database = JdbcConnectionPool.create(server.createDataSource(""));
        benchmark.createTables(database);
        switch (arguments[1]) {
          case "order-relay" -> benchmark.settleOrders(database, count, false);
          case "order-backlog" -> benchmark.settleOrders(database, count, true);
          case "feed-relay" -> benchmark.bookEvents(database, count);
          default -> throw new IllegalArgumentException("unknown case " + arguments[1]);
        }
      }
    }
  }

  private void readFeed(int eventCount) throws InterruptedException {
    long startNanos = System.nanoTime();
    long height = 0;
    try (EventFeed feed =
        new QueryClient(runtime, credentials)
            .watchEvents(Wire.EventCursor.getDefaultInstance(), false)) {
      for (int count = 0; count < eventCount; ) {
        EventFeed.Batch batch = feed.readBatch();
        count += batch.transfers().size();
        height = batch.completeHeight();
      }
    }
    printRate("events of " + height + " blocks read", eventCount, startNanos);
  }

  private void createTables(DataSource database) throws SQLException {
    List<String> statements = new ArrayList<>(OrderTable.SCHEMA);
    statements.addAll(EventTable.SCHEMA);
    Sql.runTransaction(
        database,
        connection -> {
          for (String statement : statements) {
            Sql.executeUpdate(connection, statement);
          }
          createOrderTable().addGateway(connection);
          new EventTable(runtime.getHistory().getChainId(), bank).addFeed(connection, 0);
          return true;
        });
  }

  private OrderTable createOrderTable() {
    return new OrderTable(runtime.getHistory().getChainId(), credentials.gatewayId());
  }

  /** With {@code isBacklog}, the relay starts when all orders are in the table. */
  private void settleOrders(DataSource database, int orderCount, boolean isBacklog)
      throws Exception {
    var producer = startTask(() -> addOrders(database, orderCount));
    if (isBacklog) {
      producer.get();
    }
    long startNanos = System.nanoTime();
    OrderRelay.Handler handler =
        (_, order, _) -> {
          if (order.state() != Order.State.APPLIED) {
            throw new IllegalStateException("order=" + order + " is not applied");
          }
          callbackCount.incrementAndGet();
        };
    try (var relay =
        new OrderRelay(runtime, credentials, directory.resolve("epochs"), database, handler)) {
      runRelay(orderCount, relay::run, relay::close);
      printRate("orders settled", orderCount, startNanos);
    }
    producer.get();
  }

  private boolean addOrders(DataSource database, int orderCount) throws SQLException {
    long startNanos = System.nanoTime();
    OrderTable table = createOrderTable();
    Random random = new Random();
    for (int addedCount = 0; addedCount < orderCount; addedCount += TRANSACTION_ORDER_COUNT) {
      List<OrderTable.NewOrder> orders = new ArrayList<>();
      while (orders.size() < Math.min(TRANSACTION_ORDER_COUNT, orderCount - addedCount)) {
        UUID reference = new UUID(random.nextLong(), random.nextLong());
        var transfer =
            new Operation.Transfer(
                Ids.createAccountId(bank, random.nextInt(ACCOUNT_COUNT)),
                Ids.createAccountId(
                    (bank + 1 + random.nextInt(BANK_COUNT - 1)) % BANK_COUNT,
                    random.nextInt(ACCOUNT_COUNT)),
                1 + random.nextInt(1_000),
                reference);
        orders.add(new OrderTable.NewOrder(reference.toString(), transfer, Instant.now()));
      }
      Sql.runTransaction(database, connection -> table.addOrders(connection, orders));
    }
    printRate("orders added", orderCount, startNanos);
    return true;
  }

  private void bookEvents(DataSource database, int eventCount) throws Exception {
    FeedRelay.Books books =
        new FeedRelay.Books() {
          @Override
          public void bookTransfer(
              Connection connection, Operation.Transfer transfer, Receipt receipt) {
            callbackCount.incrementAndGet();
          }

          @Override
          public void reverseTransfer(
              Connection connection, Operation.Transfer transfer, ReversalProof proof) {
            throw new IllegalStateException("the cluster has reversed " + transfer);
          }

          @Override
          public Map<Long, Long> readBalances(Connection connection) {
            return Map.of();
          }
        };
    long startNanos = System.nanoTime();
    try (var relay =
        new FeedRelay(runtime, credentials, directory.resolve("epochs"), database, books)) {
      runRelay(eventCount, relay::run, relay::close);
      printRate("events booked", eventCount, startNanos);
    }
  }

  /** Returns when the relay has committed at least {@code count} callbacks. */
  private void runRelay(int count, Executable body, Runnable stop) throws Exception {
    FutureTask<Boolean> task =
        startTask(
            () -> {
              assertDoesNotThrow(body);
              return true;
            });
    while (callbackCount.get() < count) {
      if (task.isDone()) {
        throw new IllegalStateException("the relay has ended", task.exceptionNow());
      }
      Thread.sleep(10);
    }
    stop.run();
    task.get();
  }

  private static FutureTask<Boolean> startTask(Callable<Boolean> body) {
    FutureTask<Boolean> task = new FutureTask<>(body);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static void printRate(String label, int count, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf("%d %s in %.1f s: %.0f a second%n", count, label, seconds, count / seconds);
  }
}
