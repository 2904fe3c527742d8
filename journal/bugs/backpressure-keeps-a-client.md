# A lying replica kept a client in an endless backlog

**Found by** an independent test of [the backlog's order](../backlog-order.md), before the release, with the library and mock replicas.

**How it showed.** A client submitted 200 transfers a second. Its replica claimed a queue with each receipt, and none in an empty response before and after it. After 40 s, 5,022 transfers waited, and the client had not left. Before that change, 142 waited.
A replica that delivered receipts late but steadily, and refused one request every 2.4 s, did the same.

**Cause.** During a backlog, a client leaves a replica that still delivers only if its queue limits the window. The client sampled the last report every 50 ms, and ignored refusals.

**Fix.** The window remembers each such report or refusal until the next sample. The client now leaves both replicas after about 8 s.

**Tests.** `BackpressureTest.leavesAReplicaThatClaimsAQueueOnlyBetweenTwoEmptyResponses` and `leavesASlowReplicaWhoseRareRefusalsKeepTheBacklog`.

**Cost.** An honest replica's refusals can now start a comparison too, at most once in 3 s. Not measured under load.
