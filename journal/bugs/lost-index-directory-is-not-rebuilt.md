# A lost index directory was not rebuilt

**Found by** an independent test of the payment index.

**How it showed.** `payments/` was deleted under a running node. After the next lookup, the node prepared no block and answered no lookup, for as long as it was observed. A scrub passed, because no run was left to check.

**Cause.** Only the store's start creates the directory, and the rebuild retried its write without it.

**Fix.** The rebuild fails the store if the directory is gone. The node then opens the store again, which creates the directory. Creating it before each write was rejected, because its lock file would have stayed lost.

**Test.** `failsTheStoreIfItsDirectoryIsLostAndIsRebuiltAtTheNextStart` in `StoredPaymentIndexTest`.
