# A cancel that lost to its transfer had no net change

**Found by** reading the project's records, and shown by an independent test of the auditor's tools.

**How it showed.** A displaced cancel's transfer of 700 was applied on the winner. `transfer reversals` gave the payer -700, while `incident show` and the auditor's files gave 0.

**Cause.** Two places chose the entry whose effect counts, and `IncidentAnalysis` looked only at the displaced one.

**Fix.** Both use `Reversal.selectContent`. Stored summaries have a new name and are computed again. A bundle of format 1 or 2 states the old figure, so rejecting it would
invalidate released data: the verifier gives the recomputed net changes and says so.

**Cost.** Bundle format 3, which earlier verifiers refuse.

**Test.** `NetChangeTest.countsEachTransferInItsOwnCurrency` and `correctsTheNetChangesOfAVersionTwoBundle`.
