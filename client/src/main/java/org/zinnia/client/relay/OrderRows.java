package org.zinnia.client.relay;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.Order;
import org.zinnia.client.OrderTable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * The statements for one gateway's rows of an {@link OrderTable}. Thread-safe; it never commits.
 */
public final class OrderRows {
  /** The layout of {@link OrderTable#SCHEMA}. Releases up to 0.3.0 have version 1. */
  private static final int FORMAT_VERSION = 2;

  private static final int LOOKUP_KEY_COUNT = 50;

  /** For an IN list, a planner scans the table while it is small, and keeps that plan. */
  private static final String SELECT_ORDER =
      "SELECT * FROM zinnia_orders WHERE idempotency_key = ?";

  private static final String SELECT_OPEN_ORDERS =
      "SELECT * FROM zinnia_orders WHERE gateway_id = ? AND state = 'OPEN' AND %s ORDER BY order_number";

  /** {@code number} ascends in the order in which the gateway's orders were committed. */
  record Row(long number, Order order) {}

  private record NumberRange(long first, long last) {}

  private final Digest chainId;
  private final int gatewayId;

  public OrderRows(Digest chainId, int gatewayId) {
    if (Ids.getGatewayIndex(gatewayId) == 0) {
      throw new IllegalArgumentException(
          "gatewayId=%s is an admin identity, which has no idempotency keys"
              .formatted(Ids.formatGatewayId(gatewayId)));
    }
    this.chainId = chainId;
    this.gatewayId = gatewayId;
  }

  /**
   * Throws {@link InvalidDataException} if the tables are of an older release. It reads no row, so
   * it conflicts with no other transaction.
   */
  public static void requireCurrentSchema(Connection connection) throws SQLException {
    InvalidDataException.require(
        !Sql.listColumns(connection, "zinnia_gateways").contains("next_sequence"),
        "the order table is of release 0.3.0 or earlier (format_version=1), and its orders may be paid under sequence numbers; migrate it with `zinnia journal import --database FILE` before this release uses it");
  }

  public void addGateway(Connection connection) throws SQLException {
    Sql.executeUpdate(
        connection,
        "INSERT INTO zinnia_gateways VALUES (?, ?, ?, 0)",
        gatewayId,
        FORMAT_VERSION,
        chainId.toHex());
  }

  /** Locks the gateway's row until the commit, and reserves {@code count} order numbers. */
  public void reserveNumbers(Connection connection, long count) throws SQLException {
    Sql.updateContendedRow(
        connection,
        "gateway " + gatewayId,
        "UPDATE zinnia_gateways SET next_order_number = next_order_number + ? WHERE gateway_id = ?",
        count,
        gatewayId);
  }

  /** Throws {@link InvalidDataException} unless the gateway's row exists and is of this chain. */
  public long readNextNumber(Connection connection) throws SQLException {
    List<Long> numbers =
        Sql.queryRows(
            connection,
            1,
            row -> {
              Sql.requireChain(row, FORMAT_VERSION, chainId);
              return row.getLong("next_order_number");
            },
            "SELECT * FROM zinnia_gateways WHERE gateway_id = ?",
            gatewayId);
    InvalidDataException.require(
        !numbers.isEmpty(),
        "zinnia_gateways has no row for gateway %s; call addGateway",
        Ids.formatGatewayId(gatewayId));
    return numbers.getFirst();
  }

  /**
   * Inserts {@code orders} with consecutive numbers from {@code firstNumber}, except those that a
   * concurrent transaction has added through another gateway. Returns the stored orders of those,
   * by key. The caller must have locked the gateway's row, and found none of the keys since.
   */
  public Map<String, Order> insertOrders(
      Connection connection, long firstNumber, List<OrderTable.NewOrder> orders)
      throws SQLException {
    // Two gateways insert in the order of the keys, so they do not deadlock on them.
    SortedMap<String, Object[]> rows = new TreeMap<>();
    for (OrderTable.NewOrder order : orders) {
      rows.put(
          order.idempotencyKey(),
          new Object[] {
            order.idempotencyKey(),
            gatewayId,
            firstNumber + rows.size(),
            formatOperation(order.operation()),
            order.createdAt().toEpochMilli(),
            order.operation() instanceof Operation.Transfer transfer
                ? Objects.requireNonNullElse(transfer.notAfterMillis(), Long.MAX_VALUE)
                : Long.MAX_VALUE
          });
    }
    int[] rowCounts =
        Sql.insertAbsentRows(
            connection,
            "INSERT INTO zinnia_orders (idempotency_key, gateway_id, order_number, operation, created_millis, not_after_millis, is_cancel_requested, state) VALUES (?, ?, ?, ?, ?, ?, 0, 'OPEN')",
            List.copyOf(rows.values()));
    List<String> keys = List.copyOf(rows.keySet());
    List<String> unconfirmedKeys =
        IntStream.range(0, keys.size())
            .filter(index -> rowCounts[index] != 1)
            .mapToObj(keys::get)
            .toList();
    Map<String, Order> stored = findOrders(connection, unconfirmedKeys);
    for (String key : unconfirmedKeys) {
      if (!stored.containsKey(key)) {
        throw new SQLIntegrityConstraintViolationException(
            "idempotencyKey \"%s\" conflicts with a row that this transaction cannot read"
                .formatted(key),
            Sql.UNIQUE_VIOLATION);
      }
    }
    stored.values().removeIf(order -> order.gatewayId() == gatewayId);
    return stored;
  }

