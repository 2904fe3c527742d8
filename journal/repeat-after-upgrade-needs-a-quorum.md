# An upgraded journal answered no repeated key through one replica

**Found by** an independent test of the client library's fixes.

**How it showed.** A journal of 0.1.0 opened with one reachable replica of four. The repeat of a paid key had no result until a new order was submitted.

**Cause.** The repeat waits for the complete journal. A claim replaced the failed survey only for an unfinished order.

**Fix.** A waiting repeat causes that claim too. `findSubmission` alone does not, because a claim fences other hosts.

**Cost.** One claim.

**Test.** `JournalUpgradeImportTest.answersARepeatedKeyWithoutAQuorum`.
