# An upgraded journal ignored cancels and transfers without a reference

**Found by** a review of the comparison of converted journals, which left both out.

**How it showed.** Under 0.1.0, one journal cancelled an order, or paid one with the nil reference, and a second journal used a higher number. After the upgrade, the second one sent a repeat of that order.

**Cause.** Both kinds can be the journal's own expired entries, so neither was imported.

**Fix.** A transfer without a reference is imported like any other. It [refuses keys with equal values](upgrade-answers-a-new-order-without-a-reference.md), and [in some cases others](upgrade-pays-a-changed-repeat-without-a-reference.md).
Format 1 records every cancel request, and 0.1.0 never cancelled by itself. So a cancel without a retained request is imported, and stops the journal with `JournalBehindException` like any cancel that names no key.
Format 2 follows that rule too, because its header does not say whether 0.2.0 converted it from format 1. Only a cancel that it has recorded since its last compaction is exempt.

**Failed attempt.** The first fix exempted each cancel of format 2 from before the last compaction, and each one under the number of an own order without a cancel request. A journal that 0.2.0 had converted paid the cancelled order in both cases.

**Cost.** One byte in the header until the comparison ends. If the upgrade raises the retention, an expired own cancel stops the journal once too.
A compacted journal of 0.2.0 also stops once at a cancel within the retention that it had accepted, or had sent for an unused number.

**Rejected trade-off.** A cancel of 0.1.0 or 0.2.0 has only a gateway id and a number, so the only safe refusal stops the whole journal. Suppose that journal A cancelled K as number 0, and B then sent the identical cancel for its own order and got that receipt. B pays a repeat of K.
The log and B are the same as if B were the only journal, so stopping there would stop every gateway that has a retained cancel.

Admin entries are still not imported. They pay nothing, and the tables have no record of one without a key, so an own one would answer a later key without executing it.

**Test.** `JournalUpgradeImportTest`, with an expected failure for the rejected trade-off, and `JournalUpgradeTest.paysATransferWithoutAReferenceOnceWithAConvertedJournal`.
