# A reconciliation reported false differences behind PgBouncer

**Found by** an independent test of the SQL connectors, with `pool_mode = transaction`. The application's own transactions also failed with serialization errors.

**Cause.** PostgreSQL's driver implements `setTransactionIsolation` for the session. The setting, the snapshot and the reset reached three server connections.

**Fix.** `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ` is the snapshot's first statement. It costs nothing.

**Test.** `PostgresTransactionTest.readsOneSnapshotWithoutChangingTheSession`.
