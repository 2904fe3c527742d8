# An invented sequence number in a replay

**Found by** an independent reading of the ledger; it was not run on real processes.

**Cause.** A replay ignores the gap bound, and with it ignored the range of a sequence number. A faulty quorum can certify a displaced block with a negative number or 2^63 - 1, which no snapshot can encode.

**Fix.** Under rule version 3, the replay skips such an entry. It costs two comparisons for each entry.

**Test.** `ReplayTest.skipsNumbersOutsideTheRangeInABlockThatAFaultyQuorumInvented`.
