# An order relay missed a lost database commit

**Found by** an independent test of the SQL connectors. After a restore or failover that lost an order:

| Situation | Result | Cause |
|---|---|---|
| The relay was paused, and the pool reconnected silently | Paid twice | It remembered only orders that it had sent itself |
| The log had no quorum | Paid twice | The check of the database came after the survey of the replicas |
| The lost order was cancelled | A new order ended as `CANCELLED` | A cancel matches every order |
| The relay had restarted (known from reading) | Paid twice | Its record was only in memory |

**Fix.** Each poll begins with the database alone. It verifies the newest row that the host has ever seen, whoever sent it, and stores the next one in `LastOrderFile` before anything up to it is sent.
A cancel that no request, deadline or earlier recovery explains counts as another entry. An order that is open again below the cursor starts a new session, which stores its outcome again.

**Still open:** a lost order that is in flight, while only hosts run that have never seen it. Then neither the database, nor the log, nor a running process knows it. The attempts:

| Attempt | Why it fails |
|---|---|
| Store a watermark of sent numbers in the database | It is lost with the orders. |
| At each start, cancel the 32,768 numbers above the counter | The lost entry can have a number below the new counter. Cancelling those too cancels every open order at each restart. |
| After a start, send one order at a time | The repeat executes as number 0 before the lost entry arrives as number 1. |
| Ask the replicas for pending entries | The one that holds it can be cut off. |

It needs a ledger operation that invalidates a gateway's earlier signatures.

**Cost.** One file replacement, with two syncs, in each poll that finds new orders. A host whose disk is full sends nothing.

**Tests.** In `OrderRelayTest`, from `stopsIfTheDatabaseLosesAnOrderThatWasFinalBeforeItStarted` to `storesAnOutcomeAgainWhoseCommitWasLost`. The open case is an expected failure there.
