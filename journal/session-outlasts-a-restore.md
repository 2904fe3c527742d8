# A relay session that outlasted a restore paid twice

**Found by** an independent test of [the check of other gateways](lost-order-of-another-gateway.md), on real processes with PostgreSQL. While a host was paused, a restore lost paid orders of another gateway. Their numbers were assigned again, one to another order, and the newest row was deleted. The host's pool reconnected without an error, and its relay paid the lost key again.

A search for the same mistake found it for the session's own gateway too, with mock replicas.

**Cause.** A session reads a row once, and relies on the newest row's nonce to show a restore. A deleted row has no nonce.

**Fix.** While the newest row that a session has seen is deleted:

- `OtherGatewayCheck` discards its verified numbers, so its next comparison reads every open row.
- `OrderSession` compares the open rows with the orders that it holds, before it records a newer row or uses a row that it has read. After a difference it sends nothing, and a new session compares the database with the log.

**Rejected.** Ending the session at each such deletion. An application that deletes final orders in its handler would cause a claim for nearly every order.

**Cost.** One more indexed query for each other gateway in a poll, and two in a poll with new orders. While a gateway's newest row is deleted, such a poll also reads its open rows. No receipt is fetched again.

**Tests.** In `OrderRelayTest`: `stopsIfARestoreHasReplacedAVerifiedOrderOfAnotherGateway` with a session, and `stopsIfARestoreHasReplacedAnOwnOrderBelowTheCursor`.
