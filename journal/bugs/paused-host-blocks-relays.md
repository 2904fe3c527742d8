# A host that paused within a batch blocked all relays

**Found by** an independent test of the relays on PostgreSQL. One host got SIGSTOP while it added or finished orders. The other host made no progress for as long as it stayed paused.

**Cause.** The driver sends a large batch in parts. Between them, the session is `active` and waits in `ClientRead`, where `idle_in_transaction_session_timeout` does not run.

**Options.**

| Option | Verdict |
|---|---|
| Keep each round trip below the driver's buffer of 8 KiB | Rejected. It depends on the driver, a network can stop within a write, and the application's callbacks have batches too. |
| `transaction_timeout` | Only from PostgreSQL 17, and it also ends transactions that make progress. |
| The other hosts end the session | Chosen. |

**Fix.** Each relay checks `pg_stat_activity` every 2 s, on its own thread. It ends a session of its own role that has written to a relay's table, blocks another one, and has waited for its client for the idle timeout. A caller that waits for a gateway's row does the same, because such callers can hold all of the pool's connections.

**Test.** `StalledSessionTest` stops a real driver in the middle of a batch.
**Cost.** Two small queries every 2 s for each relay. Hosts with different database roles cannot end each other's sessions.
