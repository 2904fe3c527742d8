# A feed that left a lost branch omitted the reversals of lower branches

**Found by** a review of [the reversals of a lost branch](reversal-without-culprits.md), and reproduced on in-process nodes.

**How it showed.** After `LostBranchException`, the feed never reported a reverted transfer and a reverted cancel of another displaced branch, which ended at the feed's final height.
It had not delivered those as events, so balances were right. A feed that continues from its own receipts used the same cursor.

**Cause.** The new cursor had the final height as `start_height`, and a replica omits every branch that ends at or below that.

**Fix.** The cursor keeps its `start_height` and its progress in each branch, and only its position goes back. Replicas need no change.

**Limit.** Cancels and admin entries in blocks that no replica holds still have no reversal in a feed: only their sender has a receipt.

**Test.** `FeedReversalTest.deliversTheReversalsOfALowerBranchAfterALostBranch`. It waits for the replica's 30 s.
