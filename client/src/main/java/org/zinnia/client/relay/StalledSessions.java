package org.zinnia.client.relay;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.zinnia.io.ThrottledLog;

/**
 * Ends the PostgreSQL sessions of a host that has stopped in the middle of a statement or a batch.
 * Such a session is active, so {@code idle_in_transaction_session_timeout} does not end it, and it
 * would keep its locks until the host returns.
 */
final class StalledSessions {
  private static final ThrottledLog LOG = new ThrottledLog(StalledSessions.class);
  private static final long CHECK_INTERVAL_MILLIS = 2_000;

  /**
   * Selects the sessions of this role that have written to a relay's table, have waited for their
   * client for the idle timeout, and block another session. If the parameter is true, a lock on a
   * gateway's row counts as blocking.
   */
  private static final String TERMINATE_SESSIONS =
      """
      SELECT pid, application_name, pg_terminate_backend(pid) FROM pg_stat_activity stalled
        WHERE datname = current_database() AND usename = current_user AND state = 'active'
        AND wait_event IN ('ClientRead', 'ClientWrite')
        AND state_change < clock_timestamp() - coalesce(
          nullif(current_setting('idle_in_transaction_session_timeout'), '0'), '5s')::interval
        AND EXISTS (SELECT FROM pg_locks WHERE pid = stalled.pid AND mode = 'RowExclusiveLock'
          AND relation IN (to_regclass('zinnia_gateways'), to_regclass('zinnia_orders'),
            to_regclass('zinnia_feeds'))
          AND ((? AND relation = to_regclass('zinnia_gateways')) OR EXISTS (SELECT FROM pg_locks waiter
            WHERE NOT granted AND stalled.pid = ANY (pg_blocking_pids(waiter.pid)))))\
      """;

  private StalledSessions() {}

  /**
   * Ends the stalled sessions that block another one.
   *
   * @param awaitsGateway whether the caller has just left the queue for a gateway's row
   */
  static void terminateSessions(Connection connection, boolean awaitsGateway) throws SQLException {
    // A transaction otherwise keeps its first view of the sessions.
    Sql.queryRows(connection, 0, row -> true, "SELECT pg_stat_clear_snapshot()");
    Sql.queryRows(
            connection,
            0,
            row -> "%d (%s)".formatted(row.getInt(1), row.getString(2)),
            TERMINATE_SESSIONS,
            awaitsGateway)
        .forEach(
            session ->
                LOG.atWarn()
                    .log("ended database session {}, whose host stopped responding", session));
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
