# A deferred transfer behind a backlog was never sent again

**Found by** an independent test of [an earlier fix](deferred-transfers-fill-a-request.md).

**How it showed.** Without finality, three transfers behind 4,200 deferred ones stayed `UNKNOWN` through nine periods that permitted them.

**Cause.** Each periodic request took the deferred transfers from the lowest number.

**Fix.** A request continues after the highest number that the replica has deferred again. A pass has a fixed end, so new transfers cannot keep it from returning to the lowest.

**Cost.** If the backlog exceeds one request, a later deferred transfer can use a renewed limit before an earlier one.

**Test.** `SubmissionProgressTest.retriesADeferredTransferBehindAFullRequestOfDeferredOnes`.
