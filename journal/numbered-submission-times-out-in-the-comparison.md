# A command timed out while its journal's comparison made progress

**Found by** a review of the command's wait for the comparison of a converted journal.

**How it showed.** After one failed survey, `open()` returns and the comparison continues. A repeat of a pending key, or `transfer cancel --all`, then exited with 3 after its timeout.

**Cause.** Only a single submission without a sequence number waited for the journal check. The client holds back the numbered ones too.

**Fix.** `transfer submit` and `transfer cancel` wait for the check with every submission.

**Cost.** While the check is stalled, a result that does not need it is printed only after the timeout.

**Test.** `JournalComparisonWaitTest`.
