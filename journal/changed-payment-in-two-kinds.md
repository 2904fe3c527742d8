# The list of changed payments could have two rows for one transfer

**Found by** reading the code, in an independent test of what a bank is told after a fork.

**How it showed.** Only in a unit test. Two proofs of one displaced transfer, one before its rejection became final and one after, gave a `NOT_EXECUTED` and a `REVERSED` row, each with the whole `net_change`.

**Cause.** The rows were keyed by content and kind, and these two kinds are the same correction.

**Fix.** The rows are keyed by content and the direction of the correction. `REVERSED` replaces `NOT_EXECUTED`, since a final rejection stays.

**Cost.** None.

**Test.** `ChangedPaymentsTest.listsATransferOnceIfItsRejectionBecomesFinalBetweenTwoProofs`.
