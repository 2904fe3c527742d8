# A reverted payment had the currency of another branch

**Found by** an independent test of what a bank is told after a fork.

**How it showed.** With three branches, one opened an account in EUR, and another credited the same id in USD. The bank's list, its camt.054 and the console reversed that credit in EUR.

**Cause.** The list took the incident's last displaced opening at a lower height, whatever its branch.

**Fix.** An opening counts only under the certificate of the transfer, which proves that both are on one branch. A feed with openings delivers those of shared blocks again for each branch.
The first part alone would lose an opening that two branches share.

**Cost.** Such a feed reads a shared displaced block once for each branch. Other feeds are unchanged.

**Tests.** `ChangedPaymentsTest.ignoresAnOpeningOfAnotherBranch`, `DisplacedCurrencyTest` and `EventFeedTest.repeatsABlockUnderAnotherCertificateOnlyInAFeedWithOpenings`.
