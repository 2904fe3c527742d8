# The relays stalled on their database

**Found by** an independent test of the SQL connectors on PostgreSQL.

| Symptom | Cause | Fix |
|---|---|---|
| A paused host with 20 threads blocked `addOrder` on the others for 65 to 90 s | Each of its waiting sessions got the lock in turn, and kept it for the idle timeout | The wait has a `lock_timeout` of 1 s under a savepoint. Only a running host waits again. |
| On a `SERIALIZABLE` pool, payments lagged by 15 to 30 s | Each serialization failure ended the session for 1 s, so the next transaction was larger and failed again | Repeat at once, with a quarter of the outcomes |
| A connection that stopped answering stopped a relay silently | The driver has no network timeout by default | 30 s, unless the pool has one |

Running the relays at `READ COMMITTED` would also end the conflicts. But a callback that reads and then writes a balance may rely on the pool's level.

**Pauses without a takeover.** `BankFaultTest` had always counted some. With seed 13 and a log of each pause, 2 of 13 had no finished order, and both lay inside a fork, where nothing becomes final.
In five others the paused host held a lock, and the other host continued after H2's 5 s. The suspected stream takeover is no cause: a replica tells the earlier stream to ask again.

**Cost.** A transaction's first `addOrder` has four more round trips, two of them under the gateway's lock. Later ones have one more, and no savepoint, because PostgreSQL slows down beyond 64 subtransactions.

**Tests.** `PostgresTransactionTest`, and `OrderRelayTest.storesOutcomesInSmallerTransactionsAfterSerializationFailures`.
