# A polled feed stayed at a replica without a quorum

**Found by** an independent test of the feed. The bank's replica was cut off from its peers, and a caller polled `/v1/events?timeout=1` every 4 s. Every response was empty and stale, although the three other replicas had the payment. A caller without pauses got it.

**Cause.** Every feed starts at the own replica, and leaves it after 2 s of empty batches. The gateway closes a feed that is idle for 2 s, and a library's caller may open one for each batch, so no feed lasted that long.

**Fix.** A new feed does not return the empty batches of a first replica that is behind. It leaves at the same time as before, and returns the next replica's first batch, whatever that is.

**Rejected.** Storing the replica in the cursor: hosts differ in what they reach. Leaving at the first stale batch: a short delay of the own replica would make the feed unconfirmed.

**Tests.** `FeedResumptionTest.leavesAnOwnReplicaWithoutAQuorumBeforeTheFirstBatch` and `returnsAStaleFirstBatchIfNoReplicaHasAQuorum`.
**Cost.** While the own replica is behind, a new feed's first batch takes 2 s, also with `timeout=0`.

A further test cut off [a second replica](polled-feed-stays-at-second-cut-off-replica.md) too.
