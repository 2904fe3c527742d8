# A concurrent repeat through a second gateway aborted the caller's transaction

**Found by** an independent test of the clients. Two hosts added one key at the same time, through two gateways of one database. The second got a unique-key violation instead of `false`. Nothing was paid twice.

**Cause.** `addOrders` locks only its own gateway's row before it looks the keys up, so the lookup missed the other gateway's uncommitted order.

**Fix.** The insert skips a key that exists, and `addOrders` then reads that row. If its operation differs, it deletes the rows that it has just inserted, and throws as for any conflict. Rows are inserted in the order of their keys, so two lists with common keys do not deadlock.
A savepoint would do too, but costs two round trips and a subtransaction for every call. One lock for all gateways would end the reason to have several.

**Test.** `ConcurrentOrderTest`, on H2 and PostgreSQL.
**Cost.** With the driver's `reWriteBatchedInserts`, which hides the row counts, the new rows are read back once. Above `READ COMMITTED`, PostgreSQL answers such a repeat with a serialization failure, as it does within one gateway.
