# A relay misjudged what the database had committed

**Found by** an independent test of the SQL connectors' leads.

**Symptoms and causes.** On an H2 pool at `READ UNCOMMITTED`, a relay paid an order that was then rolled back, because it kept the pool's level.
On PostgreSQL, a handler that ignored its own `SQLException` left paid orders `OPEN` without a warning: the server turns that commit into a rollback, and the driver reports success.

**Fix.** `Sql` raises the level to `READ COMMITTED`. Both relays read their first write back after the callbacks. Any statement would do on PostgreSQL, but H2 rolls back a deadlock's victim and then accepts
further statements, which booked a transfer twice in a test.

**Cost.** One query for each transaction with callbacks.

**Tests.** `OrderRelayTest.sendsNoUncommittedOrderFromAPoolThatReadsUncommittedRows`, its two tests that start with `notices`, and `FeedRelayTest.booksOnceAfterARollbackThatTheBooksIgnore`.
The PostgreSQL test first passed without the fix: the fault shows only if the error is in a transaction's last callback.
