# The listener got another entry's receipt

**Found by** an independent test of recorded requests. After a failback, `onReceipt` gave an unpaid order the final `APPLIED` receipt of the standby's order, and gave an order that was then paid the rejection of a gap abort. The futures were right.

**Cause.** The listener was called for every receipt of the submission's sequence number, before the checks that decide whose it is.

**Fix.** With a journal, `onReceipt` is called where the futures complete. Without one, the content must match. `onReversal` had the same fault, by reading, and now requires that a key's displaced receipt was for its content.

A second independent test found that a client without a journal still got the other entry's receipt at finality, in `onReceipt` and `onFinal`. Neither is now called for a submission that fails.

**Cost.** With a journal, the call follows the journal's sync, and after a recovery it follows `onReversal`.

**Test.** `JournalFailoverTest.reportsOnlyAnOrdersOwnReceiptToTheListenerAfterAFailback`, `SurvivingOutcomeTest.givesTheListenerNoReceiptAfterASequenceConflict`.
