# A replica that accepted no writes hid the receipts of admin entries

**Found by** an independent test of [an earlier fix](refused-admin-entry-hides-receipts.md).

**How it showed.** Without a quorum, `submitAdminEntries` with six executed entries and a new one returned no receipt.

**Cause.** The lookups followed only the refusal of an entry, and not that of all writes.

**Fix.** They follow both.

**Cost.** One more request for each entry in each poll of such a call.

**Test.** `AdminSequenceTest.returnsTheEarlierReceiptWhileNoReplicaAcceptsWrites`.
