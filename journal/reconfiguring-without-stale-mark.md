# An answer in state RECONFIGURING had no stale mark

**Found by** an independent test of the core, in one random run.

**Cause.** By reading: a query takes the chain head and then the status. If the epoch freezes between the two, the state is new and the mark is old. The race was not repeated on real processes.

**Fix.** A view is stale if either shows an epoch change. Its data is still that of the head, from just before the freeze.

**Test.** `MissedBranchTest.marksAViewAsStaleIfItsStateIsNewerThanItsHead`.
