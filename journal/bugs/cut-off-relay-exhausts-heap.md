# An order relay that was cut off from the replicas ran out of heap

**Found by** an independent test of the relays. One host reached the database but no replica, while another paid. The first kept about 400 bytes for each order that was long finished, and 192 MiB lasted for 480,000 orders.

**Cause.** Every 2 s, a relay reads the first open orders again, whatever it already holds. Only its own result removed an order. The query for cancels had the same gap.

**Fix.** A session holds at most 73,728 orders: a window of open ones, a window of cancels, and 8,192 more. If it has had no result since the last rescan, and holds over 8,192 orders that neither query lists, the relay replaces it and its client. A `GatewayClient` cannot drop a single submission.
A host that gets results keeps its session, although a checkpoint lets a faster host finish a whole window just before it.

**Test.** `OrderRelayTest.dropsTheOrdersThatAnotherHostHasStoredWhileItGetsNoResults`.
**Cost.** A new session sends its open orders again, as repeats.
