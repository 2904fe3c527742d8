# An upgraded journal ignored cancels and transfers without a reference

**Found by** a review of the comparison of converted journals, which left both out.

**How it showed.** Under 0.1.0, one journal cancelled an order, or paid one with the nil reference, and a second journal used a higher number. After the upgrade, the second one sent a repeat of that order.

**Cause.** Both kinds can be the journal's own expired entries, so neither was imported.

**Fix.** A transfer without a reference is imported like any other. It [refuses keys with equal values](upgrade-answers-a-new-order-without-a-reference.md), and [in some cases others](upgrade-pays-a-changed-repeat-without-a-reference.md).
Format 1 records every cancel request, and 0.1.0 never cancelled by itself. So a cancel without a retained request is imported, and stops the journal with `JournalBehindException` like any cancel that names no key.

**Cost.** One byte in the header until the comparison ends. If the upgrade of a 0.1.0 journal raises its retention, an expired own cancel stops it once too.

**What cannot be fixed.** A cancel of 0.1.0 or 0.2.0 has only a gateway id and a number, and the log lacks the transfer that it replaced. Any unknown key can be the cancelled one, so the only safe refusal stops the whole journal. In each pair below, the log, journal B and the next call, `submit(K, T)`, are the same. History 1 follows the documentation and must pay. History 2 must not.

| The log and journal B | History 1: K is new | History 2: K was cancelled |
|---|---|---|
| Number 0 is a cancel. B has format 2, has paid 1 to n, was compacted after n, and has no record of 0. | Under 0.2.0, A cancelled an order as number 0. B stopped at it, and the operator confirmed with `setFirstSequence(1)`. Or B started at 1, and itself cancelled the unused 0. Either cancel has no key and no reference, so the compaction kept no record. | Under 0.1.0, A cancelled K as number 0, and B skipped to 1. Version 0.2.0 converted B, and its header does not say so. |
| Number 0 is a cancel. B has its own order with a cancel request under 0, in either format. | B is the only journal, and its cancel executed. | A cancelled K as number 0. B then sent the identical cancel for its own order, and got that receipt. |

If B is small, only a conversion can have compacted it, but 0 can then be its own cancel that a lower retention dropped there. Neither format stores the retention.
Stopping in the first row would end the payments of ordinary 0.2.0 gateways at their upgrade, and stopping in the second those of every gateway that has cancelled.

Admin entries are still not imported. They pay nothing, and the tables have no record of one without a key, so an own one would answer a later key without executing it.

**Test.** `JournalUpgradeImportTest`, with an expected failure for the first row, and `JournalUpgradeTest.paysATransferWithoutAReferenceOnceWithAConvertedJournal`.
