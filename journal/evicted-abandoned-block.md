# A saved transfer behind 63 abandoned blocks: not fixed

**Found by** a review of recovery. A report cites 64 branches, and the signer evicts the oldest. With 11 to 14 faulty seats of 31, the evicted one can have a hidden commit certificate.

**Why no rule finds it.** This is an argument, and no code was tried. It assumes that released gateways decode the epoch record, which bounds its reports and segments, and that writes continue with 10 faulty seats.

1. With control of the delays, 10 faulty seats can make the same 7 honest ones commit-vote any number of conflicting blocks, each with a transfer whose deadline then passes.
2. For each block there is a run with 14 faulty seats in which it is saved, and honest replicas see the same messages in all these runs.
3. A replica could forget a block once 25 seats deny a vote for it, or the log has its entries, or the epoch closes. Ten silent seats prevent the first and the last, and the deadline the second.
4. So those 7 either stop voting, which stops writes with 10 faulty seats, or collect more blocks than a record can list.

| Option | Why not |
|---|---|
| Refuse a commit vote that would evict | Ten faulty seats, or enough crashed leaders in a long epoch, would stop writes. |
| A higher limit, or another order of eviction | The attackers add blocks with transfers of their own. |
| Submit the entries of abandoned blocks again | The same delays hold them back, and a late transfer is skipped. |

The receipt still gets its reversal proof, and the library submits the transfer again.
`SignerTest.reportsTheOldestOfMoreAbandonedBlocksThanAReportHolds` is the expected failure, and `AbandonedBlockTest.provesTheReversalOfATransferThatEveryReportHasEvicted` shows the consequence.
