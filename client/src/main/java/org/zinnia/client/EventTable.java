package org.zinnia.client;

import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The cursor and the booked events of a bank's {@link FeedRelay}s, in the application's own
 * database. Thread-safe; it never commits.
 */
public final class EventTable {
  /** Creates the tables. */
  public static final List<String> SCHEMA =
      List.of(
          """
          CREATE TABLE zinnia_feeds (
            bank INTEGER NOT NULL PRIMARY KEY,
            format_version INTEGER NOT NULL,
            chain_id CHAR(64) NOT NULL,
            batch_count BIGINT NOT NULL,
            complete_height BIGINT NOT NULL,
            pruned_height BIGINT NOT NULL,
            event_cursor TEXT NOT NULL)\
          """,
          """
          CREATE TABLE zinnia_events (
            bank INTEGER NOT NULL,
            event_id VARCHAR(100) NOT NULL,
            height BIGINT NOT NULL,
            debit_account BIGINT NOT NULL,
            credit_account BIGINT NOT NULL,
            amount BIGINT NOT NULL,
            PRIMARY KEY (event_id, bank))\
          """,
          "CREATE INDEX zinnia_events_by_height ON zinnia_events (height)");

  /**
   * The row's version, for optimistic locking. {@code batchCount} alone can recur with another
   * cursor, after the database has lost commits.
   */
  record Position(long batchCount, long completeHeight, String cursorText) {
    Position(long batchCount, long completeHeight, Wire.EventCursor cursor) {
      this(batchCount, completeHeight, encodeCursor(cursor));
    }

    Wire.EventCursor getCursor() {
      return decodeCursor(cursorText);
    }
  }

  private static final int FORMAT_VERSION = 1;

  private final Digest chainId;
  private final int bank;

  public EventTable(Digest chainId, int bank) {
    this.chainId = chainId;
    this.bank = bank;
  }

  /**
   * Adds the bank's row, once.
   *
   * @param startHeight the height of the opening balances: 0, or {@link AccountListing#getHeight}
   */
  public void addFeed(Connection connection, long startHeight) throws SQLException {
    Sql.executeUpdate(
        connection,
        "INSERT INTO zinnia_feeds VALUES (?, ?, ?, 0, ?, ?, ?)",
        bank,
        FORMAT_VERSION,
        chainId.toHex(),
        startHeight,
        startHeight,
        encodeCursor(Wire.EventCursor.newBuilder().setStartHeight(startHeight).build()));
  }

  /**
   * Deletes the rows of the events up to the checkpoint of {@code reconciliation}, except those
   * that the feed can still go back to. No relay books or reverses such an event afterwards.
   *
   * @throws IllegalArgumentException if {@code reconciliation} has differences
   */
  public void pruneEvents(Connection connection, FeedRelay.Reconciliation reconciliation)
      throws SQLException {
    if (!reconciliation.differences().isEmpty()) {
      throw new IllegalArgumentException(
          "reconciliation has %d differences, so the books may lack an event"
              .formatted(reconciliation.differences().size()));
    }
    // Omitted events that sum to zero leave no difference. A feed goes back for them, at most to
    // its oldest anchor.
    Wire.EventCursor cursor = readPosition(connection).getCursor();
    long height = Math.min(cursor.getHeight(), reconciliation.point().getHeight());
    for (Wire.FeedState.Mark anchor : cursor.getFeedState().getAnchorsList()) {
      height = Math.min(height, anchor.getPosition().getHeight());
    }
    pruneEvents(connection, height);
  }

  void pruneEvents(Connection connection, long height) throws SQLException {
    Sql.updateSharedRow(
        connection,
        "UPDATE zinnia_feeds SET pruned_height = ? WHERE bank = ? AND pruned_height < ?",
        height,
        bank,
        height);
    Sql.executeUpdate(
        connection, "DELETE FROM zinnia_events WHERE bank = ? AND height <= ?", bank, height);
  }

  /** The books include every event up to the result, and those have no rows. */
  long readPrunedHeight(Connection connection) throws SQLException {
    return Sql.queryRows(
            connection,
            1,
            row -> row.getLong(1),
            "SELECT pruned_height FROM zinnia_feeds WHERE bank = ?",
            bank)
        .getFirst();
  }

