# A repeated cancel --all exited with 0 for a paid order

**Found by** an independent test of the upgrade fixes.

**How it showed.** For a pending key with an ambiguous payment, the command exited with 3 and asked for a repeat, which exited with 0.

**Cause.** A refused key leaves the journal, so the repeat had nothing to report.

**Fix.** The command exits with 1, and the row's `error` names the payment, as for other refusals.

**Cost.** None.

**Test.** `PaymentFileTest.reportsAnAmbiguousPendingTransferAsNotCancelled`.
