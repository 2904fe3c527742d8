# A restart hid a reverted final transfer

**Found by** a review of the documented limits, and confirmed with five of seven replicas forking.

**How it showed.** A gateway had `APPLIED FINAL` and restarted. The recovery rejected the transfer, and `onReversal` was not called.

**Cause.** Only `FinalReceiptAuditor` had the receipts of final submissions, in memory.

**Fix.** The journal's main file already has each receipt. `ReceiptStore` collects those of final submissions, and a compaction moves them to their own files.
After an epoch has closed, `StoredReceiptAuditor` reads them and reopens the displaced ones. It records an audit that found nothing, so that later starts do not repeat it.
A submission whose number is taken by a repeat of its key is now reopened later; before, its reversal was dropped.

Keeping the receipts in the main file would have made every start and compaction process all of them. A client without a listener skips the audit, because a short command would never finish it.

**Cost.** A compaction writes and syncs one more file. The newest 32,768 receipts take about 2 KB each with 31 replicas, by estimate. Older ones are reported only by the event feed, as before.

**Tests.** `SurvivingOutcomeTest.provesTheReversalOfAFinalReceiptOnceAfterARestart` and `ReceiptStoreTest`.
