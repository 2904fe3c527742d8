# An interrupted read dropped a feed's events

**Found by** an independent test of the client library. A timer interrupted `readBatch`, and the caller read the same feed again. A final feed lacked 74 of 459 events, and said that it was complete.

**Cause.** The feed took a batch from its stream, and then polled its probes, which threw `InterruptedException`. The stream had passed the batch, and the next one moved the cursor beyond it. Any other exception between the two would have done the same.

**Fix.** Waiting and taking are separate calls. Only the waiting can be interrupted, and it consumes nothing. The feed advances in one method, `commitBatch`, whose argument cannot throw a checked exception. After any unchecked one, it restores the last cursor that it returned and opens a new stream.

**Rejected.** Opening a new stream after an interrupt too: with a timer of 10 ms and a round trip of 600 ms, no batch would ever arrive. For the same reason, an interrupt no longer ends a withdrawal.

**Test.** `FeedResumptionTest.deliversEachEventOnceWhereverAnExceptionOccurs` injects an interrupt or an error at each of 120 reads of the clock.
**Cost.** None measured. After an unexpected exception, a saved feed forgets its receipts, as at a restart.
