# Open orders of another gateway stopped a healthy gateway's relays

**Found by** an independent test of [the check of other gateways](lost-order-of-another-gateway.md), on real processes with PostgreSQL. Gateway 0:2 was revoked with 20,000 sent, open orders. Two hosts of 0:1 then never sent an order.

**Cause.** A session fetched a receipt for each of those orders, at most 400 a second, and its progress ended with it. It also claimed before it could send. The other host saw no entry, claimed, and so ended that session before its comparison was complete.

**Fix.**

- The relay's `VerifiedOrderCache` keeps each order whose own receipt it has fetched, until the epoch changes or no order up to its number is open. A new session reads every open row again, and fetches a receipt only for a row that is not in the cache.
- A session claims only after its first comparison of each other gateway.
- The lookup window has 64 orders, and a completed one is replaced in the same poll.

**Rejected.** Keeping the verified sequence numbers. A restore can give such a number to another order, and the newest row does not show that once the application has deleted it.

**Cost.** Memory for the other gateways' sent, open orders, and one query per comparison while the cache has any. After a process start or an epoch change, a relay still fetches each receipt once before it sends, and after a start before it claims.

**Tests.** In `OrderRelayTest`, `fetchesNoReceiptOfAnotherGatewayAgainInANewSession` and `claimsOnlyAfterItsFirstComparisonOfAnotherGateway` fail without the fix. `stopsIfARestoreHasReplacedAVerifiedOrderOfAnotherGateway` passes before and after it, and covers the cache after a restore.
