package org.zinnia.client.relay;

import com.google.common.cache.CacheBuilder;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.zinnia.io.MonotonicClock;
import org.zinnia.io.ThrottledLog;

/**
 * Ends the PostgreSQL sessions of a host that has stopped in the middle of a statement or a batch.
 * Such a session is active, so {@code idle_in_transaction_session_timeout} does not end it, and it
 * would keep its locks until the host returns.
 */
final class StalledSessions {
  private static final ThrottledLog LOG = new ThrottledLog(StalledSessions.class);
  private static final long CHECK_INTERVAL_MILLIS = 2_000;

  /** The first key of the advisory lock whose second key is a transaction's idle timeout in ms. */
  static final int TIMEOUT_LOCK_CLASS = 0x7a696e6e;

  /**
   * Selects the sessions of this role that have written to a relay's table, wait for their client,
   * and block another session. If the second parameter is true, a lock on a gateway's row counts as
   * blocking. Only releases up to 0.4.0 publish no timeout.
   */
  private static final String LIST_WAITING_SESSIONS =
      """
      SELECT pid, application_name, extract(epoch FROM state_change)::text, coalesce(bytes_processed, -1),
          bytes_processed IS NOT NULL OR wait_event = 'ClientWrite',
          (1000 * extract(epoch FROM clock_timestamp() - state_change))::bigint,
          coalesce(
            (SELECT max(objid::bigint) FROM pg_locks
              WHERE pid = stalled.pid AND locktype = 'advisory' AND classid::bigint = ? AND objsubid = 2),
            1000 * extract(epoch FROM coalesce(
              nullif(current_setting('idle_in_transaction_session_timeout'), '0'), '5s')::interval))::bigint
        FROM pg_stat_activity stalled LEFT JOIN pg_stat_progress_copy USING (pid)
        WHERE stalled.datname = current_database() AND usename = current_user AND state = 'active'
        AND wait_event IN ('ClientRead', 'ClientWrite')
        AND EXISTS (SELECT FROM pg_locks WHERE pid = stalled.pid AND mode = 'RowExclusiveLock'
          AND relation IN (to_regclass('zinnia_gateways'), to_regclass('zinnia_orders'),
            to_regclass('zinnia_feeds'))
          AND ((? AND relation = to_regclass('zinnia_gateways')) OR EXISTS (SELECT FROM pg_locks waiter
            WHERE NOT granted AND stalled.pid = ANY (pg_blocking_pids(waiter.pid)))))\
      """;

  /** When this process first saw a streaming session wait at each position. */
  private static final Map<Position, Long> FIRST_SEEN_MILLIS =
      CacheBuilder.newBuilder().maximumSize(1_024).<Position, Long>build().asMap();

  /** Changes with each statement of a session, and with each part of a COPY. */
  private record Position(int processId, String statementStart, long copiedBytes) {}

  /**
   * @param isStreaming whether it runs a COPY or sends a result. A running host can take any time
   *     for that statement, so its age is not the time of the wait.
   */
  private record WaitingSession(
      Position position,
      String applicationName,
      boolean isStreaming,
      long statementAgeMillis,
      long timeoutMillis) {
    static WaitingSession readRow(ResultSet row) throws SQLException {
      return new WaitingSession(
          new Position(row.getInt(1), row.getString(3), row.getLong(4)),
          row.getString(2),
          row.getBoolean(5),
          row.getLong(6),
          row.getLong(7));
    }

    long measureWaitMillis() {
      long nowMillis = MonotonicClock.getMillis();
      return isStreaming
          ? nowMillis - FIRST_SEEN_MILLIS.computeIfAbsent(position, unused -> nowMillis)
          : statementAgeMillis;
    }
  }

  private StalledSessions() {}

  /**
   * Ends the sessions that block another one, and have waited for their client for their own idle
   * timeout.
   *
   * @param awaitsGateway whether the caller has just left the queue for a gateway's row
   */
  static void terminateSessions(Connection connection, boolean awaitsGateway) throws SQLException {
    // A transaction otherwise keeps its first view of the sessions.
    Sql.queryRows(connection, 0, row -> true, "SELECT pg_stat_clear_snapshot()");
    for (WaitingSession session :
        Sql.queryRows(
            connection,
            0,
            WaitingSession::readRow,
            LIST_WAITING_SESSIONS,
            TIMEOUT_LOCK_CLASS,
            awaitsGateway)) {
      if (session.measureWaitMillis() > session.timeoutMillis) {
        terminateSession(connection, session);
      }
    }
  }

  /** Spares a session that has continued, because this process can have paused since the query. */
  private static void terminateSession(Connection connection, WaitingSession session)
      throws SQLException {
    Sql.queryRows(connection, 0, row -> true, "SELECT pg_stat_clear_snapshot()");
    if (Sql.queryRows(
            connection,
            0,
            row -> row.getBoolean(1),
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ? AND extract(epoch FROM state_change)::text = ?",
            session.position.processId,
            session.position.statementStart)
        .contains(true)) {
      LOG.atWarn()
          .log(
              "ended database session {} ({}), whose host stopped responding",
              session.position.processId,
              session.applicationName);
    }
  }

  /** Checks until {@code stopSignal}, on its own thread, because a relay's can be a waiter. */
  static void startWatchdog(DataSource database, CountDownLatch stopSignal) {
    Thread.ofPlatform()
        .daemon()
        .name("zinnia-relay-watchdog")
        .start(
            () -> {
              try {
                while (!stopSignal.await(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                    && checkSessions(database)) {}
              } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
              }
            });
  }

  /** Returns false for a database other than PostgreSQL. */
  private static boolean checkSessions(DataSource database) {
    try {
      return Sql.runTransaction(
          database,
          connection -> {
            boolean isPostgres = Sql.isPostgres(connection);
            if (isPostgres) {
              terminateSessions(connection, /* awaitsGateway= */ false);
            }
            return isPostgres;
          });
    } catch (SQLException exception) {
      LOG.atWarn().log("cannot check the database's sessions: {}", exception.toString());
      return true;
    }
  }
}
