# A polled feed stayed at a second replica without a quorum

**Found by** an independent test of [the first fix](polled-feed-stays-at-cut-off-replica.md), with seven seats. The bank's replica and the nearest other one were both cut off. A caller that opened a feed for each batch got only empty, stale batches.

**Cause.** A new feed skipped outdated batches only until its first failover. So it also stayed at a cut-off replica after its own had refused the connection.

**Fix.** Until its first batch, a feed leaves every replica that is behind and has nothing new. Only the first one gets 2 s to recover. It skips each replica once, and half of them at most: if more are behind, no quorum is current, and the caller gets a stale batch.

**Rejected.** Waiting 2 s at each replica: 30 s with 31 seats. Probing only the 1st, 2nd, 4th, 8th and 16th nearest: ten cut-off replicas can include them all.

**Tests.** `FeedResumptionTest.leavesTwoReplicasWithoutAQuorumBeforeTheFirstBatch` and `leavesAReplicaWithoutAQuorumAfterAStoppedOwnOne`.
**Cost.** While no replica has a quorum, a new feed's first batch takes one more round trip for each skipped replica, so up to 15 of them.
