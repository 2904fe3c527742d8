package org.zinnia.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import javax.sql.ConnectionPoolDataSource;
import org.h2.jdbcx.JdbcConnectionPool;
import org.h2.jdbcx.JdbcDataSource;
import org.zinnia.client.relay.Sql;

/** A database with the library's tables, and a table that handlers append to. */
final class TestDatabase implements AutoCloseable {
  final JdbcConnectionPool pool;

  TestDatabase(List<String> schema) {
    this(createMemorySource(""), schema);
  }

  TestDatabase(ConnectionPoolDataSource source, List<String> schema) {
    pool = JdbcConnectionPool.create(source);
    schema.forEach(this::executeUpdate);
    executeUpdate("CREATE TABLE bookings (id BIGINT GENERATED ALWAYS AS IDENTITY, text VARCHAR)");
  }

  static ConnectionPoolDataSource createMemorySource(String settings) {
    var source = new JdbcDataSource();
    source.setURL("jdbc:h2:mem:" + UUID.randomUUID() + ";LOCK_TIMEOUT=60000" + settings);
    return source;
  }

  <T> T runTransaction(Sql.SqlFunction<Connection, T> body) {
    try {
      return Sql.runTransaction(pool, body);
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  void executeUpdate(String sql) {
    runTransaction(connection -> Sql.executeUpdate(connection, sql));
  }

  static void addBooking(Connection connection, String text) throws SQLException {
    Sql.executeUpdate(connection, "INSERT INTO bookings (text) VALUES (?)", text);
  }

  /** Returns the keys of the open orders, in the order in which a relay sends them. */
  List<String> listOpenKeys() {
    return runTransaction(
        connection ->
            Sql.queryRows(
                connection,
                0,
                row -> row.getString(1),
                "SELECT idempotency_key FROM zinnia_orders WHERE state = 'OPEN' ORDER BY order_number"));
  }

  List<String> listBookings() {
    return runTransaction(
        connection ->
            Sql.queryRows(
                connection, 0, row -> row.getString(1), "SELECT text FROM bookings ORDER BY id"));
  }

  @Override
  public void close() {
    pool.dispose();
  }
}
