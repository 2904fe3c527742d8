# A feed relay that could not reach the bank's replica blocked reconciliation

**Found by** an independent test of the clients. The active relay's host lost only its link to the bank's replica. It kept booking unconfirmed events, and `reconcileBooks` timed out on a second host that reached that replica.

**Cause.** A waiting relay took over only if the stored batch count stood still.

**Fix.** After about 30 s without a new complete height, it opens a feed too. If its first batch is from the bank's replica, it increments the batch count, so that the active relay's next update fails and that one waits.

**Rejected.** A pause of the active relay: with one host, booking would stop every 30 s for as long as the bank's replica is down. A plain race: the active relay stores several batches while the other opens its feed, so it would always win.

**Test.** `FeedRelayTest.takesOverFromARelayThatCannotReachTheBanksReplica`.
**Cost.** While finality is stopped, the hosts can swap their roles every 30 s.
