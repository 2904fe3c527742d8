# Deferred transfers held back a later cancel

**Found by** a review of the client library, and then reproduced with four replicas.

**How it showed.** With one replica stopped, finality stalled, and a new gateway limit deferred 100 orders. The cancel of the last one did not reach the log.

**Cause.** The deferred transfers are refused with `REASON_EXPIRED` and sent again, so they keep the send window full. Only a suspension and a new claim let cancels bypass the window.

**Fix.** The request after a `REASON_EXPIRED` refusal also has the cancels and aborts beyond the window.

**Cost.** One pass over the send queue for each round that ends with that refusal.

**Test.** `SubmissionProgressTest.cancelsATransferBehindAWindowOfDeferredOnes`.
