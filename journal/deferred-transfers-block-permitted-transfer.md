# Deferred transfers blocked transfers within the limit

**Found by** an independent test of cancels and deadlines.

**How it showed.** One of four replicas was down, a limit of 10 was saved, and 100 transfers of 50 were deferred. A later transfer of 1 had no receipt until finality resumed.

**Cause.** Each `REASON_EXPIRED` requeues every entry and halves the send window, which is refilled from the lowest sequence number.

**Fix.** After that refusal, at most every 2 s, one request ignores the window and has up to 4,096 entries in ascending order. Cancels and aborts are selected before the additional transfers.

**Rejected attempt.** A separate retry timer for deferred entries can reorder transfers: a replica gives the same reason to the rest of the round, so the client cannot tell which entries a block deferred.

**Cost.** While entries expire, for any cause, a gateway sends up to 4,096 more every 2 s.

A larger backlog needed [a second fix](deferred-transfers-fill-a-request.md).

**Test.** `SubmissionProgressTest.sendsPermittedTransfersInOrderBehindAWindowOfDeferredOnes`.