  /** Undoes {@link #insertOrders} within its transaction. */
  public void deleteOrders(Connection connection, long firstNumber) throws SQLException {
    Sql.executeUpdate(
        connection,
        "DELETE FROM zinnia_orders WHERE gateway_id = ? AND state = 'OPEN' AND order_number >= ?",
        gatewayId,
        firstNumber);
  }

  /** Gives the open orders of {@code otherGatewayId} to this gateway, and returns their count. */
  public int adoptOrders(Connection connection, int otherGatewayId) throws SQLException {
    OrderRows other = new OrderRows(chainId, otherGatewayId);
    other.reserveNumbers(connection, 0);
    other.readNextNumber(connection);
    // The other gateway's whole counter would make both grow exponentially with mutual adoptions.
    NumberRange range =
        Sql.queryRows(
                connection,
                1,
                row -> new NumberRange(row.getLong(1), row.getLong(2)),
                "SELECT MIN(order_number), MAX(order_number) FROM zinnia_orders WHERE gateway_id = ? AND state = 'OPEN'",
                otherGatewayId)
            .getFirst();
    reserveNumbers(connection, range.last - range.first + 1);
    return Sql.executeUpdate(
        connection,
        "UPDATE zinnia_orders SET gateway_id = ?, order_number = order_number + ? WHERE gateway_id = ? AND state = 'OPEN'",
        gatewayId,
        readNextNumber(connection) - 1 - range.last,
        otherGatewayId);
  }

  /** Returns the order of any gateway. */
  public @Nullable Order findOrder(Connection connection, String key) throws SQLException {
    // A database can take different keys as equal.
    return findOrders(connection, List.of(key)).values().stream().findAny().orElse(null);
  }

  /** Returns, by key, the orders of any gateway that have one of {@code keys}. */
  public Map<String, Order> findOrders(Connection connection, List<String> keys)
      throws SQLException {
    Map<String, Order> orders = new HashMap<>();
    for (List<String> part : Lists.partition(keys, LOOKUP_KEY_COUNT)) {
      Sql.queryRows(
              connection,
              0,
              OrderRows::readRow,
              String.join(" UNION ALL ", Collections.nCopies(part.size(), SELECT_ORDER)),
              part.toArray())
          .forEach(row -> orders.put(row.order.idempotencyKey(), row.order));
    }
    return orders;
  }

  public boolean requestCancel(Connection connection, String key) throws SQLException {
    return Sql.updateSharedRow(
            connection,
            "UPDATE zinnia_orders SET is_cancel_requested = 1 WHERE idempotency_key = ? AND state = 'OPEN'",
            key)
        == 1;
  }

  /** Returns the first {@code maximumCount} open orders from {@code startNumber} on. */
  List<Row> listOpenOrders(Connection connection, long startNumber, int maximumCount)
      throws SQLException {
    return Sql.queryRows(
        connection,
        maximumCount,
        OrderRows::readRow,
        SELECT_OPEN_ORDERS.formatted("order_number >= ?"),
        gatewayId,
        startNumber);
  }

  /** Returns the first open orders that have a cancel request, or are late at {@code now}. */
  List<Row> listOrdersToCancel(Connection connection, Instant now, int maximumCount)
      throws SQLException {
    return Sql.queryRows(
        connection,
        maximumCount,
        OrderRows::readRow,
        SELECT_OPEN_ORDERS.formatted("(is_cancel_requested = 1 OR not_after_millis < ?)"),
        gatewayId,
        now.toEpochMilli());
  }

  /**
   * Stores the states of {@code orders}. The result is 0 for one that another relay has stored, or
   * that the database has lost, and otherwise 1. A lost order's key can belong to another one.
   */
  int[] finishOrders(Connection connection, List<Order> orders) throws SQLException {
    // Without "+ 0", a planner with old statistics scans all open orders for each row.
    return Sql.executeUpdates(
        connection,
        "UPDATE zinnia_orders SET state = ? WHERE idempotency_key = ? AND gateway_id + 0 = ? AND operation = ? AND created_millis = ? AND state = 'OPEN'",
        Lists.transform(
            orders,
            order ->
                new Object[] {
                  order.state().name(),
                  order.idempotencyKey(),
                  gatewayId,
                  formatOperation(order.operation()),
                  order.createdAt().toEpochMilli()
                }));
  }

  private static String formatOperation(Operation operation) {
    return HexFormat.of().formatHex(operation.encode());
  }

  private static Row readRow(ResultSet row) throws SQLException {
    return new Row(
        row.getLong("order_number"),
        new Order(
            row.getString("idempotency_key"),
            row.getInt("gateway_id"),
            ByteReader.decode(
                ByteBuffer.wrap(HexFormat.of().parseHex(row.getString("operation"))),
                Operation::read),
            Instant.ofEpochMilli(row.getLong("created_millis")),
            row.getInt("is_cancel_requested") != 0,
            Order.State.valueOf(row.getString("state"))));
  }
}
