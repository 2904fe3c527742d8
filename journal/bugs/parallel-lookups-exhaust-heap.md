# Parallel lookups ended a replica

**Found by** an independent test of proofs and access.

**How it showed.** A read-only gateway opened 256 `FindPayments` calls for 8,192 of its own payments each, which is within the limits. Replicas with a heap of 768 MB exited with `OutOfMemoryError`.

**Cause.** The searches advance in turn, and each builds up to 32 MiB. `CallLimiter` counted a response only once it was sent.

**Fix.** After each step, a search charges its keys, hits and receipts to the pool of the responses. Its next step is queued only after the charge, on the I/O thread, so a late limiter cannot be outrun. The end of the call frees the charge. The library asks for [parts of 1 MiB](scattered-lookup-never-ends.md), and so stays far below the limit.

**Rejected.** Running only a few searches of a bank at a time. Four of 32 MiB for each of 31 banks are still 4 GB.

**The other calls.** `FindPayments` is the only one that keeps memory between two turns. Every other unary call builds its response in one step, on one of four threads or of a bank's four archive reads, and is charged when it sends. Requests count from their first byte, and streams have their own limits.

**A gap in the fix,** found by an independent test of it. An answered call was charged only for its response's bytes, but its cancel handler held the whole search until the caller read them. With 240 unread calls, a replica with a heap of 256 MB kept running, but had 227 MB of live objects instead of 42. The handler now drops the query when it is answered.

**Test.** `FindPaymentsTest.chargesAnIncompleteSearchToItsCall` and `releasesASearchWhoseResponseIsUnread`.

**Cost.** One thread switch for each step. In the run above, each replica now answers some calls (27 of 256 at one) and refuses the others with `RESOURCE_EXHAUSTED`.
