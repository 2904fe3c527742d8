package org.zinnia.client.relay;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import javax.sql.DataSource;
import org.zinnia.client.EventTable;
import org.zinnia.client.OrderTable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/** The JDBC calls of {@link OrderTable} and {@link EventTable}. */
public final class Sql {
  /**
   * Far above a transaction's time between two statements. A setting of the administrator takes
   * precedence. Other sessions cannot read the setting, so a shared lock publishes it in ms.
   */
  private static final String SET_IDLE_TIMEOUT =
      """
      SELECT pg_advisory_xact_lock_shared(?, (1000 * extract(epoch FROM coalesce(
        nullif(current_setting('idle_in_transaction_session_timeout'), '0'),
        set_config('idle_in_transaction_session_timeout', '5s', true))::interval))::integer)\
      """;

  /**
   * Below the idle timeout, and above the time after which the server looks for a deadlock. It has
   * no row if the administrator limits the wait, or if the transaction has already locked the row
   * that both parameters name.
   */
  private static final String SET_LOCK_TIMEOUT =
      """
      SELECT set_config('zinnia.locked_row', ?, true), set_config('lock_timeout',
          (1 + extract(epoch FROM current_setting('deadlock_timeout')::interval)) || 's', true)
        WHERE current_setting('lock_timeout') = '0' AND current_setting('statement_timeout') = '0'
        AND current_setting('zinnia.locked_row', true) IS DISTINCT FROM ?\
      """;

  static final String UNIQUE_VIOLATION = "23505";
  private static final String INTEGRITY_VIOLATION_CLASS = "23";
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String DEADLOCK_DETECTED = "40P01";
  private static final int MAXIMUM_ATTEMPT_COUNT = 16;
  private static final int NETWORK_TIMEOUT_MILLIS = 30_000;

  public interface SqlFunction<T, R> {
    R apply(T argument) throws SQLException;
  }

  private Sql() {}

