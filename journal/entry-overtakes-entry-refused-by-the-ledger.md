# An entry could overtake one that the ledger had refused

**Found by** a review of [the fix for refused batches](batch-overtakes-refused-batch.md).

**How it showed.** Only in a test of the intake: the ledger refused an entry, and the stream's next entry was still admitted, both from a batch on its way to the core and from the queue.
In production the cause of the refusal must end in between, as a suspension does when the resumption executes.

**Cause.** That fix covered the refusal of a whole batch. A suspension, a gap, a wrong epoch or an unknown key refuses single entries.

**Fix.** The core records such a refusal in the session, and withholds that session's later batches until all are back on the intake thread, which also refuses its queued entries.

It is not recorded for the gateway, because a fenced host would then have the entries of its successor refused. A stream without rounds has asked for no order, and is not affected.

**Cost.** A counter and a volatile read for each entry. A cancel behind a refused transfer can wait for the next round.

**Test.** `BacklogTest.letsNoEntryOvertakeAnEntryThatTheLedgerRefuses`.
