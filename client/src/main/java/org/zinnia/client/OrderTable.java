package org.zinnia.client;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.relay.OrderRows;
import org.zinnia.client.submit.SubmissionRequest;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * A gateway's outbox in the application's own database: an order commits with the transaction that
 * creates it, and any {@link OrderRelay} sends it. Thread-safe; it never commits.
 *
 * <p>Each method throws {@link InvalidDataException} for the tables of release 0.3.0 or earlier.
 */
public final class OrderTable {
  /** Creates the tables, which all gateways of a database share. */
  public static final List<String> SCHEMA =
      List.of(
          """
          CREATE TABLE zinnia_gateways (
            gateway_id INTEGER NOT NULL PRIMARY KEY,
            format_version INTEGER NOT NULL,
            chain_id CHAR(64) NOT NULL,
            next_order_number BIGINT NOT NULL)\
          """,
          """
          CREATE TABLE zinnia_orders (
            idempotency_key VARCHAR(256) NOT NULL PRIMARY KEY,
            gateway_id INTEGER NOT NULL,
            order_number BIGINT NOT NULL,
            operation VARCHAR(256) NOT NULL,
            created_millis BIGINT NOT NULL,
            not_after_millis BIGINT NOT NULL,
            is_cancel_requested SMALLINT NOT NULL,
            state VARCHAR(16) NOT NULL)\
          """,
          "CREATE INDEX zinnia_orders_by_state ON zinnia_orders (gateway_id, state, order_number)");

  /** An argument of {@link #addOrders}, with the values of {@link #addOrder}. */
  public record NewOrder(String idempotencyKey, Operation operation, Instant createdAt) {}

  private final int gatewayId;
  private final OrderRows rows;

  /** Throws {@link IllegalArgumentException} for an admin identity. */
  public OrderTable(Digest chainId, int gatewayId) {
    this.gatewayId = gatewayId;
    rows = new OrderRows(chainId, gatewayId);
  }

  /** Adds the gateway's row, once. */
  public void addGateway(Connection connection) throws SQLException {
    OrderRows.requireCurrentSchema(connection);
    rows.addGateway(connection);
  }

  /**
   * Adds an order in the caller's transaction, which holds a lock on the gateway's row from then
   * on. PostgreSQL ends that transaction if it is idle for 5 s. Returns false if any gateway of the
   * database has the order already.
   *
   * @param createdAt as in {@link GatewayClient#submit(String, Operation, Instant)}
   * @throws IllegalArgumentException if the key is not 1 to 256 bytes or names another operation,
   *     if {@code createdAt} is over a minute in the future or after the deadline, or if {@code
   *     connection} is in auto-commit mode
   */
  public boolean addOrder(
      Connection connection, String idempotencyKey, Operation operation, Instant createdAt)
      throws SQLException {
    return !addOrders(connection, List.of(new NewOrder(idempotencyKey, operation, createdAt)))
        .isEmpty();
  }

  /**
   * Like {@link #addOrder} for each of {@code orders}, in few round trips. Returns those that are
   * new. It adds none if it throws {@link IllegalArgumentException}.
   */
  public List<NewOrder> addOrders(Connection connection, List<NewOrder> orders)
      throws SQLException {
    for (NewOrder order : orders) {
      EntryId.fromKey(order.idempotencyKey);
      SubmissionRequest.checkCreationTime(order.operation, order.createdAt, Instant.now());
    }
    requireTransaction(connection);
    OrderRows.requireCurrentSchema(connection);
    // The lock comes first, so that the lookup sees the orders of a concurrent transaction.
    rows.reserveNumbers(connection, orders.size());
    long firstNumber = rows.readNextNumber(connection) - orders.size();
    Map<String, Operation> operations = new HashMap<>();
    rows.findOrders(connection, Lists.transform(orders, NewOrder::idempotencyKey))
        .forEach((key, order) -> operations.put(key, order.operation()));
    List<NewOrder> newOrders = new ArrayList<>();
    for (NewOrder order : orders) {
      Operation previous = operations.putIfAbsent(order.idempotencyKey, order.operation);
      if (previous == null) {
        newOrders.add(order);
      } else if (!previous.equals(order.operation)) {
        throw createConflictException(order);
      }
    }
    // The transactions of other gateways do not share the lock.
    Map<String, Order> concurrentOrders = rows.insertOrders(connection, firstNumber, newOrders);
    for (NewOrder order : newOrders) {
      Order previous = concurrentOrders.get(order.idempotencyKey);
      if (previous != null && !previous.operation().equals(order.operation)) {
        rows.deleteOrders(connection, firstNumber);
        throw createConflictException(order);
      }
    }
    newOrders.removeIf(order -> concurrentOrders.containsKey(order.idempotencyKey));
    return newOrders;
  }

  public @Nullable Order findOrder(Connection connection, String idempotencyKey)
      throws SQLException {
    OrderRows.requireCurrentSchema(connection);
    return rows.findOrder(connection, idempotencyKey);
  }

  /**
   * Makes the relays cancel the order. It ends as CANCELLED, or with its own outcome if that
   * executed first. Returns false unless the order exists and is open.
   */
  public boolean requestCancel(Connection connection, String idempotencyKey) throws SQLException {
    OrderRows.requireCurrentSchema(connection);
    return rows.requestCancel(connection, idempotencyKey);
  }

  /**
   * Gives the open orders of another gateway of the bank, such as a revoked one, to this gateway's
   * relays. Returns their count. An order that is paid already gets its first receipt.
   *
   * @throws IllegalArgumentException unless {@code otherGatewayId} is another gateway of the same
   *     bank, or if {@code connection} is in auto-commit mode
   */
  public int adoptOrders(Connection connection, int otherGatewayId) throws SQLException {
    if (otherGatewayId == gatewayId
        || Ids.getGatewayBank(otherGatewayId) != Ids.getGatewayBank(gatewayId)) {
      throw new IllegalArgumentException(
          "otherGatewayId=%s is not another gateway of the bank of %s"
              .formatted(Ids.formatGatewayId(otherGatewayId), Ids.formatGatewayId(gatewayId)));
    }
    requireTransaction(connection);
    OrderRows.requireCurrentSchema(connection);
    return rows.adoptOrders(connection, otherGatewayId);
  }

  private static IllegalArgumentException createConflictException(NewOrder order) {
    return new IllegalArgumentException(
        "idempotencyKey \"%s\" was used for a different operation".formatted(order.idempotencyKey));
  }

  private static void requireTransaction(Connection connection) throws SQLException {
    if (connection.getAutoCommit()) {
      throw new IllegalArgumentException("connection has autoCommit=true, expected a transaction");
    }
  }
}
