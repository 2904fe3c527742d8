package org.zinnia.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/** The JDBC calls of {@link OrderTable} and {@link EventTable}. */
final class Sql {
  /** The version of the tables' layout, which each gateway's and each feed's row states. */
  static final int FORMAT_VERSION = 1;

  /**
   * Far above a transaction's time between two statements. A setting of the administrator takes
   * precedence.
   */
  private static final String SET_IDLE_TIMEOUT =
      """
      SELECT set_config('idle_in_transaction_session_timeout', '5s', true)
        WHERE current_setting('idle_in_transaction_session_timeout') = '0'\
      """;

  interface SqlFunction<T, R> {
    R apply(T argument) throws SQLException;
  }

  private Sql() {}

  /** Commits if {@code body} returns, and rolls back if it throws. */
  static <T> T runTransaction(DataSource database, SqlFunction<Connection, T> body)
      throws SQLException {
    try (Connection connection = database.getConnection()) {
      return runTransaction(connection, body);
    }
  }

  /** All of the queries of {@code body} read one committed state, and it must not write. */
  static <T> T readSnapshot(DataSource database, SqlFunction<Connection, T> body)
      throws SQLException {
    try (Connection connection = database.getConnection()) {
      int isolationLevel = connection.getTransactionIsolation();
      // At REPEATABLE READ, H2 takes a separate snapshot for each table.
      connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      try {
        return runTransaction(connection, body);
      } finally {
        connection.setTransactionIsolation(isolationLevel);
      }
    }
  }

  /**
   * Like {@link #executeUpdate}, for a row that other hosts wait for. PostgreSQL then ends the
   * transaction if its host pauses or disappears. Other databases need their own setting.
   */
  static int updateSharedRow(Connection connection, String sql, Object... parameters)
      throws SQLException {
    setIdleTimeout(connection);
    return executeUpdate(connection, sql, parameters);
  }

  /** Lasts until the end of the transaction; see {@link #updateSharedRow}. */
  static void setIdleTimeout(Connection connection) throws SQLException {
    if (connection.getMetaData().getDatabaseProductName().equals("PostgreSQL")) {
      queryRows(connection, 0, row -> true, SET_IDLE_TIMEOUT);
    }
  }

  /** Returns the number of matched rows. */
  static int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      setParameters(statement, parameters);
      return statement.executeUpdate();
    }
  }

  /** Returns at most {@code maximumCount} rows, or all of them if that is 0. */
  static <T> List<T> queryRows(
      Connection connection,
      int maximumCount,
      SqlFunction<ResultSet, T> mapper,
      String sql,
      Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      setParameters(statement, parameters);
      statement.setMaxRows(maximumCount);
      List<T> rows = new ArrayList<>();
      try (ResultSet row = statement.executeQuery()) {
        while (row.next()) {
          rows.add(mapper.apply(row));
        }
      }
      return rows;
    }
  }

  /** Checks the columns {@code format_version} and {@code chain_id} of {@code row}. */
  static void requireChain(ResultSet row, Digest chainId) throws SQLException {
    InvalidDataException.require(
        row.getInt("format_version") == FORMAT_VERSION,
        "the database has format_version=%d, expected %d",
        row.getInt("format_version"),
        FORMAT_VERSION);
    InvalidDataException.require(
        row.getString("chain_id").equals(chainId.toHex()),
        "the database is for chain %s, but the genesis is chain %s",
        row.getString("chain_id"),
        chainId.toHex());
  }

  private static <T> T runTransaction(Connection connection, SqlFunction<Connection, T> body)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      T result = body.apply(connection);
      connection.commit();
      return result;
    } catch (Throwable failure) {
      try {
        connection.rollback();
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
      throw failure;
    }
  }

  private static void setParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}
