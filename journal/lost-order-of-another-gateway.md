# A database's other gateway paid a lost order again

**Found by** an independent test of the connectors, on real processes with PostgreSQL. A restore lost an order that gateway 0:1 had paid, and its relay threw. The application added the key again through 0:2, which paid it.

**Cause.** Keys are unique among all gateways of a database, but a relay looked only for losses of its own.

**Fix.** A session has an `OtherGatewayCheck` for each other gateway of the chain, except admin identities.

| The lost order | How the check finds it |
|---|---|
| A relay has recorded the loss | `lost_sequence` |
| It is in the log, above the counter | A survey that begins after the session has read the orders that it will send |
| It is in the log, and a new order has its number | The receipt of each open order whose number that survey shows as used |
| It is in flight, and this host has seen it | The newest row, from memory and from the other relay's `LastOrderFile` |

The check records the loss, and the relay throws with the number 0 until that gateway's skip. It reports its own loss first, so two gateways do not wait for each other.
The check needs neither the other gateway's key nor its relay, so a retired or revoked gateway without a loss stops nobody. With a loss, the message has the number to skip.

A restore can lose the gateway's row too. The session then dropped its check and paid the repeat, as a later review of the code found. Now a relay that has seen that gateway assign a number throws until `addGateway` restores the row, and then records the loss. [Deleting an unused gateway's row](deleted-row-of-another-gateway.md) still stops no relay.

**What remains.** Adding a key always through the same gateway avoids each of these. Only the second has no possible fix in the relay; the fixes of the others were rejected for their cost.

- A lost order that is in flight, or on the other side of a fork, and that no running host has seen. Its gateway looks idle, and only its own key can fence it. A handshake in which every gateway fences its orders first would cover it, but a gateway without a relay would then stop all others.
- A gateway whose row is lost too, for a relay that has seen none of its orders, such as one created after the loss. Nothing then says that it belongs to this database. That relay has the same database, files and log if the gateway has paid an equal transfer from a journal or another database, under another key: a transfer does not carry its key, and a `LastOrderFile` does not name its database. It must pay in that history, so it pays in both.
- Replicas do not serve another bank's gateway, so only the first and last rows of the table cover one. Serving it would change the API's access rule and disclose one bank's entries to another. Refusing two banks in one database would permanently stop programs that work with 0.2.0.

**Rejected.** Reading only `lost_sequence` misses the time before the other relay notices. Waiting for the other relay's claim lets a gateway without a relay stop all others. One comparison at the session's start misses a pool that reconnects silently.

**Cost.** One more query in each poll. With several gateways, also a transaction in each poll, and new orders wait for a quorum's survey of each other gateway, and for its sent orders' receipts, 64 at a time, unless those become final first. Deliberately deleting the row of a gateway that has had orders ends the running relays, and the application must create new ones.

**Tests.** In `OrderRelayTest`, from `stopsWhileAnotherGatewayHasARecordedLoss` to `paysWhileAnotherGatewayHasNoRelay`, and from `stopsIfItHasSeenAnOrderOfAGatewayWhoseRowIsLost` to `paysAfterAnUnusedGatewayIsDeleted`. `repeatsNoLostOrderInFlightOfAnotherGatewayThatNoRunningHostHasSeen`, `repeatsNoPaidOrderOfAGatewayWhoseRowIsLost` and `repeatsNoPaidOrderThatAGatewayOfAnotherBankHasLost` are expected to fail.