  /** Throws {@link InvalidDataException} unless the bank's row exists and is of this chain. */
  Position readPosition(Connection connection) throws SQLException {
    List<Position> positions =
        Sql.queryRows(
            connection,
            1,
            row -> {
              Sql.requireChain(row, FORMAT_VERSION, chainId);
              return new Position(
                  row.getLong("batch_count"),
                  row.getLong("complete_height"),
                  row.getString("event_cursor"));
            },
            "SELECT * FROM zinnia_feeds WHERE bank = ?",
            bank);
    InvalidDataException.require(
        !positions.isEmpty(), "zinnia_feeds has no row for bank %d; call addFeed", bank);
    return positions.getFirst();
  }

  /** Returns false, and changes nothing, unless the stored position is still {@code expected}. */
  boolean replacePosition(Connection connection, Position expected, Position next)
      throws SQLException {
    return Sql.updateSharedRow(
            connection,
            "UPDATE zinnia_feeds SET batch_count = ?, complete_height = ?, event_cursor = ?"
                + " WHERE bank = ? AND batch_count = ? AND event_cursor = ?",
            next.batchCount,
            next.completeHeight,
            next.cursorText,
            bank,
            expected.batchCount,
            expected.cursorText)
        == 1;
  }

  /** Makes the next update of every other relay fail, and returns the new position. */
  Position claimPosition(Connection connection) throws SQLException {
    Sql.updateSharedRow(
        connection, "UPDATE zinnia_feeds SET batch_count = batch_count + 1 WHERE bank = ?", bank);
    return readPosition(connection);
  }

  /** Adds the rows of {@code transfers}, which ascend, and returns those that had none. */
  List<Receipt> addEvents(Connection connection, List<Receipt> transfers) throws SQLException {
    if (transfers.isEmpty()) {
      return transfers;
    }
    Set<String> ids =
        new HashSet<>(
            Sql.queryRows(
                connection,
                0,
                row -> row.getString(1),
                "SELECT event_id FROM zinnia_events WHERE bank = ? AND height BETWEEN ? AND ?",
                bank,
                transfers.getFirst().blockProof().header().height(),
                transfers.getLast().blockProof().header().height()));
    List<Receipt> added = new ArrayList<>();
    List<Object[]> rows = new ArrayList<>();
    for (Receipt receipt : transfers) {
      String id = EventId.of(receipt).toString();
      if (ids.add(id)) {
        Operation.Transfer transfer = (Operation.Transfer) receipt.content().operation();
        added.add(receipt);
        rows.add(
            new Object[] {
              bank,
              id,
              receipt.blockProof().header().height(),
              transfer.debitAccount(),
              transfer.creditAccount(),
              transfer.amount()
            });
      }
    }
    Sql.executeUpdates(connection, "INSERT INTO zinnia_events VALUES (?, ?, ?, ?, ?, ?)", rows);
    return added;
  }

  /** Returns whether the event was booked. */
  boolean removeEvent(Connection connection, EventId id) throws SQLException {
    return Sql.executeUpdate(
            connection,
            "DELETE FROM zinnia_events WHERE bank = ? AND event_id = ?",
            bank,
            id.toString())
        == 1;
  }

  /** Returns the net change of each of the bank's accounts by the events above {@code height}. */
  Map<Long, Long> sumEventsAbove(Connection connection, long height) throws SQLException {
    Map<Long, Long> changes = new HashMap<>();
    for (Map.Entry<String, Long> side :
        List.of(Map.entry("debit_account", -1L), Map.entry("credit_account", 1L))) {
      // A turnover can exceed 64 bits, but a balance cannot, so the low bits give the net change.
      Sql.queryRows(
              connection,
              0,
              row -> Map.entry(row.getLong(1), row.getBigDecimal(2).longValue() * side.getValue()),
              "SELECT %s, SUM(amount) FROM zinnia_events WHERE bank = ? AND height > ? GROUP BY %s"
                  .formatted(side.getKey(), side.getKey()),
              bank,
              height)
          .forEach(sum -> changes.merge(sum.getKey(), sum.getValue(), Long::sum));
    }
    changes.keySet().removeIf(accountId -> Ids.getAccountBank(accountId) != bank);
    return changes;
  }

  private static String encodeCursor(Wire.EventCursor cursor) {
    return Base64.getEncoder().encodeToString(cursor.toByteArray());
  }

  private static Wire.EventCursor decodeCursor(String text) {
    try {
      return Wire.EventCursor.parseFrom(Base64.getDecoder().decode(text));
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      throw new InvalidDataException("event_cursor is malformed: " + exception.getMessage());
    }
  }
}
