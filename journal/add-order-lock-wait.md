# The fix for a paused host broke XA transactions, and hid deadlocks

**Found by** an independent test of that fix, before any release had it.

**How it showed.** On PostgreSQL, `addOrder` always failed in an XA transaction. Two transactions that added orders to two gateways in opposite order waited for ever.

**Cause.** A waiter left the lock's queue each second through a JDBC savepoint, which the driver refuses in an XA transaction. That second equals the server's `deadlock_timeout`, so the wait ended before the server looked for a deadlock.

**Fix.** The savepoint is an SQL statement, and the wait is one second longer than `deadlock_timeout`.

**Cost.** With a `deadlock_timeout` of 4 s or more, a paused host's waiters again hold the row in turn.

**Test.** `PostgresTransactionTest.addsAnOrderInAnXaTransaction` and `letsTheServerDetectADeadlockOnTwoGateways`.
