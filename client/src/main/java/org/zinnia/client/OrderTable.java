package org.zinnia.client;

import com.google.common.math.LongMath;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * A gateway's journal in the application's own database. An order gets its sequence number in the
 * transaction that creates it, and the ledger executes each number once. So several {@link
 * OrderRelay}s can run at the same time, at most 8 through one replica. Thread-safe; it never
 * commits.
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
            next_sequence BIGINT NOT NULL,
            lost_sequence BIGINT NOT NULL,
            skipped_sequence BIGINT NOT NULL)\
          """,
          """
          CREATE TABLE zinnia_orders (
            idempotency_key VARCHAR(256) NOT NULL PRIMARY KEY,
            gateway_id INTEGER NOT NULL,
            sequence_number BIGINT NOT NULL,
            nonce BIGINT NOT NULL,
            operation VARCHAR(256) NOT NULL,
            is_cancel_requested SMALLINT NOT NULL,
            state VARCHAR(16) NOT NULL,
            UNIQUE (gateway_id, sequence_number))\
          """,
          "CREATE INDEX zinnia_orders_by_state ON zinnia_orders (gateway_id, state, sequence_number)");

  private static final String SELECT_OPEN_ORDERS =
      "SELECT * FROM zinnia_orders WHERE gateway_id = ? AND state = 'OPEN' AND %s ORDER BY sequence_number";

  /**
   * How far a skip may exceed the numbers that the gateway's row records. The row can lack a
   * reported number, and each skipped one costs a cancel in the log.
   */
  private static final long SKIP_MARGIN = 2 * Outbox.GAP_BOUND;

  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * The gateway's row.
   *
   * @param lostSequence the number after the highest that a relay has seen and the database has
   *     lost, or 0
   * @param skippedSequence the log can have entries without an order only below it
   */
  record Counter(long nextSequence, long lostSequence, long skippedSequence) {
    boolean hasLostOrders() {
      return lostSequence > skippedSequence;
    }

    /** Returns the highest number that {@link OrderTable#skipSequences} accepts. */
    long getSkipLimit() {
      return LongMath.saturatedAdd(Math.max(nextSequence, lostSequence), SKIP_MARGIN);
    }
  }

  /**
   * Identifies one insertion. An order that is lost and added again has another nonce. The nonce 0
   * stands for a row that the application had deleted before a relay saw it.
   */
  record RowId(long sequence, long nonce) {}

  private final Digest chainId;
  private final int gatewayId;

  public OrderTable(Digest chainId, int gatewayId) {
    this.chainId = chainId;
    this.gatewayId = gatewayId;
  }

  /** Adds the gateway's row, once. From then on, nothing else may submit as this gateway. */
  public void addGateway(Connection connection) throws SQLException {
    Sql.executeUpdate(
        connection,
        "INSERT INTO zinnia_gateways VALUES (?, ?, ?, 0, 0, 0)",
        gatewayId,
        Sql.FORMAT_VERSION,
        chainId.toHex());
  }

  /**
   * Adds an order in the caller's transaction, which holds a lock on the gateway's row from then
   * on. PostgreSQL ends that transaction if it is idle for 5 s. Returns false if any gateway of the
   * database has the order already.
   *
   * @throws IllegalArgumentException if the key is not 1 to 256 bytes or names another operation,
   *     or if {@code connection} is in auto-commit mode
   */
  public boolean addOrder(Connection connection, String idempotencyKey, Operation operation)
      throws SQLException {
    JournalEntry.checkKey(idempotencyKey);
    if (connection.getAutoCommit()) {
      throw new IllegalArgumentException("connection has autoCommit=true, expected a transaction");
    }
    // The lock comes first, so that the lookup sees the order of a concurrent transaction.
    advanceCounter(connection, 1);
    Order previous = findOrder(connection, idempotencyKey);
    if (previous != null) {
      advanceCounter(connection, -1);
      if (!previous.operation().equals(operation)) {
        throw new IllegalArgumentException(
            "idempotencyKey \"%s\" was used for a different operation, with sequence number %d"
                .formatted(idempotencyKey, previous.sequence()));
      }
      return false;
    }
    Sql.executeUpdate(
        connection,
        "INSERT INTO zinnia_orders VALUES (?, ?, ?, ?, ?, 0, 'OPEN')",
        idempotencyKey,
        gatewayId,
        readCounter(connection).nextSequence - 1,
        RANDOM.nextLong(),
        HexFormat.of().formatHex(operation.encode()));
    return true;
  }

  public @Nullable Order findOrder(Connection connection, String idempotencyKey)
      throws SQLException {
    List<Order> orders =
        Sql.queryRows(
            connection,
            1,
            OrderTable::readOrder,
            "SELECT * FROM zinnia_orders WHERE idempotency_key = ?",
            idempotencyKey);
    return orders.isEmpty() ? null : orders.getFirst();
  }

  /**
   * Makes the relays send a cancel under the order's number. The order ends as CANCELLED, or with
   * its own outcome if that executed first. Returns false unless the order exists and is open.
   */
  public boolean requestCancel(Connection connection, String idempotencyKey) throws SQLException {
    return Sql.updateSharedRow(
            connection,
            "UPDATE zinnia_orders SET is_cancel_requested = 1 WHERE idempotency_key = ? AND state = 'OPEN'",
            idempotencyKey)
        == 1;
  }

  /**
   * Continues after a {@link JournalBehindException}, from its next sequence number. The caller
   * confirms that no open or later order repeats a payment that the log has below that number. An
   * open order whose number another entry has used ends as SUPERSEDED.
   *
   * @throws IllegalArgumentException if {@code nextSequence} is more than 131,072 above both the
   *     table's next number and every number that a relay has recorded as lost; nothing is changed
   */
  public void skipSequences(Connection connection, long nextSequence) throws SQLException {
    long skipLimit = readCounter(connection).getSkipLimit();
    if (nextSequence > skipLimit) {
      throw new IllegalArgumentException(
          "nextSequence=%d exceeds %d, the limit for gateway %s; nothing was skipped. Run an OrderRelay on this database, and pass getNextSequence() of its JournalBehindException"
              .formatted(nextSequence, skipLimit, Ids.formatGatewayId(gatewayId)));
    }
    raiseColumn(connection, "next_sequence", nextSequence);
    raiseColumn(connection, "skipped_sequence", nextSequence);
  }

  /** Stops the relays of all hosts until a skip to {@code nextSequence}, and permits that skip. */
  Counter recordLoss(Connection connection, long nextSequence) throws SQLException {
    try {
      raiseColumn(connection, "lost_sequence", nextSequence);
    } catch (SQLException exception) {
      throw new SQLException(
          "the database possibly lacks orders of gateway %s, and cannot store lost_sequence=%d: %s"
              .formatted(Ids.formatGatewayId(gatewayId), nextSequence, exception.getMessage()),
          exception.getSQLState(),
          exception.getErrorCode(),
          exception);
    }
    return readCounter(connection);
  }

  /**
   * Like the other overload. If the database has lost the order of {@code lastSeen}, it first
   * records that, so that the relays of all hosts stop, also after a restart. A database loses its
   * newest commits, so one that has this row has all earlier ones.
   */
  Counter readCounter(Connection connection, @Nullable RowId lastSeen) throws SQLException {
    Counter counter = readCounter(connection);
    if (lastSeen == null || lastSeen.sequence < counter.skippedSequence) {
      return counter;
    }
    // The application may have deleted the row of a final order.
    RowId stored = findRowId(connection, lastSeen.sequence);
    if (stored == null ? lastSeen.sequence < counter.nextSequence : stored.equals(lastSeen)) {
      return counter;
    }
    return recordLoss(connection, lastSeen.sequence + 1);
  }

  /** Returns whether no order has the number of {@code row}; false if {@code row} is null. */
  boolean isRowDeleted(Connection connection, @Nullable RowId row) throws SQLException {
    return row != null && findRowId(connection, row.sequence) == null;
  }

  /** Returns the row with the highest number that {@code counter} has assigned. */
  RowId readLastRowId(Connection connection, Counter counter) throws SQLException {
    long sequence = counter.nextSequence - 1;
    return Objects.requireNonNullElse(findRowId(connection, sequence), new RowId(sequence, 0));
  }

  /** Returns the other gateways of this chain in the database, without admin identities. */
  List<Integer> listOtherGatewayIds(Connection connection) throws SQLException {
    return Sql.queryRows(
            connection,
            0,
            row -> row.getInt(1),
            "SELECT gateway_id FROM zinnia_gateways WHERE gateway_id <> ? AND chain_id = ?",
            gatewayId,
            chainId.toHex())
        .stream()
        .filter(id -> Ids.getGatewayIndex(id) != 0)
        .toList();
  }

  boolean hasGatewayRow(Connection connection) throws SQLException {
    return !Sql.queryRows(
            connection,
            1,
            row -> row.getInt(1),
            "SELECT gateway_id FROM zinnia_gateways WHERE gateway_id = ?",
            gatewayId)
        .isEmpty();
  }

  @Nullable RowId findRowId(Connection connection, long sequence) throws SQLException {
    List<RowId> ids =
        Sql.queryRows(
            connection,
            1,
            row -> new RowId(sequence, row.getLong(1)),
            "SELECT nonce FROM zinnia_orders WHERE gateway_id = ? AND sequence_number = ?",
            gatewayId,
            sequence);
    return ids.isEmpty() ? null : ids.getFirst();
  }

  /** Throws {@link InvalidDataException} unless the gateway's row exists and is of this chain. */
  Counter readCounter(Connection connection) throws SQLException {
    List<Counter> counters =
        Sql.queryRows(
            connection,
            1,
            row -> {
              Sql.requireChain(row, chainId);
              return new Counter(
                  row.getLong("next_sequence"),
                  row.getLong("lost_sequence"),
                  row.getLong("skipped_sequence"));
            },
            "SELECT * FROM zinnia_gateways WHERE gateway_id = ?",
            gatewayId);
    InvalidDataException.require(
        !counters.isEmpty(),
        "zinnia_gateways has no row for gateway %s; call addGateway",
        Ids.formatGatewayId(gatewayId));
    return counters.getFirst();
  }

  /** Returns the first {@code maximumCount} open orders from {@code startSequence} on. */
  List<Order> listOpenOrders(Connection connection, long startSequence, int maximumCount)
      throws SQLException {
    return Sql.queryRows(
        connection,
        maximumCount,
        OrderTable::readOrder,
        SELECT_OPEN_ORDERS.formatted("sequence_number >= ?"),
        gatewayId,
        startSequence);
  }

  /** Returns the last {@code maximumCount} open orders of a range, by descending number. */
  List<Order> listLastOpenOrders(
      Connection connection, long startSequence, long endSequence, int maximumCount)
      throws SQLException {
    return Sql.queryRows(
        connection,
        maximumCount,
        OrderTable::readOrder,
        SELECT_OPEN_ORDERS.formatted("sequence_number >= ? AND sequence_number < ?") + " DESC",
        gatewayId,
        startSequence,
        endSequence);
  }

  List<Order> listCancelRequests(Connection connection, long endSequence) throws SQLException {
    return Sql.queryRows(
        connection,
        0,
        OrderTable::readOrder,
        SELECT_OPEN_ORDERS.formatted("sequence_number < ? AND is_cancel_requested = 1"),
        gatewayId,
        endSequence);
  }

  /** Stores the state of {@code order}. Returns false if another relay has done that. */
  boolean finishOrder(Connection connection, Order order) throws SQLException {
    return Sql.executeUpdate(
            connection,
            "UPDATE zinnia_orders SET state = ? WHERE idempotency_key = ? AND sequence_number = ? AND state = 'OPEN'",
            order.state().name(),
            order.idempotencyKey(),
            order.sequence())
        == 1;
  }

  private void raiseColumn(Connection connection, String column, long value) throws SQLException {
    Sql.updateSharedRow(
        connection,
        "UPDATE zinnia_gateways SET %s = ? WHERE gateway_id = ? AND %s < ?"
            .formatted(column, column),
        value,
        gatewayId,
        value);
  }

  private void advanceCounter(Connection connection, int difference) throws SQLException {
    Sql.updateContendedRow(
        connection,
        "gateway " + gatewayId,
        "UPDATE zinnia_gateways SET next_sequence = next_sequence + ? WHERE gateway_id = ?",
        difference,
        gatewayId);
  }

  private static Order readOrder(ResultSet row) throws SQLException {
    return new Order(
        row.getString("idempotency_key"),
        row.getInt("gateway_id"),
        row.getLong("sequence_number"),
        ByteReader.decode(
            ByteBuffer.wrap(HexFormat.of().parseHex(row.getString("operation"))), Operation::read),
        row.getInt("is_cancel_requested") != 0,
        Order.State.valueOf(row.getString("state")));
  }
}
