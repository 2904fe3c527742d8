package org.zinnia.cli.journal.legacy;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * The order table of release 0.2.0 or 0.3.0. It is converted in place, so that grants and foreign
 * keys stay. The columns {@code old_sequence}, {@code old_gateway_id} and {@code old_state} keep
 * its old rows readable, so an import can be repeated, or follow for another bank of the database.
 * A table that release 0.4.0 has converted has only the first.
 */
public final class OldOrderTable {
  private static final String ORDERS = "zinnia_orders";
  private static final String GATEWAYS = "zinnia_gateways";

  private OldOrderTable() {}

  /** Returns the orders that the gateways of {@code bank} had before the upgrade. */
  public static List<OldOrder> readOrders(Connection connection, Digest chainId, int bank)
      throws SQLException {
    Set<String> columns = Sql.listColumns(connection, ORDERS);
    String column = columns.contains("sequence_number") ? "sequence_number" : "old_sequence";
    InvalidDataException.require(
        columns.contains(column), "%s is not of release 0.2.0 or 0.3.0; omit it", ORDERS);
    int adminId = Ids.createAdminId(bank);
    int endId = Ids.createAdminId(bank) + (1 << Ids.GATEWAY_INDEX_BITS);
    String condition = "g.chain_id = ? AND g.gateway_id > ? AND g.gateway_id < ?";
    InvalidDataException.require(
        !Sql.queryRows(
                connection,
                1,
                _ -> true,
                "SELECT * FROM zinnia_gateways g WHERE " + condition,
                chainId.toHex(),
                adminId,
                endId)
            .isEmpty(),
        "%s has no gateway of bank %d of chain %s",
        GATEWAYS,
        bank,
        chainId.toHex());
    return Sql.queryRows(
        connection,
        0,
        row -> readOrder(row, columns),
        "SELECT o.* FROM zinnia_orders o JOIN zinnia_gateways g ON g.gateway_id = o.gateway_id WHERE %s AND o.%s IS NOT NULL"
            .formatted(condition, column),
        chainId.toHex(),
        adminId,
        endId);
  }

  /**
   * Gives the tables the current layout, and does not commit. Some databases commit each ALTER
   * TABLE, so every step can be repeated, and the library refuses the tables until the last.
   *
   * @param createdAt the creation time of the rows, which must not be after their imports
   */
  public static void convertTables(Connection connection, Instant createdAt) throws SQLException {
    Sql.lockName(connection, ORDERS);
    if (!Sql.listColumns(connection, GATEWAYS).contains("next_sequence")) {
      return;
    }
    // From here on an application of an old release can add no order.
    dropColumn(connection, ORDERS, "nonce");
    addColumn(connection, "old_sequence", "BIGINT");
    addColumn(connection, "old_gateway_id", "BIGINT");
    addColumn(connection, "old_state", "VARCHAR(16)");
    addColumn(
        connection, "created_millis", "BIGINT DEFAULT " + createdAt.toEpochMilli() + " NOT NULL");
    addColumn(connection, "not_after_millis", "BIGINT DEFAULT " + Long.MAX_VALUE + " NOT NULL");
    Sql.executeUpdate(
        connection,
        "UPDATE zinnia_orders SET old_gateway_id = gateway_id, old_state = state WHERE old_state IS NULL");
    if (Sql.listColumns(connection, ORDERS).contains("sequence_number")) {
      Sql.executeUpdate(connection, "UPDATE zinnia_orders SET old_sequence = sequence_number");
      Sql.executeUpdate(
          connection, "ALTER TABLE zinnia_orders RENAME COLUMN sequence_number TO order_number");
    }
    Sql.executeUpdate(
        connection, "UPDATE zinnia_orders SET state = 'CONFLICT' WHERE state = 'SUPERSEDED'");
    storeDeadlines(connection);
    dropColumn(connection, GATEWAYS, "lost_sequence");
    dropColumn(connection, GATEWAYS, "skipped_sequence");
    Sql.executeUpdate(connection, "UPDATE zinnia_gateways SET format_version = 2");
    Sql.executeUpdate(
        connection, "ALTER TABLE zinnia_gateways RENAME COLUMN next_sequence TO next_order_number");
  }

  private static void storeDeadlines(Connection connection) throws SQLException {
    Set<String> columns = Sql.listColumns(connection, ORDERS);
    try (PreparedStatement update =
        connection.prepareStatement(
            "UPDATE zinnia_orders SET not_after_millis = ? WHERE idempotency_key = ?")) {
      for (OldOrder order :
          Sql.queryRows(
              connection,
              0,
              row -> readOrder(row, columns),
              "SELECT * FROM zinnia_orders WHERE state = 'OPEN'")) {
        if (order.operation() instanceof Operation.Transfer transfer
            && transfer.notAfterMillis() != null) {
          update.setLong(1, transfer.notAfterMillis());
          update.setString(2, order.key());
          update.addBatch();
        }
      }
      update.executeBatch();
    }
  }

  private static void addColumn(Connection connection, String column, String definition)
      throws SQLException {
    if (!Sql.listColumns(connection, ORDERS).contains(column)) {
      Sql.executeUpdate(
          connection, "ALTER TABLE %s ADD %s %s".formatted(ORDERS, column, definition));
    }
  }

  private static void dropColumn(Connection connection, String table, String column)
      throws SQLException {
    if (Sql.listColumns(connection, table).contains(column)) {
      Sql.executeUpdate(connection, "ALTER TABLE %s DROP COLUMN %s".formatted(table, column));
    }
  }

  private static OldOrder readOrder(ResultSet row, Set<String> columns) throws SQLException {
    String key = row.getString("idempotency_key");
    String state = row.getString("state");
    boolean isConverted = !columns.contains("sequence_number");
    String oldState =
        !isConverted ? state : columns.contains("old_state") ? row.getString("old_state") : null;
    long sequence = row.getLong(isConverted ? "old_sequence" : "sequence_number");
    // An adoption changes order_number. Under the adopter's id, old_sequence is another order's.
    boolean isOldGatewayUnknown = oldState == null && row.getLong("order_number") != sequence;
    return new OldOrder(
        EntryId.fromKey(key),
        key,
        row.getInt(isConverted && oldState != null ? "old_gateway_id" : "gateway_id"),
        isOldGatewayUnknown ? -1 : sequence,
        ByteReader.decode(
            ByteBuffer.wrap(HexFormat.of().parseHex(row.getString("operation"))), Operation::read),
        decodeState(state, oldState),
        row.getInt("is_cancel_requested") != 0);
  }

  /** {@code oldState} is the state at the conversion, or null if that was not stored. */
  private static OldOrder.State decodeState(String state, @Nullable String oldState) {
    if (state.equals("OPEN")) {
      return OldOrder.State.OPEN;
    }
    return switch (Objects.requireNonNullElse(oldState, state)) {
      case "SUPERSEDED", "CONFLICT" -> OldOrder.State.SUPERSEDED;
      case "OPEN" -> OldOrder.State.FINISHED_SINCE_UPGRADE;
      default -> oldState == null ? OldOrder.State.FINISHED_SINCE_UPGRADE : OldOrder.State.FINISHED;
    };
  }
}
