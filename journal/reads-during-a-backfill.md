# Reads of a block that a backfill cannot prove yet

**Found by** an independent test of the storage. A replica that rejoined with an empty disk answered `UNKNOWN` for final transfers in 124 of 1,097 calls.

**Cause.** A backfill runs downward, so a block is stored before the history nodes of its proof. `GetTransfer` took a missing proof for a missing result.
During an epoch change it also skipped the check for unindexed blocks, and a feed sent empty batches at such a block.

**Fix.** All three refuse, so the caller asks another replica. It costs nothing otherwise.

**Test.** `BackfillReadTest`.
