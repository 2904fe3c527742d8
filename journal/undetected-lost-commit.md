# An order relay missed a lost database commit

**Found by** an independent test of the SQL connectors. After a restore or failover that lost an order:

| Situation | Result | Cause |
|---|---|---|
| The relay was paused, and the pool reconnected silently | Paid twice | It remembered only orders that it had sent itself |
| The log had no quorum | Paid twice | The check of the database came after the survey of the replicas |
| The lost order was cancelled | A new order ended as `CANCELLED` | A cancel matches every order |
| The relay had restarted (known from reading) | Paid twice | Its record was only in memory |

**Fix.** Each poll begins with the database alone. It verifies the newest row that the host has ever seen, whoever sent it, and stores the next one in `LastOrderFile` before anything up to it is sent.
[A cancel names its order](lost-cancel-and-deadline.md). An order that is open again below the cursor starts a new session, which stores its outcome again.

**A lost order in flight,** while only hosts ran that had never seen it, was still paid twice. Neither the database, nor the log, nor a running process knows it. A review of the project's records found that.

Now a session signs with a token of its own, and sends only after a claim with that token. So whoever sends under a token has seen everything signed with it, and the ledger skips all else, also in a replay.
The session compares the database with the log before the claim, and again with a survey that shows the claim: a lost entry can fill a gap in between.
One host therefore sends at a time. The others look up receipts only once the oldest order has waited 1 s, and claim if surveys then show no new entry or claim for 2 s. That doubles with each claim until an order ends.
The tables are unchanged. The check after 2 s without orders is gone, because the fence covers it.

Rejected:

| Attempt | Why it fails |
|---|---|
| Store a watermark of sent numbers in the database | It is lost with the orders. |
| At each start, cancel the 32,768 numbers above the counter | The lost entry can have a number below the new counter. Cancelling those too cancels every open order at each restart. |
| After a start, send one order at a time | The repeat executes as number 0 before the lost entry arrives as number 1. |
| Ask the replicas for pending entries | The one that holds it can be cut off. |
| Share one token through the database, and replace it at each start | A paused host resumes under the token of a lost entry that it never saw. |
| Record the newest row in the log before each batch, without a token | It adds a commit to every order, and a recovery still replays a lost order from the other side of a fork. Waiting for finality closes that, but lets 7 of 31 replicas stop all orders. |

**Cost.** One file replacement, with two syncs, in each poll that finds new orders. A host whose disk is full sends nothing.
A session's first order waits for a claim and a second survey. If the sender stops, orders wait about 4 s for a takeover, which needs a quorum's answers; before, another host had sent them already.
A takeover in a fork can revert the other side's saved transfers, with proof. They are sent again unless late. In a suspension, hosts with open orders keep claiming, at last about every 16 s.

**Tests.** In `OrderRelayTest`, from `stopsIfTheDatabaseLosesAnOrderThatWasFinalBeforeItStarted` to `storesAnOutcomeAgainWhoseCommitWasLost`. Among them, `paysALostOrderInFlightOnceFromAHostThatHasNeverSeenIt` delivers the entries that the first host really sent.
