# One replica's word became a bank's books

**Found by** an independent test of the audit tools, and by reading. One faulty replica removed the current receipt of a replayed credit, and `transfer reversals` wrote a camt.054 debit for money that the bank had.
One that omitted a transfer changed a statement's balances. Both exited with 0.

**Cause.** An entry has a proof, but its absence has none. The commands took that from the first replica that answered.

**Fix.** `ComparedScan` reads a range from `f + 1` replicas at once, and from further ones until that many give the same digest. Comparing only balances would miss omissions that sum to zero.

Honest replicas can learn of a late branch at different times, so their lists of reversals need not be equal. `ReversalTally` merges them by entry. A current receipt decides at once. Its absence needs a majority, and so does
dropping such a claim. With `f + 1`, both could count.

**Cost.** A statement or search transfers and verifies `f + 1` times as much, and is refused if fewer replicas are in reach. `--replica` keeps the former cost and trust.

**Tests.** `FaultyReplicaReadTest.listsATransferThatOneReplicaOmits` and `refusesAStatementThatNoSecondReplicaConfirms`; `CommandsAcrossForkTest.listsNoReplayedCreditOnOneReplicasWord`.
