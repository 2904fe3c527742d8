# A gateway that reaches one replica

**Found by** an independent test of the core. Behind a firewall, receipts resumed 9, 21, 39 and 80 s after four pauses of the gateway's own replica, of 5 s each.

**Cause.** A search used suspended replicas only if all were suspended, and an unreachable one never is.

**Fix.** A search that has lasted 3 s also probes the suspended replicas, ranked last. While the gateway waits at a replica that is changing the epoch, that takes 60 s, because the faulty replicas of a fork claim to be writable then.

**Cost.** While no replica is writable, a gateway can go back to a faulty one and lose another timeout there.

**Test.** `OnlyReachableReplicaTest`.
