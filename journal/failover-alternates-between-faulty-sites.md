# A gateway alternated between two faulty sites

**Found by** a search for the cause of [the late receipts under junk](failover-converges-on-fast-replicas.md).

**How it showed.** Ten of 31 mock replicas at the two nearest distances omitted an entry. With fast correct replicas, the receipt came after two to four failovers. With slow or idle ones it took up to 14, and the gateway returned to its own faulty replica twice.

**Cause.** Without two fast replicas, no comparison succeeds, so only timeouts move the gateway. That search avoided the site of the last fault alone, and a replica's suspension of 10 s ends during the next two timeouts.

**Fix.** `ReplicaSelector` remembers every fault since the oldest entry advanced. It ranks the sites by their fault count, and the faulty replicas last, the oldest fault first.

**What remains.** The own replica and one more of each site cost timeouts of 3, 6 and 9 s. Shorter timeouts would leave every replica too early in an overload, and sending to several at once would multiply its load. Neither was tried.

**Cost.** In a general stall a gateway moves to farther sites sooner. It probes nearer ones about 10 s after its next receipt.

**Tests.** `OmittingNeighborsTest.returnsToNoFaultySiteBeforeItHasTriedTheOthers`, which fails in all three cases without the fix, and the expected failure `passesTwoFaultySitesWithinEightSeconds`.
