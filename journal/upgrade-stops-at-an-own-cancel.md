# A journal of 0.1.0 stops at its own cancel of an unassigned number

**Found by** an independent test of the upgrade fixes.

**How it showed.** After `transfer cancel` of the next number under 0.1.0, the upgraded journal threw `JournalBehindException`. The message advised `--first-sequence` only for a lost journal.

**Cause.** The conversion keeps no record of a cancel without an order.

**Fix.** Only the message. Keeping that record was rejected: the number can have been another journal's pending order, with the same log and journal, and a repeat of that cancelled order would be paid.

**Cost.** Such a gateway needs `--first-sequence` once.

**Test.** The expected failure `JournalUpgradeImportTest.continuesAfterAnOwnCancelOfAnUnassignedSequence`.