  /**
   * Commits if {@code body} returns, and rolls back if it throws. It repeats {@code body} at once
   * after a serialization failure or a deadlock. The pool's isolation level is never lowered,
   * because the application's callbacks may rely on it.
   */
  public static <T> T runTransaction(DataSource database, SqlFunction<Connection, T> body)
      throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try (Connection connection = database.getConnection()) {
        return runWithNetworkTimeout(
            connection,
            NETWORK_TIMEOUT_MILLIS,
            // PostgreSQL reads no uncommitted row at any level.
            unused ->
                isPostgres(connection)
                    ? runTransaction(connection, body)
                    : runAtLevel(connection, Connection.TRANSACTION_READ_COMMITTED, body));
      } catch (SQLException exception) {
        String state = exception.getSQLState();
        boolean isConflict = SERIALIZATION_FAILURE.equals(state) || DEADLOCK_DETECTED.equals(state);
        if (!isConflict || attemptCount == MAXIMUM_ATTEMPT_COUNT) {
          throw exception;
        }
      }
    }
  }

  /**
   * All of the queries of {@code body} read one committed state, and it must not write. Each may
   * take at least {@code timeout}.
   */
  public static <T> T readSnapshot(
      DataSource database, Duration timeout, SqlFunction<Connection, T> body) throws SQLException {
    try (Connection connection = database.getConnection()) {
      return runWithNetworkTimeout(
          connection,
          Math.max(NETWORK_TIMEOUT_MILLIS, Ints.saturatedCast(timeout.toMillis())),
          unused -> readSnapshot(connection, body));
    }
  }

  /**
   * Throws unless {@code hasFirstWrite}, which the caller reads back after the application's
   * callbacks. A database can roll back after an error that a callback ignores, and the commit then
   * succeeds.
   */
  public static void requireNoRollback(boolean hasFirstWrite) throws SQLException {
    if (!hasFirstWrite) {
      throw new SQLTransactionRollbackException(
          "the transaction was rolled back during a callback, which must not ignore an SQLException");
    }
  }

  /**
   * Like {@link #updateSharedRow}, for a row that many threads of one host can wait for. If that
   * host pauses, each would get the lock in turn and keep it for the idle timeout. So on PostgreSQL
   * a waiter leaves the queue every few seconds, and only a running host enters it again.
   */
  static void updateContendedRow(
      Connection connection, String rowName, String sql, Object... parameters) throws SQLException {
    setIdleTimeout(connection);
    if (!isPostgres(connection)
        || queryRows(connection, 0, row -> true, SET_LOCK_TIMEOUT, rowName, rowName).isEmpty()) {
      executeUpdate(connection, sql, parameters);
      return;
    }
    // JDBC forbids its own savepoint methods in an XA transaction.
    executeUpdate(connection, "SAVEPOINT zinnia_lock");
    while (true) {
      try {
        executeUpdate(connection, sql, parameters);
        break;
      } catch (SQLException exception) {
        if (!LOCK_NOT_AVAILABLE.equals(exception.getSQLState())) {
          throw exception;
        }
        executeUpdate(connection, "ROLLBACK TO SAVEPOINT zinnia_lock");
      }
      // Waiters can hold all of the pool's connections, so that the watchdog gets none.
      try {
        StalledSessions.terminateSessions(connection, /* awaitsGateway= */ true);
      } catch (SQLException refusal) {
        // The role may lack the privilege, and then keeps waiting.
        executeUpdate(connection, "ROLLBACK TO SAVEPOINT zinnia_lock");
      }
    }
    executeUpdate(connection, "RELEASE SAVEPOINT zinnia_lock");
    executeUpdate(connection, "SET LOCAL lock_timeout = 0");
  }

  /**
   * Like {@link #executeUpdate}, for a row that other hosts wait for. PostgreSQL then ends the
   * transaction if its host pauses or disappears. Other databases need their own setting.
   */
  public static int updateSharedRow(Connection connection, String sql, Object... parameters)
      throws SQLException {
    setIdleTimeout(connection);
    return executeUpdate(connection, sql, parameters);
  }

  /**
   * On PostgreSQL, waits for the end of every other transaction that has locked {@code name}. That
   * database keeps a query's table locks until then, so two transactions that each read a table and
   * then alter it would deadlock.
   */
  public static void lockName(Connection connection, String name) throws SQLException {
    if (isPostgres(connection)) {
      queryRows(connection, 0, row -> true, "SELECT pg_advisory_xact_lock(?)", name.hashCode());
    }
  }

  /** Lasts until the end of the transaction; see {@link #updateSharedRow}. */
  static void setIdleTimeout(Connection connection) throws SQLException {
    if (isPostgres(connection)) {
      queryRows(connection, 0, row -> true, SET_IDLE_TIMEOUT, StalledSessions.TIMEOUT_LOCK_CLASS);
    }
  }

  /** Returns the number of matched rows. */
  public static int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      setParameters(statement, parameters);
      return statement.executeUpdate();
    }
  }

  /** Runs {@code sql} for each element of {@code parameterRows}, and returns the row counts. */
  public static int[] executeUpdates(
      Connection connection, String sql, List<Object[]> parameterRows) throws SQLException {
    int[] rowCounts = new int[parameterRows.size()];
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      // Another driver can answer a batch without the counts.
      boolean usesBatch = isPostgres(connection);
      for (int index = 0; index < rowCounts.length; index++) {
        setParameters(statement, parameterRows.get(index));
        if (usesBatch) {
          statement.addBatch();
        } else {
          rowCounts[index] = statement.executeUpdate();
        }
      }
      return usesBatch ? statement.executeBatch() : rowCounts;
    }
  }

  /**
   * Like {@link #executeUpdates} for an INSERT, but skips a row whose key exists. Only the count 1
   * says that a row was inserted: a driver that rewrites batches reports no counts.
   */
  static int[] insertAbsentRows(Connection connection, String sql, List<Object[]> parameterRows)
      throws SQLException {
    if (isPostgres(connection)) {
      // There, a failed statement would abort the caller's transaction.
      return executeUpdates(connection, sql + " ON CONFLICT DO NOTHING", parameterRows);
    }
    int[] rowCounts = new int[parameterRows.size()];
    for (int index = 0; index < rowCounts.length; index++) {
      try {
        rowCounts[index] = executeUpdate(connection, sql, parameterRows.get(index));
      } catch (SQLException exception) {
        if (!Strings.nullToEmpty(exception.getSQLState()).startsWith(INTEGRITY_VIOLATION_CLASS)) {
          throw exception;
        }
      }
    }
    return rowCounts;
  }

  /** Returns at most {@code maximumCount} rows, or all of them if that is 0. */
  public static <T> List<T> queryRows(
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

  /** Returns the names of the columns of {@code table}, in lower case. */
  public static Set<String> listColumns(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM " + table + " WHERE 1 = 0")) {
      Set<String> names = new HashSet<>();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        names.add(rows.getMetaData().getColumnName(column).toLowerCase(Locale.ROOT));
      }
      return names;
    }
  }

  /** Checks the columns {@code format_version} and {@code chain_id} of {@code row}. */
  public static void requireChain(ResultSet row, int formatVersion, Digest chainId)
      throws SQLException {
    InvalidDataException.require(
        row.getInt("format_version") == formatVersion,
        "the database has format_version=%d, expected %d",
        row.getInt("format_version"),
        formatVersion);
    InvalidDataException.require(
        row.getString("chain_id").equals(chainId.toHex()),
        "the database is for chain %s, but the genesis is chain %s",
        row.getString("chain_id"),
        chainId.toHex());
  }

  static boolean isPostgres(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseProductName().equals("PostgreSQL");
  }

  private static <T> T readSnapshot(Connection connection, SqlFunction<Connection, T> body)
      throws SQLException {
    if (!isPostgres(connection)) {
      // At REPEATABLE READ, H2 takes a separate snapshot for each table.
      return runAtLevel(connection, Connection.TRANSACTION_SERIALIZABLE, body);
    }
    // The driver would set the level for the session, which a pooler changes between transactions.
    return runTransaction(
        connection,
        unused -> {
          executeUpdate(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
          return body.apply(connection);
        });
  }

  /** By default, a driver waits for ever for a server that has stopped answering. */
  private static <T> T runWithNetworkTimeout(
      Connection connection, int timeoutMillis, SqlFunction<Connection, T> body)
      throws SQLException {
    if (connection.getNetworkTimeout() != 0) {
      return body.apply(connection);
    }
    connection.setNetworkTimeout(Runnable::run, timeoutMillis);
    try {
      return body.apply(connection);
    } finally {
      if (!connection.isClosed()) {
        connection.setNetworkTimeout(Runnable::run, 0);
      }
    }
  }

  private static <T> T runAtLevel(
      Connection connection, int minimumLevel, SqlFunction<Connection, T> body)
      throws SQLException {
    int poolLevel = connection.getTransactionIsolation();
    if (poolLevel >= minimumLevel) {
      return runTransaction(connection, body);
    }
    connection.setTransactionIsolation(minimumLevel);
    try {
      return runTransaction(connection, body);
    } finally {
      connection.setTransactionIsolation(poolLevel);
    }
  }

  private static <T> T runTransaction(Connection connection, SqlFunction<Connection, T> body)
      throws SQLException {
    // Not every pool resets the mode. Restoring it commits, so the transaction must have ended.
    boolean isAutoCommit = connection.getAutoCommit();
    connection.setAutoCommit(false);
    try {
      T result = body.apply(connection);
      connection.commit();
      connection.setAutoCommit(isAutoCommit);
      return result;
    } catch (Throwable failure) {
      try {
        connection.rollback();
        connection.setAutoCommit(isAutoCommit);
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
