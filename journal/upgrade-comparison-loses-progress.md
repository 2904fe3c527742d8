# An interrupted comparison of a converted journal started again

**Found by** an independent test of the comparison of converted journals. With 1,000,050 entries and two replicas paused for 15 s, `transfer submit` exited with 3 after 119 s, and its progress was lost.

**Cause.** The comparison's position was in memory only, and the command's timeout ignored its progress.

**Fix.** The comparison descends, and stores the lowered end in the header after each window. A command whose submission has no sequence number waits until the check ends, or makes no progress for the timeout.

**Cost.** One compaction for each 16,384 numbers. The comparison still takes minutes for 1,000,000 entries.

**Test.** `JournalUpgradeTest.resumesAnInterruptedComparison` covers the stored position. `JournalComparisonWaitTest` covers the command's wait.
