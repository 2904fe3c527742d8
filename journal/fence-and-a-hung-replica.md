# One hung replica made an order relay's fence time out on every run

**Found by** an independent test of the order relay on seven real replicas with PostgreSQL.

**How it showed.** With one replica paused and blocks still final, every run of the relay threw `JournalBehindException` with `getNextSequence()` 0, so the operator could never continue.

**Cause.** A claim first looked up the previous claim at one replica, which depended only on the gateway. A silent lookup fails over after 15 s, and the fence has 10 s.
The claim and the fence's cancels also tried the replicas in the same order on every run, so several that answer probes and drop entries could use up the timeout each time.

**Fix.** `ClaimSender` asks all replicas at once for the previous claim's receipt. The failover order of the claim and of the fence's cancels follows from the claim's token, which is random for each session and fence.

**Rejected.** A longer timeout: the failovers through several faulty replicas exceed any fixed one, and it delays the exception during an outage.

**Cost.** A claim sends one `GetTransfer` to each replica every 250 ms until one answers. A claim that starts at a hung replica still waits 3 s for its failover. One that starts at several faulty replicas in a row can need another run.

**Tests.** In `OrderRelayTest`: `completesTheFenceInOneRunWhileAReplicaIsSilent` and `completesTheFenceInSomeRunIfOnlyOneReplicaAcceptsEntries`.
