# Every balance read waited 5 s in an outage

**Found by** an independent test of the [fix for reads from excluded replicas](stale-and-excluded-reads.md), before its release. With two of four replicas paused, each `getAccount` took 5 s instead of 15 ms.

**Cause.** The read first asks a quorum for newer epochs, at most once a second. Without a quorum, that waited for every call's timeout.

**Fix.** A read without a proof does not wait for a replica whose last such call timed out within 60 s. It still asks that replica, and accepts its records when they arrive. Reads with proofs wait as before.

**Cost.** The first read of an outage still takes 5 s, and so does one after 60 s without any. The first read after an outage can precede the recovered replicas' records.

**Test.** `ExcludedReplicaReadTest.readsWithoutWaitingAgainForReplicasThatTimedOutAndAcceptsTheirLateRecords`.
