# A feed delivered a reversal twice without `mayRepeat`

**Found by** an independent test of what a bank is told after a fork.

**How it showed.** No reachable replica held a displaced branch, so the feed built a credit's reversal from its own receipt. When the branch's holder returned, the same reversal came again as a new one.

**Cause.** The feed relied on `repeated_height`, which ends with the first settled batch. A replica can get a missing branch at any later time. A new feed from the cursor of a `LostBranchException` had no mark at all.

**Fix.** The cursor stores the epoch of the last such withdrawal. Every batch with a reversal of an earlier epoch says `mayRepeat`.

**Rejected.** Clearing the mark once a replica has delivered all reversals: another replica, or the same one later, can know more branches.

**Cost.** After such a withdrawal, `mayRepeat` is also set for the first delivery of other reversals of those epochs.

**Test.** `EventFeedTest.marksALateReversalOfAWithdrawnEventAsARepetition`.
