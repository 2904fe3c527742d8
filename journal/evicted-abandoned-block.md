# A saved transfer behind 63 abandoned blocks

**Found by** a review of recovery.

**How it showed.** A report cites 64 branches, and the signer evicted the oldest. With 11 to 14 faulty seats of 31 that control the delays, the evicted one could have a hidden commit certificate, and the recovery missed its transfers.

**Fix.** The signer refuses a commit vote that would abandon a 64th block, so a report cites every block that its seat has commit-voted and that a replay could need.
Above 31 blocks the list also drops each block whose numbers are all used in the log, or whose entries the lock's branch has with the same outcomes. The second rule needs no commit, so delays alone, under which leaders propose the same batches again, do not fill the list.

**Cost.** Availability, under the same attack. Faulty seats that control the delays for 64 views can fill an honest seat's list with blocks whose transfers then expire. That seat casts no commit vote until those numbers are used or the epoch ends, and its status says so.
With 10 silent seats, one such seat stops writes, and the banks must sign a committee change and a waiver. Before, writes resumed when the delays ended.
[A later fix](full-abandoned-list-stopped-commits.md) removed this cost, and refutes the next paragraph.

A first review concluded that no fix exists. It assumed that this cost is not acceptable, and with that assumption it holds for any report of bounded size:
a replica cannot forget a block while 10 seats are silent and the block's transfers are late, so it stops voting or collects without bound.

| Other option, only argued | Why not |
|---|---|
| A higher limit, or another order of eviction | The attackers add blocks with transfers of their own. |
| Submit the entries of abandoned blocks again | A late transfer is skipped, and its number stays unused. |
| Blocks cite abandoned blocks, so that the lock covers any number of them | It would remove the cost, but needs a new payload, and an epoch record without a bound on its segments. |

**Tests.** `SignerTest.reportsTheOldestOfMoreAbandonedBlocksThanAReportHolds`, and the three tests of `AbandonedBlockTest` with a full list.
