package org.zinnia.cli.journal.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.OldBankFixture;
import org.zinnia.client.Order;
import org.zinnia.client.OrderTable;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

class OldOrderTableTest {
  private static final Instant CREATION_TIME = Instant.ofEpochSecond(1_000);
  private static final Operation LATE_TRANSFER =
      new Operation.Transfer(0, 1, 5, new UUID(0, 0), 2_000_000L);

  @TempDir Path directory;

  private OldBankFixture bank;
  private Digest chainId;

  @BeforeEach
  void restoreDatabase() throws Exception {
    bank = OldBankFixture.extractArchive(3, directory);
    chainId = bank.readChainId();
    bank.restoreDatabase();
  }

  /** H2 commits each ALTER TABLE. */
  @Test
  void continuesAConversionThatFailedAtAnyStatement() throws Exception {
    var table = new OrderTable(chainId, 7);
    boolean hasFailed = true;
    for (int statementCount = 0; hasFailed; statementCount++) {
      bank.restoreDatabase();
      try (Connection connection = bank.getDatabase().getConnection()) {
        Sql.executeUpdate(
            connection,
            "INSERT INTO zinnia_orders VALUES ('late', 7, 9, 1, ?, 0, 'OPEN'), ('lost', 7, 10, 1, ?, 0, 'SUPERSEDED')",
            HexFormat.of().formatHex(LATE_TRANSFER.encode()),
            HexFormat.of().formatHex(LATE_TRANSFER.encode()));
        Sql.executeUpdate(connection, "UPDATE zinnia_gateways SET next_sequence = 11");
        List<OldOrder> expected = OldOrderTable.readOrders(connection, chainId, 0);
        connection.setAutoCommit(false);
        try {
          OldOrderTable.convertTables(limitStatements(connection, statementCount), CREATION_TIME);
          hasFailed = false;
        } catch (SQLException _) {
          connection.rollback();
          assertThatThrownBy(() -> table.findOrder(connection, "late"))
              .hasMessageContaining("zinnia journal import");
        }
        assertThat(OldOrderTable.readOrders(connection, chainId, 0))
            .containsExactlyInAnyOrderElementsOf(expected);

        OldOrderTable.convertTables(connection, CREATION_TIME);

        assertThat(table.addOrder(connection, "new", LATE_TRANSFER, Instant.EPOCH)).isTrue();
        assertThat(OldOrderTable.readOrders(connection, chainId, 0))
            .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(table.findOrder(connection, "late"))
            .isEqualTo(new Order("late", 7, LATE_TRANSFER, CREATION_TIME, false, Order.State.OPEN));
        assertThat(table.findOrder(connection, "lost").state()).isEqualTo(Order.State.CONFLICT);
        assertThat(
                Sql.queryRows(
                    connection,
                    0,
                    row -> row.getString(1),
                    "SELECT idempotency_key FROM zinnia_orders WHERE not_after_millis = 2000000"))
            .containsExactlyInAnyOrder("late", "new");
      }
    }
  }

  @Test
  void readsARowThatWasAdoptedAndPaidSinceTheConversion() throws SQLException {
    try (Connection connection = bank.getDatabase().getConnection()) {
      connection.setAutoCommit(false);
      OldOrder open = readOrder(connection, "row-7");
      OldOrderTable.convertTables(connection, CREATION_TIME);
      var adopter = new OrderTable(chainId, 9);
      adopter.addGateway(connection);
      adopter.adoptOrders(connection, open.gatewayId());
      Sql.executeUpdate(connection, "UPDATE zinnia_orders SET state = 'APPLIED'");

      assertThat(readOrder(connection, "row-7"))
          .extracting(OldOrder::getEntryKey, OldOrder::state)
          .containsExactly(open.getEntryKey(), OldOrder.State.FINISHED_SINCE_UPGRADE);

      // Release 0.4.0 converted a table without these columns.
      Sql.executeUpdate(connection, "ALTER TABLE zinnia_orders DROP COLUMN old_state");
      Sql.executeUpdate(connection, "ALTER TABLE zinnia_orders DROP COLUMN old_gateway_id");
      OldOrderTable.convertTables(connection, CREATION_TIME);
      assertThat(readOrder(connection, "row-7").state())
          .isEqualTo(OldOrder.State.FINISHED_SINCE_UPGRADE);
      assertThat(adopter.findOrder(connection, "row-7").state()).isEqualTo(Order.State.APPLIED);
    }
  }

  /** The old number with the adopter's id can name an equal transfer of another order. */
  @Test
  void readsNoSequenceNumberOfAnAdoptedRowWithoutItsOldGateway() throws SQLException {
    try (Connection connection = bank.getDatabase().getConnection()) {
      connection.setAutoCommit(false);
      OldOrder finished = readOrder(connection, "row-1");
      OldOrderTable.convertTables(connection, CREATION_TIME);
      // Release 0.4.0 converted a table without these columns.
      Sql.executeUpdate(connection, "ALTER TABLE zinnia_orders DROP COLUMN old_state");
      Sql.executeUpdate(connection, "ALTER TABLE zinnia_orders DROP COLUMN old_gateway_id");
      var adopter = new OrderTable(chainId, 9);
      adopter.addGateway(connection);
      adopter.adoptOrders(connection, finished.gatewayId());

      assertThat(readOrder(connection, "row-7").sequence()).isNegative();
      assertThat(readOrder(connection, "row-1").getEntryKey()).isEqualTo(finished.getEntryKey());
    }
  }

  private OldOrder readOrder(Connection connection, String key) throws SQLException {
    return OldOrderTable.readOrders(connection, chainId, 0).stream()
        .filter(order -> key.equals(order.key()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void refusesTheTableOfAnotherBankOrChain() throws SQLException {
    try (Connection connection = bank.getDatabase().getConnection()) {
      assertThatThrownBy(() -> OldOrderTable.readOrders(connection, chainId, 1))
          .hasMessageContaining("no gateway of bank 1");
      assertThatThrownBy(() -> OldOrderTable.readOrders(connection, Digest.ZERO, 0))
          .hasMessageContaining("no gateway of bank 0");
    }
  }

  private static Connection limitStatements(Connection connection, int statementCount) {
    var remainingCount = new AtomicInteger(statementCount);
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          if (method.getName().equals("prepareStatement") && remainingCount.decrementAndGet() < 0) {
            throw new SQLException("the connection is closed");
          }
          return method.invoke(connection, arguments);
        });
  }
}
