# The search for a paid UETR believed that no block matched

**Found by** a review of [that search](paying-once-in-the-client.md), before any release had it.

**How it showed.** If no replica that answered named the first block at the message's time, the search read nothing of the newest epoch. One faulty replica suffices while the calls to the others fail.

**Cause.** The answer "no such block" has no proof.

**Fix.** After that answer, `UetrSearch` finds the range by a binary search over proven headers, and sends nothing if one is missing. `transfer find` and statements already refused.

**Test.** `PaymentFileTest.findsAPaidUetrIfNoReplicaNamesTheFirstBlockOfTheSearch`.
