# An order from before the upgrade blocked all later ones

**Found by** a review of [the upgrade block's proof](delayed-order-needed-a-second-replica.md).

**How it showed.** A client reached one healthy replica, and submitted an order from before the upgrade from 0.3.0. The search for a lost key needs `f + 1` replicas, so that order waited, and so did every later one.

**Cause.** `OldOrderCheck` kept the order of submission without a bound.

**Fix.** After each failed search, the client asks its replica for a confirmed read. Once that has succeeded for 5 s while every search failed, orders that need no search pass the held ones. In an outage the read is stale or fails, so the order of execution survives it. A faulty replica can cause the reordering, as it can anyway.

**Cost.** One more call for each failed search. The held order executes after later ones, like any transfer that reaches the leader late. So a transfer that it funds can be rejected.

**Tests.** In `UpgradeBlockTest`, `sendsANewOrderAfterOneFromBeforeTheUpgrade` and `keepsTheOrderThroughAnOutageOrAShortFailureOfTheSearch`.

## What remains

The old order itself still waits for `f + 1` replicas. `sendsAnUnpaidOrderFromBeforeTheUpgrade` is an expected failure. The state root does not cover the payment index, so one replica cannot prove that a reference is unpaid. Only an execution certifies that:

| Option | Why not |
|---|---|
| Send the order with the old commands' reference | It covers one old gateway, and a cancel has no reference. A paid order's key would end as a rejection, and other hosts' repeats as conflicts. |
| First send a transfer of amount 0 with each such reference, under a random key. Its rejection says whether the reference is paid. | The bank's attempts and the log would have transfers that nobody ordered. |
| Let the replica collect signed denials from its peers | It needs a new signed statement and peer message, which no node of 0.4.0 has. |
