# Gateways converged on a few fast replicas, or stayed near faulty ones

**Found by** reading, and by runs with 31 replicas on one machine.

**How it showed.** With five of seven mock replicas slow, all 20 gateways moved to the other two. In three runs in which the ten best-connected replicas sent junk at 10,000 transfers a second,
19 to 45 transfers of those banks' gateways had no receipt 8 s after the load, and the slowest took 16 to 20 s.

**Cause.** The comparison sampled the nearest replicas, which can all be faulty. To make up for that, two fast ones sufficed after 3 s, and an overload always has two. If the sample had none, the gateway waited 9 s and tried the next near replica.
Any receipt counted as a successful failover, also from a replica that omitted the oldest entry. That this caused the waits of 16 to 20 s is inferred from the code.

**Fix.** Half of the sample must always be better. After 3 s, or after a failover that has not advanced the oldest entry, the sample is random, so about two thirds of it are correct. After 3 s idle replicas count, but only a fast one is chosen.

**Cost.** Such a failover can choose a far replica, until the client probes nearer ones about 10 s later.

**Result.** It did not end the late receipts. In three alternating runs of each, 35b7ec0f left 58, 3 and 15 of 520,411 transfers without a receipt 8 s after the load, and 7d9273e0 left 24, 38 and 11. The slowest receipt fell from 23 to 25 s to 15 to 18 s.
An attempt to show the rest with mock replicas failed: 240 gateways all had their receipt within 8 s. A later one, with slow or idle correct replicas, found [a second cause](failover-alternates-between-faulty-sites.md).

**Tests.** `SlowClusterTest`, `OmittingNeighborsTest`.
