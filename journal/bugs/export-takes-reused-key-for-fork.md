# The export took a reused key for a fork

**Found by** an independent test of the operator's tools.

**How it showed.** A key was in a backup, the ledger forgot it, and a new order used it. `backup export-accounts` refused that order's final receipt with "the log has forked".

**Cause.** `LaterReceipts` assumed that a key has one use. It searched the backup from the backup's forgotten height, and held later receipts by key alone.

**Fix.** It holds each use with its block. Two uses contradict each other only if the earlier is above the later block's horizon.

**The same mistake elsewhere.** The receipt of a closed epoch that nothing proves was excused by any other receipt of its key. With two uses, that would have dropped a payment without a message. Now only the replay, or a block that still remembers the key, excuses it.

**Tests.** `ExportAccountsTest.appliesEachUseOfAKeyThatTheLedgerHasForgottenInBetween` and `acceptsNoOtherUseOfAKeyAsTheLaterReceiptOfAnUnprovenEntry`.

**Cost.** None measured.
